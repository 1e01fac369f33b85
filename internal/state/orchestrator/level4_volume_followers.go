package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/internal/state/store"
)

// The first task that uses a named local volume selects the worker of the readers, jobs and writers that follow its claim.

// maxFollowers bounds the services that one placement reads for each volume, and those that it leaves room for.
const maxFollowers = 16

// indexVolumeUser adds the foreground service s to workQueue.volumeUsers, if it has yet to get its slots.
func (q *workQueue) indexVolumeUser(s *store.Service, mount *store.VolumeMount) {
	if q.volumeUsers == nil {
		q.volumeUsers = map[store.VolumeID][]uint32{}
	}
	if volume := mount.GetID(1); !s.IsGlobal() && s.GetMissingCount() > 0 && len(q.volumeUsers[volume]) < maxFollowers {
		q.volumeUsers[volume] = append(q.volumeUsers[volume], s.GetIndex())
	}
}

// listFollowers returns the revisions of the foreground services that will add a slot beside the next one of s, which has r.
func (c *replicaController) listFollowers(s *store.Service, r *store.ParsedRevision) (followers []*store.ParsedRevision) {
	for _, mount := range r.Template.Data.Mounts {
		for _, index := range c.work.volumeUsers[mount.GetID(1)] {
			other := c.store.Services.Get(index)
			follower := other.Config.ParsedRevision
			// An automatic rollback may have removed the mount since the index was built.
			otherMount := follower.Template.Data.FindMount(mount.GetID(1), 1)
			isDrawn := otherMount != nil && (!mount.IsWritable || !otherMount.IsWritable || r.Spec.GetJob() || follower.Spec.GetJob())
			lacksSlot := other.Slots.Len() <= s.Slots.Len() && int(other.Replicas) > s.Slots.Len()
			if other.ID != s.ID && isDrawn && lacksSlot && len(followers) < maxFollowers && !slices.Contains(followers, follower) {
				followers = append(followers, follower)
			}
		}
	}
	return followers
}

// addSlotWithFollowers adds a missing replica with revision r by preference on a worker that also takes followers.
// It reports whether it did.
func (c *replicaController) addSlotWithFollowers(s *store.Service, r *store.ParsedRevision, followers []*store.ParsedRevision) bool {
	searchCost := c.store.Block.SearchCost
	workerIndex, found := c.scheduler.NewTargetSelector(s, r).RequireRoomFor(followers).Peek()
	if !found {
		workerIndex, found = c.scheduler.NewTargetSelector(s, r).Peek()
	}
	// Each slot repeats the search, so it counts within the turn.
	c.store.Block.Cost, c.store.Block.SearchCost = c.store.Block.Cost+c.store.Block.SearchCost-searchCost, searchCost
	if found {
		c.tasks.startTask(s, c.volumes.selectNewSlot(s), c.makeNewSlot(s, r), workerIndex)
		finishResizeStep(s)
	}
	return found
}
