package store

import (
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
)

// CheckVolumeTransfers returns an error if fallback writes a volume that the current spec of s does not, and that another
// service has taken over or is waiting for. After a rollback both would count as running writers, so the other service would
// start on an empty volume, or s would start beside it. Below feature level 4 there are no claims, and no error.
func (st *Store) CheckVolumeTransfers(s *Service, fallback *api.ServiceSpec) error {
	vacated := st.listVacatedClaims(s, fallback)
	if len(vacated) == 0 {
		return nil
	}
	for _, other := range st.Services.Ascend(0) {
		if other.ID == s.ID || other.Removed {
			continue
		}
		template := other.Config.Template
		for _, mount := range template.Data.Mounts {
			for index, sl := other.Slots.Seek(0); mount.IsWritable; index, sl = other.Slots.Seek(index + 1) {
				// A service whose replicas are all waiting may have no slot yet.
				if sl == nil && other.Slots.Len() > 0 {
					break
				}
				number := uint32(1)
				if sl != nil {
					number = index + 1
				}
				if c := vacated[mount.GetID(number)]; c != nil && st.isReceivingVolume(other, c) {
					return fmt.Errorf("volume %s is being transferred to service %s", mount.GetName(number), other.GetName())
				}
				if sl == nil || !mount.IsPerSlot {
					break
				}
			}
		}
	}
	return nil
}

// listVacatedClaims returns a claim of s on each volume that fallback writes and the current spec does not. It prefers one
// that is taken over.
func (st *Store) listVacatedClaims(s *Service, fallback *api.ServiceSpec) map[VolumeID]*Claim {
	owner, vacated := s.Config.Template.GetOwner(), map[VolumeID]*Claim{}
	previous := DataUse{Mounts: listVolumeMounts(owner.ServiceName, owner.IsGlobal, fallback.GetTask())}
	isWritten := func(data *DataUse, c *Claim) bool {
		mount := data.FindMount(c.Volume, c.Slot)
		return mount != nil && mount.IsWritable
	}
	for _, c := range listClaims(&st.Volumes.claims.bySlot, owner.makeKey()) {
		isVacated := isWritten(&previous, c) && !isWritten(&s.Config.Template.Data, c)
		if isVacated && (vacated[c.Volume] == nil || c.TakeoverSequence != 0) {
			vacated[c.Volume] = c
		}
	}
	return vacated
}

// isReceivingVolume reports whether s, whose spec writes the volume of vacated, has taken it over or has yet to start with it.
func (st *Store) isReceivingVolume(s *Service, vacated *Claim) bool {
	if s.Replicas == 0 && s.Slots.Len() == 0 {
		return false
	}
	isCurrentWriter := func(c *Claim) bool { return c.ServiceId == s.ID && c.IsWriter && !c.IsSuperseded() && !c.IsReleased }
	claims := listClaims(&st.Volumes.claims.byVolume, string(vacated.Volume)+s.Config.Template.GetOwner().makeKey())
	return vacated.TakeoverSequence != 0 || !slices.ContainsFunc(claims, isCurrentWriter)
}
