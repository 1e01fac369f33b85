package store

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// UnblockServices moves every blocked service to the backlog. It precedes the raise to feature level 3, whose wait
// groups have other keys.
func (st *Store) UnblockServices() {
	for _, index := range st.ServicesByName.All() {
		if !st.Services.Get(index).Blocked {
			continue
		}
		s := st.EditService(index)
		st.SetBlocked(s, false)
		st.Queues.Enqueue(s)
	}
}

// MigrateLevel2Directory adds what feature level 3 publishes. A cluster with container workers keeps its address range,
// which only an administrator can tell to be free, and keeps VXLAN until its workers have keys.
func (st *Store) MigrateLevel2Directory() {
	if st.WorkerSets.CountContainerWorkers() == 0 {
		st.SetNetwork(spec.GetDefaultNetworkSettings())
	} else {
		st.SetNetwork(&api.NetworkSettings{})
	}
	for w := range st.ListContainerWorkers() {
		for t := range w.Tasks.All() {
			st.publishEndpoint(st.EditServiceOf(t), t, t)
		}
	}
	st.republishNames()
}

func (st *Store) republishNames() {
	for _, index := range st.ServicesByName.All() {
		if len(st.Services.Get(index).publication.getEntries()) > 0 {
			s := st.EditService(index)
			s.publication.config = nil
			st.PublishService(s)
		}
	}
}
