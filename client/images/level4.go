package images

import (
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
)

// The functions of this file are for clusters below feature level 5, whose managers do not know volumes as objects.

// ReuseWorkingVolumes precedes ProtectVolumes. If the update to the spec of current has failed, that spec may state a wrong driver
// for a generated volume. The mount in service then gets the volume if it has the driver and options that last worked for it.
// current is nil, or has its revisions.
func ReuseWorkingVolumes(service *api.ServiceSpec, current *api.ServiceInfo) {
	if service.Job || current.GetRolloutState() != api.RolloutState_ROLLOUT_STATE_PAUSED || current.UpdatedTasks > 0 {
		return
	}
	for _, target := range listGeneratedTargets(current.Spec) {
		var workingMount *api.Mount
		for _, revision := range current.Revisions {
			if revision.Outcome == api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED && slices.Contains(listGeneratedTargets(revision.Spec), target) {
				workingMount = findMount(revision.Spec, target)
			}
		}
		if mount := findMount(service, target); mount != nil && workingMount != nil && checkVolumeDriver(mount, workingMount) == nil {
			addVolume(service, target)
		}
	}
}

// CheckRename returns ErrAmbiguousVolume if created may be removed under a new name, and would start without the data in
// a generated volume of removed. It follows ProtectVolumes for created.
func CheckRename(removed, created *api.ServiceSpec) error {
	for _, target := range listGeneratedTargets(removed) {
		source := findMount(created, target).GetSource()
		// A deploy without the registry generates no mount.
		isUnprotected := source == "" && !created.Job && trimDigest(created.GetTask().GetImage()) == trimDigest(removed.Task.Image)
		if isUnprotected || source == api.FormatImageVolumeName(created.Name, target) {
			return fmt.Errorf("%w: the new service %q would start without the data that %q has at %q; to keep the data, mount the volume "+
				"with the name %s there; to start empty, remove %[3]q first", ErrAmbiguousVolume, created.Name, removed.Name, target,
				api.FormatImageVolumeName(removed.Name, target))
		}
	}
	return nil
}
