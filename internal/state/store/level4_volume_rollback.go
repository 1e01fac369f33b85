package store

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/stable"
)

// CheckVolumeTransfers returns an error if fallback writes a volume that the current spec of s does not, and that another
// service has taken over or is waiting for. After a rollback both would count as running writers, so the other service would
// start on an empty volume, or s would start beside it.
func (st *Store) CheckVolumeTransfers(s *Service, fallback *api.ServiceSpec) error {
	if st.IsBelowLevel4() {
		return nil
	}
	vacated, vacatedNumbers := st.listVacatedVolumes(s, fallback)
	if len(vacated) == 0 {
		return nil
	}
	for _, other := range st.Services.Ascend(0) {
		startsNoTask := int(other.PhaseCounts[PhaseFinished]) == other.Slots.Len() && other.GetMissingCount() == 0 && other.Scan.Cause == nil
		if other.ID == s.ID || other.Removed || startsNoTask {
			continue
		}
		for _, mount := range other.Config.Template.Data.Mounts {
			if !mount.IsWritable {
				continue
			}
			numbers := []uint32{1}
			if mount.IsPerSlot {
				// A replica that has no slot yet takes the number under which it finds data.
				if numbers = other.listSlotNumbers(); other.GetMissingCount() > 0 {
					numbers = append(numbers, vacatedNumbers...)
				}
			}
			for _, number := range numbers {
				volume := mount.GetID(number)
				if own, found := vacated[volume]; found && (own == nil || own.TakeoverSequence != 0 || !st.isCurrentWriter(other, volume)) {
					return stable.Errorf("volume %s is being transferred to service %q", mount.GetName(number), other.GetName())
				}
			}
		}
	}
	return nil
}

func (s *Service) listSlotNumbers() (numbers []uint32) {
	for index, sl := s.Slots.Seek(0); sl != nil; index, sl = s.Slots.Seek(index + 1) {
		numbers = append(numbers, index+1)
	}
	return numbers
}

// listVacatedVolumes returns the volumes that fallback writes and the current spec of s does not, in the slots with numbers. Each
// has a claim that s has made as a writer, by preference one that is taken over, or nil if s has never written it.
func (st *Store) listVacatedVolumes(s *Service, fallback *api.ServiceSpec) (vacated map[VolumeID]*Claim, numbers []uint32) {
	owner, current := s.Config.Template.GetOwner(), &s.Config.Template.Data
	mounts := slices.DeleteFunc(listVolumeMounts(owner.ServiceName, owner.IsGlobal, fallback.GetTask()), func(mount VolumeMount) bool {
		return !mount.IsWritable ||
			slices.ContainsFunc(current.Mounts, func(kept VolumeMount) bool { return kept.IsWritable && kept.patternID == mount.patternID })
	})
	if len(mounts) == 0 {
		return nil, nil
	}
	claims := listClaims(&st.Volumes.claims.bySlot, owner.makeKey())
	vacated, numbers = map[VolumeID]*Claim{}, s.listSlotNumbers()
	for _, c := range claims {
		numbers = append(numbers, c.Slot)
	}
	if s.Slots.Len() == 0 {
		// The first slot of s takes the number under which another service has data, or else 1.
		numbers = append(numbers, 1)
		for _, mount := range mounts {
			for c := range listFirstClaims(&st.Volumes.claims.byPattern, mount.patternID) {
				numbers = append(numbers, c.Slot)
			}
		}
	}
	slices.Sort(numbers)
	numbers = slices.Compact(numbers)
	for _, mount := range mounts {
		for _, number := range numbers {
			if kept := current.FindMount(mount.GetID(number), number); kept == nil || !kept.IsWritable {
				vacated[mount.GetID(number)] = nil
			}
			if !mount.IsPerSlot {
				break
			}
		}
	}
	for _, c := range claims {
		if known, found := vacated[c.Volume]; found && c.ServiceId == s.ID && c.IsWriter && (known == nil || c.TakeoverSequence != 0) {
			vacated[c.Volume] = c
		}
	}
	return vacated, numbers
}

// isCurrentWriter reports whether a slot of s has started with volume as a writer, and no other service has used it since.
func (st *Store) isCurrentWriter(s *Service, volume VolumeID) bool {
	return slices.ContainsFunc(listClaims(&st.Volumes.claims.byVolume, string(volume)+s.Config.Template.GetOwner().makeKey()),
		func(c *Claim) bool { return c.ServiceId == s.ID && c.IsWriter && !c.IsSuperseded() && !c.IsReleased })
}

// MeasureTransferCheck returns the scan cost of CheckVolumeTransfers.
func (st *Store) MeasureTransferCheck(s *Service, fallback *api.ServiceSpec) int {
	if st.IsBelowLevel4() {
		return 0
	}
	vacated, numbers := st.listVacatedVolumes(s, fallback)
	cost, rowCount := len(vacated)+len(numbers), 0
	if len(vacated) == 0 {
		return cost
	}
	for _, other := range st.Services.Ascend(0) {
		rowCount += 1 + len(other.Config.Template.Data.Mounts)
		for _, mount := range other.Config.Template.Data.Mounts {
			if mount.IsWritable && mount.IsPerSlot {
				cost += other.Slots.Len() + len(numbers)*CountIf(other.GetMissingCount() > 0)
			}
		}
	}
	return cost + (rowCount+len(listClaims(&st.Volumes.claims.bySlot, s.Config.Template.GetOwner().makeKey())))/RowsPerScanCost
}
