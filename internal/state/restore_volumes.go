package state

import (
	"fmt"

	"github.com/quorate/quorate/api"
)

// volumeFeatureLevel is the first level at which a restored cluster keeps every task with its volumes.
const volumeFeatureLevel = 4

// protectRestoredVolumes raises a cluster that is restored from an older backup with volumes to volumeFeatureLevel. Each task that
// the old cluster has replaced since the backup is about to be reported as failed. Level 2 would restart it on any worker, and
// level 3 beside the writer that the old cluster has started. A genesis of an earlier release keeps the level of its backup.
func (s *State) protectRestoredVolumes(genesis *api.Genesis) {
	if genesis.GetFeatureLevel() < volumeFeatureLevel || !s.IsRaisedByRestore() {
		return
	}
	var raise request
	raise.addEvent(eventClassAccess, "cluster.feature-level", "",
		fmt.Sprintf("the restore raised level %d to %d, which protects volumes", s.membership.FeatureLevel, volumeFeatureLevel))
	s.raiseFeatureLevel(&raise, volumeFeatureLevel)
	for _, queued := range raise.events {
		s.appendEvent(queued.class, queued.event)
	}
}

// IsRaisedByRestore reports whether a restore of s by this release raises the feature level.
func (s *State) IsRaisedByRestore() bool {
	if !s.IsBelowLevel4() {
		return false
	}
	for _, service := range s.getStore().Services.Ascend(0) {
		if service.HasVolumes() {
			return true
		}
	}
	return false
}
