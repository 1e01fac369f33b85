package store

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/quorate/quorate/internal/wire/statepb"
)

// MigrateLevel3Locations replaces the locations of feature level 3 by claims. A location has only a hash of the volume's
// unexpanded name, under which its claim stays until a spec with that name is known.
func (st *Store) MigrateLevel3Locations() {
	var locations []*statepb.VolumeLocationRecord
	for _, location := range st.Volumes.locations.All() {
		locations = append(locations, location)
	}
	for _, location := range locations {
		if name, rest, _ := strings.Cut(string(location.GetKey()), "\x00"); name != anyServiceName {
			const slotBytes = 4
			st.migrateLevel3Location(location, name, binary.BigEndian.Uint32([]byte(rest)), VolumeID(rest[slotBytes:]))
		}
	}
	for _, location := range locations {
		st.Volumes.locations.Delete(string(location.GetKey()))
	}
	for _, s := range st.Services.Ascend(0) {
		st.noteVolumeConfig(s)
	}
}

func (st *Store) migrateLevel3Location(location *statepb.VolumeLocationRecord, name string, number uint32, volume VolumeID) {
	c := newClaim(volume, Owner{ServiceName: name}, number)
	c.WorkerKey, c.WorkerName, c.ServiceId, c.IsWriter = location.GetWorkerKey(), location.GetWorkerName(), location.GetServiceId(), true
	c.IsReleased = true
	if s := st.FindService(c.ServiceId); s != nil {
		c.IsJob, c.IsReleased = s.Config.Spec.GetJob(), s.GetSlot(number) == nil
		c.ProgramHash, c.IsConfirmed = []byte(s.Config.Template.Data.programHash), st.hasRunAtLevel3Location(s, c)
		mounts := s.Config.Template.Data.Mounts
		if index := slices.IndexFunc(mounts, func(mount VolumeMount) bool { return mount.level3ID == volume }); index >= 0 {
			c.IsWriter = mounts[index].IsWritable
		}
	}
	// The location under anyServiceName shows whether a later service has succeeded a removed one.
	last := st.Volumes.FindLocation(anyServiceName, number, Volume{hash: string(volume)})
	c.IsLevel3Location = !st.HasService(c.ServiceId) && last.GetServiceId() == c.ServiceId
	if !st.HasService(c.ServiceId) && last.GetServiceId() > c.ServiceId {
		c.TakeoverSequence, c.IsContested = last.GetServiceId()>>ServiceIndexBits, string(last.GetWorkerKey()) != string(c.WorkerKey)
		if c.IsContested {
			c.TakeoverSequence = 0
		}
	}
	st.WriteClaim(c)
}

// hasRunAtLevel3Location reports whether the volume of c, a claim of s, must exist. A move also sets a location, before the volume is
// created, so a slot that has had a task needs an exit on that worker since. The raise confirms the claims of started tasks itself.
func (st *Store) hasRunAtLevel3Location(s *Service, c *Claim) bool {
	sl := s.GetSlot(c.Slot)
	if st.LocateNewestTask(sl).ID == 0 {
		return true
	}
	for _, exit := range slices.Backward(s.Exits) {
		if exit.GetSlot() == c.Slot && (exit.GetWorker() != c.WorkerName || exit.GetExitCode() >= 0) {
			return sl.Restart != nil && exit.GetWorker() == c.WorkerName
		}
	}
	return false
}

// noteVolumeConfig follows a change of the config of s. It stores the migrated claims on volumes with placeholders that s
// mounts under their expanded names.
func (st *Store) noteVolumeConfig(s *Service) {
	st.MarkVolumeUseChanged(s)
	for r := range s.Config.ListSlotRevisions() {
		for _, mount := range r.Template.Data.Mounts {
			if !mount.IsPerSlot && mount.level3ID == mount.patternID {
				continue
			}
			for _, c := range listClaims(&st.Volumes.claims.byVolume, string(mount.level3ID)) {
				// The hash of an anonymous volume covers only its target.
				isAnonymous := r.Template.Spec.GetContainer().GetMounts()[mount.Index].GetSource() == ""
				if !isAnonymous || c.Owner == r.Template.GetOwner() {
					st.expandLevel3Claim(c, r.Template, mount.Index)
				}
			}
		}
	}
}

// expandLevel3Claim stores c under the name that the mount of template with mountIndex has in the slot of c.
func (st *Store) expandLevel3Claim(c *Claim, template *Template, mountIndex int) {
	for _, mount := range listVolumeMounts(c.Owner.ServiceName, c.Owner.IsGlobal, template.Spec) {
		next := newClaim(mount.GetID(c.Slot), c.Owner, c.Slot)
		if mount.Index != mountIndex || next.Volume == c.Volume {
			continue
		}
		st.DeleteClaim(c)
		if st.FindClaim(next.Volume, c.Owner, c.Slot) == nil {
			key := next.Key
			next.VolumeClaimRecord = c.CloneVT()
			if next.Key = key; mount.IsPerSlot {
				next.PatternHash = []byte(mount.patternID)
			}
			st.WriteClaim(next)
		}
	}
}

// FindPerWorkerClaim returns the claim of the slot with number on a network volume that is named after its worker and has no scope,
// and the name of that volume. It returns nil if there is none. Feature level 4 accepts no new mount of that kind in a replicated service.
func (st *Store) FindPerWorkerClaim(template *Template, number uint32) (claim *Claim, volumeName string) {
	for index := range template.Data.Mounts {
		mount := &template.Data.Mounts[index]
		if !mount.PinsByWorkerName() || template.Global {
			continue
		}
		if c := st.FindClaim(mount.GetID(number), template.GetOwner(), number); c != nil && c.ServiceId == template.ServiceID && !c.IsJob {
			return c, mount.GetName(number)
		}
	}
	return nil, ""
}

func (st level4Model) isSlotPinned(template *Template, number uint32) bool {
	claim, _ := st.FindPerWorkerClaim(template, number)
	return template.Data.IsPinned() || claim != nil
}
