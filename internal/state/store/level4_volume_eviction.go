package store

import (
	"encoding/binary"
	"strings"

	"github.com/quorate/quorate/internal/state/table"
)

// The limits of the claims. A claim that a slot uses is never evicted.
const (
	// MaxReleasedClaims is the number of claims that are kept without a slot that uses them.
	MaxReleasedClaims = 1 << 18
	// MaxClaims is the number of all claims from which a slot that needs another one waits.
	MaxClaims = 1 << 21
	// MaxVolumeOwners is the number of service names with claims on one volume. It bounds the work of a placement.
	MaxVolumeOwners = 4096
)

// releasedClaims orders the released claims for eviction. They are grouped by the first part of their service's name, which
// a key with a prefix cannot choose. The largest group loses its highest slots first, and among those its oldest services, so
// a tenant that fills the table evicts only its own claims.
type releasedClaims struct {
	claims claimMap
	// counts is keyed by group, and groupsByCount by the count followed by the group.
	counts        table.Map[string, uint32]
	groupsByCount table.Map[string, string]
}

func (r *releasedClaims) fork() releasedClaims {
	return releasedClaims{claims: r.claims.Fork(), counts: r.counts.Fork(), groupsByCount: r.groupsByCount.Fork()}
}

func (r *releasedClaims) indexClaim(c *Claim, isPresent bool) {
	group := c.Owner.ServiceName
	if end := strings.IndexAny(group, "-_."); end >= 0 {
		group = group[:end]
	}
	group += "\x00"
	key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte(group), ^c.Slot), c.ServiceId)
	setClaim(&r.claims, string(append(key, c.Key...)), c, isPresent)

	makeCountKey := func(count uint32) string { return string(binary.BigEndian.AppendUint32(nil, count)) + group }
	count, _ := r.counts.Get(group)
	r.groupsByCount.Delete(makeCountKey(count))
	if count += uint32(2*CountIf(isPresent) - 1); count == 0 {
		r.counts.Delete(group)
		return
	}
	r.counts.Set(group, count)
	r.groupsByCount.Set(makeCountKey(count), group)
}

// RecordServiceRemoval records the block's time for the host paths that s still mounts. A scale-down may have released some of their
// claims earlier, and the first claim holds the time for all.
func (st *Store) RecordServiceRemoval(s *Service) {
	for _, mount := range s.Config.Template.Data.Mounts {
		c := st.FindFirstClaim(mount.patternID, s.Config.Template.GetOwner())
		if mount.IsBind && mount.IsWritable && !mount.IsShared && c != nil && c.ServiceId == s.ID && c.IsCurrent() {
			next := c.Clone()
			next.ServiceRemovedAtMs = st.TimeMs
			st.WriteClaim(next)
		}
	}
}

// ReleaseClaims releases the claims of the slot with number of s, except those on the volumes that kept mounts. kept may be
// nil.
func (st *Store) ReleaseClaims(s *Service, number uint32, kept *Template) {
	for _, c := range st.ListSlotClaims(s.Config.Template.GetOwner(), number) {
		if !c.IsReleased && c.ServiceId <= s.ID && (kept == nil || kept.Data.FindMount(c.Volume, number) == nil) {
			next := c.Clone()
			next.IsReleased, next.ReleasedAtMs = true, st.TimeMs
			st.WriteClaim(next)
		}
	}
	released := &st.Volumes.claims.released
	for released.claims.Len() > MaxReleasedClaims {
		_, group, _ := released.groupsByCount.Max()
		st.DeleteClaim(seekClaim(&released.claims, group, group))
	}
}

// GetReleaseTimeMs returns the time at which the idle claim c was released, or the block's time if it has not been yet.
func (st *Store) GetReleaseTimeMs(c *Claim) int64 {
	if c.IsReleased {
		return c.ReleasedAtMs
	}
	return st.TimeMs
}

// CountClaims returns the number of all claims.
func (st *Store) CountClaims() int { return st.Volumes.claims.byVolume.Len() }

func (st *Store) countOwners(volume VolumeID) int {
	count, _ := st.Volumes.claims.ownerCounts.Get(string(volume))
	return count
}

// findOldestRemovedOwner returns a claim on volume of the oldest removed service, or nil.
func (st *Store) findOldestRemovedOwner(volume VolumeID) (oldestRemoved *Claim) {
	for c := range listFirstClaims(&st.Volumes.claims.byVolume, volume) {
		if !st.HasService(c.ServiceId) && (oldestRemoved == nil || c.ServiceId < oldestRemoved.ServiceId) &&
			!hasOwner(&st.Volumes.claims.fenced, volume, c.Owner) {
			oldestRemoved = c
		}
	}
	return oldestRemoved
}

func hasOwner(claims *claimMap, volume VolumeID, owner Owner) bool {
	prefix := string(volume) + owner.makeKey()
	return seekClaim(claims, prefix, prefix) != nil
}

// AdmitsOwner reports whether owner may claim volume within MaxVolumeOwners, if need be in place of a removed service.
func (st *Store) AdmitsOwner(volume VolumeID, owner Owner) bool {
	if hasOwner(&st.Volumes.claims.byVolume, volume, owner) {
		return true
	}
	return st.countOwners(volume) < MaxVolumeOwners || st.findOldestRemovedOwner(volume) != nil
}

// EvictExcessOwner deletes the claims of the oldest removed service on volume, if that has more than MaxVolumeOwners owners.
func (st *Store) EvictExcessOwner(volume VolumeID) {
	if st.countOwners(volume) <= MaxVolumeOwners {
		return
	}
	if oldest := st.findOldestRemovedOwner(volume); oldest != nil {
		for _, c := range listClaims(&st.Volumes.claims.byVolume, string(volume)+oldest.Owner.makeKey()) {
			st.DeleteClaim(c)
		}
	}
}

// measureCheck returns the number of mounts of template plus that of their owners, which a check of the slot with number
// may read.
func (st level4Model) measureCheck(template *Template, number uint32) (readCount int) {
	for index := range template.Data.Mounts {
		readCount += 1 + st.countOwners(template.Data.Mounts[index].GetID(number))
	}
	return readCount
}

// CountAdditionalOwners returns the number of owners after the first, summed over the volumes of template in the slot with number.
func (st *Store) CountAdditionalOwners(template *Template, number uint32) (ownerCount int) {
	for index := range template.Data.Mounts {
		ownerCount += max(st.countOwners(template.Data.Mounts[index].GetID(number))-1, 0)
	}
	return ownerCount
}
