package compose

import "github.com/quorate/quorate/api"

// AdaptJob removes the field job from service if cluster's feature level lacks it. It reports whether the caller should
// wait for the completion of a job, which level 1 does not count.
func AdaptJob(service *api.ServiceSpec, cluster *api.ClusterInfo) bool {
	isJob := service.Job
	service.Job = isJob && cluster.GetFeatureLevel() >= 3
	return isJob && cluster.GetFeatureLevel() >= 2
}
