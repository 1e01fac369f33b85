package compose

import "github.com/quorate/quorate/api"

// AdaptJob removes the field job from service if cluster's feature level lacks it. It reports whether the caller should
// wait for the completion of a job.
func AdaptJob(service *api.ServiceSpec, cluster *api.ClusterInfo) bool {
	isJob := service.Job
	service.Job = isJob && cluster.GetFeatureLevel() >= 3
	return isJob && countsCompletions(cluster)
}

// ReduceToLevel2 removes the stated order and the scopes of mounts from service, for a cluster that is not at feature
// level 3 yet. It returns a notice if service had any.
func ReduceToLevel2(service *api.ServiceSpec) (notices []string) {
	size := service.SizeVT()
	for _, policy := range [...]*api.UpdatePolicy{service.Update, service.Rollback} {
		if policy != nil {
			policy.StopFirst = false
		}
	}
	for _, mount := range service.GetTask().GetContainer().GetMounts() {
		mount.Scope = api.MountScope_MOUNT_SCOPE_AUTO
	}
	if service.SizeVT() == size {
		return nil
	}
	return []string{"stop-first moves and the scopes of mounts need `quorate feature-level 3`, and a deploy after it"}
}
