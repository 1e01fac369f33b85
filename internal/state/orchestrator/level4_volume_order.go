package orchestrator

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// orderByVolumeConstraints returns services with the users of named local volumes reordered among themselves: those that admit
// the fewest workers first, and among equals the writers. The first one chooses the worker, and the others follow its claim.
func (o *Orchestrator) orderByVolumeConstraints(services []foregroundService) []foregroundService {
	if o.store.IsBelowLevel4() {
		return services
	}
	var users []foregroundService
	var positions []int
	ranks := map[uint32]int{}
	for position, changed := range services {
		config, isUser, isWriter := o.store.Services.Get(changed.index).Config, false, false
		for _, mount := range config.Template.Data.Mounts {
			if !mount.IsShared && !mount.IsBind {
				isUser, isWriter = true, isWriter || (mount.IsWritable && !config.Spec.GetJob())
				o.work.indexVolumeUser(o.store.Services.Get(changed.index), &mount)
			}
		}
		if isUser {
			users, positions = append(users, changed), append(positions, position)
			ranks[changed.index] = 2*o.scheduler.CountAdmittedWorkers(config.ParsedRevision) + store.CountIf(!isWriter)
		}
	}
	slices.SortStableFunc(users, func(left, right foregroundService) int { return ranks[left.index] - ranks[right.index] })
	for index, position := range positions {
		services[position] = users[index]
	}
	return o.postponeVolumeReleases(services)
}

// postponeVolumeReleases moves the removed writers with local volumes to the end of services, if another one has such volumes.
// wakeWaiters then offers their resources to the slots that wait for those volumes, before any other replica.
func (o *Orchestrator) postponeVolumeReleases(services []foregroundService) []foregroundService {
	var others, removed []foregroundService
	hasReceiver := false
	for _, changed := range services {
		s := o.store.Services.Get(changed.index)
		if isPinned := s.Config.Template.Data.IsPinned(); isPinned && s.Removed && s.Config.Template.Data.IsExclusive {
			removed = append(removed, changed)
		} else {
			others, hasReceiver = append(others, changed), hasReceiver || (isPinned && s.Slots.Len() == 0)
		}
	}
	if !hasReceiver {
		return services
	}
	return append(others, removed...)
}

// relocateReaders restarts the readers of a named local volume on the worker of t, its first writer, once the claim of t can
// no longer be withdrawn. Each of them has a copy that no task has written.
func (c *taskController) relocateReaders(t *store.Task, mount *store.VolumeMount) {
	s := c.store.FindService(t.Template.ServiceID)
	hasSeveralCopies := s.IsGlobal() && (s.Slots.Len() > 1 || s.Scan.Cause != nil)
	if !mount.IsWritable || mount.IsShared || mount.IsBind || s.Removed || hasSeveralCopies || s.Config.Spec.GetJob() {
		return
	}
	w := c.store.GetWorkerOf(t.ID)
	if c.store.HasOtherWriterClaim(mount.GetID(t.Slot), t.Template.GetOwner(), t.Slot, w) {
		return
	}
	for _, claim := range c.store.ListCounterparts(t.Template, t.Slot, mount) {
		if claim.IsWriter || claim.IsOn(w) || claim.IsAdopted || claim.Owner.IsGlobal || claim.ServiceId == s.ID || c.store.IsIdle(claim) {
			continue
		}
		reader := c.store.FindService(claim.ServiceId)
		if !reader.Config.Placement.Admits(w.Terms) || mayHaveOwnData(reader.Config.Template) {
			continue
		}
		next := claim.Clone()
		next.IsContested = true
		c.store.WriteClaim(next)
		// A job may not run twice, so only its next run follows the writer.
		if running := c.store.FindTask(reader.GetSlot(claim.Slot).TaskID); running != nil && !reader.Config.Spec.GetJob() {
			c.stopTaskImmediately(running, store.DeferCause(t.Cause), api.EndReason_END_REASON_MOVED)
			c.discardData(c.store.FindTask(running.ID))
		}
	}
}

// mayHaveOwnData reports whether the reader with template has a second volume, or an external one that an operator may have filled.
func mayHaveOwnData(template *store.Template) bool {
	localMounts := slices.DeleteFunc(slices.Clone(template.Data.Mounts), func(mount store.VolumeMount) bool { return mount.IsShared })
	return len(localMounts) != 1 || template.Spec.GetContainer().GetMounts()[localMounts[0].Index].GetExternal()
}
