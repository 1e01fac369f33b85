package store

import (
	"path"
	"slices"

	"github.com/quorate/quorate/api"
)

// A raise from feature level 2 locates the current volumes of a service for each slot that a scale-down has removed, although the
// slot may be older than the mounts. The functions of this file use the kept revisions to detect that.

func hasMountSource(revision *api.Revision, source string) bool {
	return slices.ContainsFunc(revision.GetSpec().GetTask().GetContainer().GetMounts(), func(mount *api.Mount) bool {
		return path.Clean(mount.GetSource()) == path.Clean(source)
	})
}

// findRevisionIndex returns the index in c.Revisions of the revision with number, or -1.
func (c *ServiceConfig) findRevisionIndex(number uint64) int {
	return slices.IndexFunc(c.Revisions, func(revision *api.Revision) bool { return revision.GetRevision() == number })
}

// ListRevisionsBeforeMounts returns the numbers of the kept revisions that precede the first with any of the current tracked mounts.
func (c *ServiceConfig) ListRevisionsBeforeMounts() (numbers []uint64) {
	for _, revision := range c.Revisions {
		for _, mount := range c.Template.Data.Mounts {
			if hasMountSource(revision, c.Template.Spec.GetContainer().GetMounts()[mount.Index].GetSource()) {
				return numbers
			}
		}
		numbers = append(numbers, revision.GetRevision())
	}
	return numbers
}

// UnconfirmRemovedSlots clears IsConfirmed in the claims of removed slots that never mounted the volume, so that a scale-up may create it.
// It ends a raise from below feature level 3 to 4. events are those of scale-downs, in ascending order. A claim stays confirmed unless
// all revisions up to that of the slot's last task are kept, and none that preceded the scale-down has the volume.
func (st *Store) UnconfirmRemovedSlots(events []*api.Event) {
	lastEvents := map[string]*api.Event{}
	for _, event := range events {
		if s := st.LookUpService(event.GetTarget()); s != nil && event.GetTimeMs() >= s.CreatedAtMs {
			lastEvents[makeSlotPrefix(s.GetName(), event.GetTask().GetSlot())] = event
		}
	}
	for _, s := range st.Services.Ascend(0) {
		template, revisions := s.Config.Template, s.Config.Revisions
		for _, c := range listClaims(&st.Volumes.claims.bySlot, template.GetOwner().makeKey()) {
			if !c.IsConfirmed || c.ServiceId != s.ID || s.Removed || s.IsGlobal() || s.GetSlot(c.Slot) != nil {
				continue
			}
			mount := template.Data.FindMount(c.Volume, c.Slot)
			if mount == nil || mount.IsBind || mount.IsShared {
				continue
			}
			event := lastEvents[makeSlotPrefix(s.GetName(), c.Slot)]
			hasVolume := func(revision *api.Revision) bool {
				return revision.GetCreatedAtMs() <= event.GetTimeMs() &&
					hasMountSource(revision, template.Spec.GetContainer().GetMounts()[mount.Index].GetSource())
			}
			number := event.GetTask().GetRevision()
			earlier := revisions[:s.Config.findRevisionIndex(number)+1]
			if number != 0 && uint64(len(earlier)) == number && !slices.ContainsFunc(revisions, hasVolume) {
				next := c.Clone()
				next.IsConfirmed = false
				st.WriteClaim(next)
			}
		}
	}
}
