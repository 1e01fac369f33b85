package jobs

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// FindAppliedRevision returns the ID, the revision, the counts of replicas and the spec that the command with result has given the service
// observed, which later commands may have changed. The spec is nil if the service no longer keeps it. If result does not
// name the service, as below feature level 4, it returns observed and false.
func FindAppliedRevision(result *api.Result, observed *api.ServiceInfo) (applied *api.ServiceInfo, found bool) {
	revisions := result.GetServiceRevisions()
	index := slices.IndexFunc(revisions, func(revision *api.ServiceRevision) bool { return revision.Name == observed.Spec.GetName() })
	if index < 0 {
		return observed, false
	}
	applied = &api.ServiceInfo{Id: revisions[index].Id, Revision: revisions[index].Revision, DesiredTasks: revisions[index].Replicas}
	applied.InterruptedReplicas = new(revisions[index].InterruptedReplicas)
	if applied.Revision == observed.Revision {
		applied.Spec = observed.Spec
	}
	for _, revision := range observed.Revisions {
		if revision.Revision == applied.Revision {
			applied.Spec = revision.Spec
		}
	}
	return applied, true
}

// HasSameTasks reports whether current is the service applied, and still has its task spec and its restrictions of placement.
// A new version of the registry credentials replaces no task.
func HasSameTasks(current, applied *api.ServiceInfo) bool {
	placement, appliedPlacement := current.Spec.GetPlacement(), applied.Spec.GetPlacement()
	// A service shows its ID only from feature level 3, to which the cluster may rise during a wait.
	return (applied.Id == 0 || current.Id == applied.Id) &&
		spec.ClearCredentialsVersion(current.Spec.GetTask()).EqualVT(spec.ClearCredentialsVersion(applied.Spec.GetTask())) &&
		slices.Equal(placement.GetConstraints(), appliedPlacement.GetConstraints()) &&
		placement.GetMaxReplicasPerWorker() == appliedPlacement.GetMaxReplicasPerWorker()
}
