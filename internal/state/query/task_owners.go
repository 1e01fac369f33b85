package query

import (
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// FindTaskOwner returns the query whose proof has the task that taskName refers to on its network: that of the task's
// service or, if the worker's subset of the service lacks the task, that of its host name.
func (q *Reader) FindTaskOwner(taskName directory.Query) (owner directory.Query, found bool) {
	var t *store.Task
	if reference, isValid := directory.ParseTaskName(taskName.Name); isValid && reference.ID != 0 {
		t = q.store.FindTask(reference.ID)
	} else if isValid {
		t = q.store.FindTaskByAddress(reference.Address)
	}
	if t == nil || t.Address == 0 {
		return owner, false
	}
	owner = taskName
	owner.Name = stable.ToLower(t.Template.ServiceName)
	if _, isGuestScope := directory.ParseScope(owner.Scope); isGuestScope {
		owner.Name = directory.FormatGuestName(owner.Name)
	}
	value, found := owner.FindEndpoint(q.store.Trees.Directory, t.ID)
	var endpoint workerpb.DirectoryEndpoint
	if !found && endpoint.UnmarshalVT(value) == nil && endpoint.Hostname != "" {
		owner.Name = endpoint.Hostname
		_, found = owner.FindEndpoint(q.store.Trees.Directory, t.ID)
	}
	return owner, found
}
