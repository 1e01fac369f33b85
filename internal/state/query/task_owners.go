package query

import (
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// FindTaskOwner returns the query whose proof has the task that taskName refers to on its network: that of the task's
// service or, if the worker's subset of the service lacks the task, that of its host name. For a virtual address, it is that of the service.
func (q *Reader) FindTaskOwner(taskName directory.Query) (owner directory.Query, found bool) {
	var t *store.Task
	switch reference, isValid := directory.ParseTaskName(taskName.Name); {
	case !isValid:
	case reference.ServiceNumber != 0:
		return q.findServiceOwner(taskName, reference.ServiceNumber-1)
	case reference.ID != 0:
		t = q.store.FindTask(reference.ID)
	default:
		t = q.store.FindTaskByAddress(reference.Address)
	}
	if t == nil || t.Address == 0 {
		return owner, false
	}
	owner = selectServiceName(taskName, t.Template.ServiceName)
	value, found := owner.FindEndpoint(q.store.Trees.Directory, t.ID)
	var endpoint workerpb.DirectoryEndpoint
	if !found && endpoint.UnmarshalVT(value) == nil && endpoint.Hostname != "" {
		owner.Name = endpoint.Hostname
		_, found = owner.FindEndpoint(q.store.Trees.Directory, t.ID)
	}
	return owner, found
}

func (q *Reader) findServiceOwner(addressName directory.Query, serviceIndex uint32) (owner directory.Query, found bool) {
	s := q.store.Services.Get(serviceIndex)
	if s == nil {
		return owner, false
	}
	owner = selectServiceName(addressName, s.GetName())
	for leaf := range owner.FindContent(q.store.Trees.Directory).ListLeaves() {
		found = found || directory.DecodeServiceID(leaf.Key) == s.ID
	}
	return owner, found
}

// selectServiceName returns query with the name that service has in its scope.
func selectServiceName(query directory.Query, service string) directory.Query {
	query.Name = stable.ToLower(service)
	if _, isGuestScope := directory.ParseScope(query.Scope); isGuestScope {
		query.Name = directory.FormatGuestName(query.Name)
	}
	return query
}
