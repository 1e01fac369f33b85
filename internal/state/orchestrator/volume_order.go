package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/internal/state/store"
)

// orderWritersFirst returns services with the jobs and readers of named local volumes last. Those follow the claim of a writer,
// whose constraints may exclude the worker that they would choose by themselves.
func (o *Orchestrator) orderWritersFirst(services []foregroundService) []foregroundService {
	if o.store.IsBelowLevel4() {
		return services
	}
	var others, followers []foregroundService
	for _, changed := range services {
		config := o.store.Services.Get(changed.index).Config
		if slices.ContainsFunc(config.Template.Data.Mounts, func(mount store.VolumeMount) bool {
			return !mount.IsShared && !mount.IsBind && (!mount.IsWritable || config.Spec.GetJob())
		}) {
			followers = append(followers, changed)
		} else {
			others = append(others, changed)
		}
	}
	return append(others, followers...)
}
