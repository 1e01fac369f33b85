package fleet

import "github.com/quorate/quorate/api"

// GetServiceValues returns what commands set of a service. serviceSpec, which has no replica count, is nil if the
// service does not exist.
func (f *Fleet) GetServiceValues(name string) (serviceSpec *api.ServiceSpec, revision uint64, replicas uint32) {
	index, found := f.servicesByName.Get(name)
	if !found {
		return nil, 0, 0
	}
	s := f.services.Get(index)
	return s.config.spec, s.config.revision, s.replicas
}

// GetWorkerValues returns what commands set of a worker. workerSpec is nil if the worker does not exist.
func (f *Fleet) GetWorkerValues(name string) (workerSpec *api.WorkerSpec, availability api.Availability) {
	index, found := f.FindWorkerByName(name)
	if !found {
		return nil, 0
	}
	w := f.workers.Get(index)
	return w.spec, w.availability
}
