package store

import (
	"slices"

	"github.com/quorate/quorate/internal/wire/directory"
)

// publication is a service's part of the directory.
type publication struct {
	// endpoints lacks the writes in pending, which is nil between blocks.
	endpoints serviceEndpoints
	pending   *pendingEndpoint
	// prepared is nil, except that SealBlock computes the next entries in advance.
	prepared *[]directoryEntry
	// entries is what the directory has, or nil. It follows from config and, unless hasChanged is set, from endpoints.
	entries    *[]directoryEntry
	config     *ServiceConfig
	hasChanged bool
}

func (p *publication) getEntries() []directoryEntry {
	if p.entries == nil {
		return nil
	}
	return *p.entries
}

// directoryEntry holds the names of a service that have the same leaves.
type directoryEntry struct {
	names []directory.Selection
	// key is that of the leaf with the best group of endpoints.
	key       string
	endpoints endpointGroups
}

// PublishService writes the names and endpoints of s to the directory.
func (st *Store) PublishService(s *Service) {
	p, config := &s.publication, s.Config
	if s.Removed {
		config = nil
	}
	if config == p.config && !p.hasChanged {
		return
	}
	if p.prepared == nil {
		p.prepared = new(st.preparePublication(s))
	}
	entries, previousEntries := *p.prepared, p.getEntries()
	if config != p.config {
		st.getRules().replaceMarkerNames(s.ID, p.config, config)
	}
	hasSameLeaves := slices.EqualFunc(entries, previousEntries, func(a, b directoryEntry) bool { return a.key == b.key && slices.Equal(a.names, b.names) })
	if !hasSameLeaves {
		for _, entry := range previousEntries {
			st.Trees.deleteEndpoints(s.GetDirectoryID(), &entry)
		}
	}
	for index, entry := range entries {
		if !hasSameLeaves {
			st.Trees.writeEndpoints(s.GetDirectoryID(), &entry, &endpointGroups{})
		} else if previous := previousEntries[index].endpoints; previous != entry.endpoints {
			st.Trees.writeEndpoints(s.GetDirectoryID(), &entry, &previous)
		}
	}
	p.entries, p.prepared, p.config, p.hasChanged = p.prepared, nil, config, false
	if len(entries) == 0 {
		p.entries = nil
	}
}

// replaceMarkerNames replaces the marker names of previous by those of next. Either may be nil.
func (st currentRules) replaceMarkerNames(serviceID uint64, previous, next *ServiceConfig) {
	// The prefix keeps a worker of feature level 2 from taking the leaf for a service without endpoints.
	internalKey := directory.EncodeID(directory.HostsID) + directory.EncodeID(serviceID)
	if previous != nil {
		st.Trees.writeNames(internalKey, previous.Template.listMarkerNames(), nil, nil)
	}
	if next != nil {
		st.Trees.writeNames(internalKey, next.Template.listMarkerNames(), []byte{}, nil)
	}
}

// listDirectoryEntries returns the names of the current revision of s, and the other candidates that lead to a
// task. Each name has the tasks that are on its network, or that have its ingress port.
func (st currentRules) listDirectoryEntries(s *Service) (entries []directoryEntry) {
	if s.Removed {
		return nil
	}
	all, current := s.publication.endpoints, s.Config.Template.names
	if len(all)+len(current) == 0 {
		return nil
	}
	ownKey := directory.EncodeID(s.GetDirectoryID())
	names, largestCount := st.listCandidateNames(s), 0
	byName := make([]endpointGroups, len(names))
	for index, name := range names {
		if byName[index] = all.findEndpoints(getAttachment(name)); name.IsNetwork() {
			largestCount = max(largestCount, byName[index].countEndpoints())
		}
	}
	for nameIndex, name := range names {
		key, endpoints, isCurrent := ownKey, byName[nameIndex], containsSelection(current, name)
		switch {
		case !isCurrent && endpoints.countEndpoints() == 0:
			continue
		case !isCurrent && !name.IsNetwork():
			key = directory.EncodeRetainedPortKey(s.GetDirectoryID())
		case name.IsNetwork() && endpoints.countEndpoints() < largestCount:
			// A worker of feature level 3 has one list of endpoints for a service, which this part must not replace.
			key = directory.EncodeGroupKey(s.GetDirectoryID(), servingClass)
		}
		index := slices.IndexFunc(entries, func(entry directoryEntry) bool { return entry.key == key && entry.endpoints == endpoints })
		if index < 0 {
			index, entries = len(entries), append(entries, directoryEntry{key: key, endpoints: endpoints})
		}
		entries[index].names = append(entries[index].names, name)
	}
	return entries
}

// listCandidateNames returns the sorted names of the revisions that slots of s may have. For an attachment that none of those
// has, it adds the names of the tasks that have outlasted their rollout: those whose replacement has failed and, on
// networks, the stopping ones that are not lost.
func (st *Store) listCandidateNames(s *Service) []directory.Selection {
	names, abandoned := s.Config.Template.names, []directory.Selection(nil)
	for _, set := range s.publication.endpoints {
		if !slices.Equal(set.attachments, s.Config.Template.attachments) {
			abandoned = append(abandoned, set.attachments...)
		}
	}
	for r := range s.Config.ListSlotRevisions() {
		if _, abandoned = partitionSelections(abandoned, r.Template.attachments); !slices.Equal(r.Template.names, names) {
			names = sortSelections(slices.Concat(names, r.Template.names))
		}
	}
	if len(abandoned) == 0 {
		return names
	}
	names, abandoned = slices.Clone(names), sortSelections(abandoned)
	for _, use := range s.Uses {
		for _, name := range use.Template.names {
			if containsSelection(abandoned, getAttachment(name)) {
				names = append(names, name)
			}
		}
	}
	isListed := map[*Template]bool{}
	for taskID := range s.StoppingTasks.Ascend(0) {
		t := st.FindTask(taskID)
		if t.Lost || isListed[t.Template] {
			continue
		}
		isListed[t.Template] = true
		for _, name := range t.Template.names {
			if name.IsNetwork() && containsSelection(abandoned, getAttachment(name)) {
				names = append(names, name)
			}
		}
	}
	return sortSelections(names)
}
