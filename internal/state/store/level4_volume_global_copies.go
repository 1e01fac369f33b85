package store

import "iter"

// ListGlobalCopies iterates over the claims that departed global services have left on the local volume of mount. Each may be meant
// for a replica of template.
func (st *Store) ListGlobalCopies(template *Template, mount *VolumeMount) iter.Seq[*Claim] {
	return func(yield func(*Claim) bool) {
		if mount.IsShared || mount.IsPerSlot || template.Global {
			return
		}
		claims := &st.Volumes.claims.byVolume
		for first := range listFirstClaims(claims, mount.patternID) {
			if !first.Owner.IsGlobal || st.KeepsVolume(first) {
				continue
			}
			for _, c := range claims.Ascend(string(first.Key)) {
				if c.Volume != first.Volume || c.Owner != first.Owner {
					break
				}
				if !yield(c) {
					return
				}
			}
		}
	}
}

// IsUnassignedCopy reports whether c, of ListGlobalCopies, may have data for a replica of r that no service has taken over.
// For a host path, only the program tells its service from an unrelated one.
func (st *Store) IsUnassignedCopy(r *ParsedRevision, mount *VolumeMount, c *Claim) bool {
	return c.IsWriter && !c.IsJob && (c.TakeoverSequence == 0 || c.TakeoverSequence == TakeoverByJob) &&
		(!mount.IsBind || c.HasProgramOf(r.Template)) && !st.KeepsVolume(c) && st.AdmitsClaim(r, c)
}

// LacksCopy reports whether no claim places the slot with number of template on a copy of the volume of mount yet.
func (st *Store) LacksCopy(template *Template, number uint32, mount *VolumeMount) bool {
	own := st.FindClaim(mount.GetID(number), template.GetOwner(), number)
	return own == nil || (own.ServiceId != template.ServiceID && !own.IsCurrent())
}

// IsReservedCopy reports whether a move has left c to the further replicas of template, possibly under an earlier name.
func (st *Store) IsReservedCopy(template *Template, c *Claim) bool {
	serviceID := c.ReservingServiceId
	return serviceID == template.ServiceID || (serviceID != 0 && serviceID < template.ServiceID && !st.HasService(serviceID))
}
