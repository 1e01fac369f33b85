package store

import (
	"cmp"
	"slices"
)

// Several services may have used one name with {{.Task.Slot}} in different slots. The functions of this file select those whose slot
// numbers a service continues. A pending slot has no claim, so each claim also records the lower slots of its service.

// recordLowerSlots sets LowestSlot and PrecedingSlot in the draft c.
func (st *Store) recordLowerSlots(c *Claim) {
	c.LowestSlot, c.PrecedingSlot = 0, 0
	if s := st.FindService(c.ServiceId); s != nil && (len(c.PatternHash) > 0 || (!c.IsShared() && !c.Owner.IsGlobal)) {
		if index, sl := s.Slots.Seek(0); sl != nil && index+1 < c.Slot {
			c.LowestSlot, c.PrecedingSlot = index+1, s.FindSlotBelow(c.Slot)
		}
	}
}

func (c *Claim) getFirstSlot() uint32 { return cmp.Or(c.LowestSlot, c.Slot) }

// mayHaveHadSlot is false if c shows that its service had no slot with number.
func (c *Claim) mayHaveHadSlot(number uint32) bool {
	return number >= c.Slot || c.spansLowerSlot(number)
}

func (c *Claim) spansLowerSlot(number uint32) bool {
	return number >= c.LowestSlot && number <= c.PrecedingSlot
}

// mayNumberSlots reports whether a replica of template may take its slot number from c, a claim on the volume of mount.
func (c *Claim) mayNumberSlots(template *Template, mount *VolumeMount) bool {
	return !c.Owner.IsGlobal && !c.IsJob && (c.IsWriter || !mount.IsWritable) && c.Matches(template)
}

func (st *Store) mayMountCopy(r *ParsedRevision, c *Claim) bool {
	return c.IsShared() || st.AdmitsClaim(r, c)
}

// listOriginClaims returns those of claims that the service of r has made, or may have made before a removal or a rename.
// claims has one claim of each owner of a pattern.
func (st *Store) listOriginClaims(r *ParsedRevision, claims []*Claim) []*Claim {
	template := r.Template
	createdAtMs := st.FindService(template.ServiceID).CreatedAtMs
	var origins, others []*Claim
	var originReleaseMs, programReleaseMs int64
	for _, c := range claims {
		releaseMs := st.GetReleaseTimeMs(c)
		switch {
		case c.IsWriter && c.ServiceId == template.ServiceID && c.IsCurrent():
			return []*Claim{c}
		case !c.IsWriter || !c.HasImageOf(template) || !st.mayMountCopy(r, c):
		case (c.Owner == template.GetOwner() && c.IsCurrent()) || (!st.KeepsVolume(c) && releaseMs >= createdAtMs):
			origins, originReleaseMs = append(origins, c), max(originReleaseMs, releaseMs)
		default:
			if others = append(others, c); c.HasProgramOf(template) {
				programReleaseMs = max(programReleaseMs, releaseMs)
			}
		}
	}
	hasProgram := func(c *Claim) bool { return c.HasProgramOf(template) }
	switch {
	case slices.ContainsFunc(origins, hasProgram):
		// A service with this program that has outlasted the origins may have been renamed to an earlier name.
		others = slices.DeleteFunc(others, func(c *Claim) bool {
			return !hasProgram(c) || st.KeepsVolume(c) || st.GetReleaseTimeMs(c) <= originReleaseMs
		})
	case len(origins) > 0 && !slices.ContainsFunc(others, hasProgram):
		others = nil
	default:
		// A service with another command may be the previous name if none with this command has outlasted it.
		others = slices.DeleteFunc(others, func(c *Claim) bool {
			return !hasProgram(c) && (st.KeepsVolume(c) || st.GetReleaseTimeMs(c) < programReleaseMs)
		})
	}
	if len(origins)+len(others) > maxPredecessorCandidates {
		return nil
	}
	return append(origins, others...)
}

// filterByOriginSlots omits the claims in slots that the service of none of origins has had. It keeps those of a running service
// that template may rename, which its environment rules out if an origin has the program of template.
func (st *Store) filterByOriginSlots(template *Template, claims, origins []*Claim) []*Claim {
	if !slices.ContainsFunc(origins, (*Claim).IsCurrent) {
		return claims
	}
	hasProgram := slices.ContainsFunc(origins, func(c *Claim) bool { return c.HasProgramOf(template) })
	return slices.DeleteFunc(claims, func(c *Claim) bool {
		mayBeRenamed := st.KeepsVolume(c) && (!hasProgram || template.HasEnvironmentOf(st.FindService(c.ServiceId).Config.Template))
		return !mayBeRenamed && !slices.ContainsFunc(origins, func(origin *Claim) bool { return origin.mayHaveHadSlot(c.Slot) })
	})
}

// listResumedClaims returns the claims of writers in the lower slots of origins, which may have been pending for those volumes.
func (st *Store) listResumedClaims(r *ParsedRevision, claims, origins []*Claim) []*Claim {
	return slices.DeleteFunc(claims, func(c *Claim) bool {
		return !c.IsWriter || !slices.ContainsFunc(origins, func(origin *Claim) bool { return origin.spansLowerSlot(c.Slot) }) || !st.mayMountCopy(r, c)
	})
}

// wasPendingFor reports whether the service of r had the slot number of c, an idle writer's claim of another service, when its
// slot with ownSlot last claimed that volume. The service has no claim under the number of c, so that slot had not started.
func (st *Store) wasPendingFor(r *ParsedRevision, ownSlot uint32, c *Claim) bool {
	own := st.FindClaim(c.Volume, r.Template.GetOwner(), ownSlot)
	return own != nil && own.IsCurrent() && own.spansLowerSlot(c.Slot) && c.IsWriter && st.IsIdle(c) && st.mayMountCopy(r, c)
}

// findRenumberedClaim returns the claim with which a later service of the same name has continued the local copy of c in a higher
// slot, or nil. That is the lowest claim of such a service, if it names the worker of c.
func (st *Store) findRenumberedClaim(c *Claim) *Claim {
	if c.IsCurrent() || c.IsShared() || c.Owner.IsGlobal {
		return nil
	}
	volume, next := string(c.Volume), c
	for range maxPredecessorCandidates {
		next = seekClaim(&st.Volumes.claims.byVolume, volume+c.Owner.makeKey(), volume+c.Owner.makeSlotKey(next.Slot+1))
		if next == nil || next.ServiceId > c.ServiceId {
			break
		}
	}
	if next == nil || next.ServiceId <= c.ServiceId || string(next.WorkerKey) != string(c.WorkerKey) || next.LowestSlot != 0 {
		return nil
	}
	return next
}

// FindAlternativeFirstSlot returns a slot number above first at which the data of the new service of r may begin instead, or 0.
func (st *Store) FindAlternativeFirstSlot(r *ParsedRevision, mount *VolumeMount, first uint32) uint32 {
	var claims []*Claim
	for c := range listFirstClaims(&st.Volumes.claims.byPattern, mount.patternID) {
		if claims = append(claims, c); c.ServiceId == r.Template.ServiceID || len(claims) > maxPredecessorCandidates {
			return 0
		}
	}
	claims = slices.DeleteFunc(claims, func(c *Claim) bool { return !c.mayNumberSlots(r.Template, mount) })
	origins := st.listOriginClaims(r, claims)
	index := slices.IndexFunc(origins, func(c *Claim) bool { return c.getFirstSlot() > first && c.IsCurrent() && !st.KeepsVolume(c) })
	// The service from which first was taken is no origin any more if it has been created again.
	if index < 0 || !slices.ContainsFunc(claims, func(c *Claim) bool { return c.mayHaveHadSlot(first) }) {
		return 0
	}
	return origins[index].getFirstSlot()
}

// HasEnvironmentOf reports whether t and other have the same variables, in any order.
func (t *Template) HasEnvironmentOf(other *Template) bool {
	return slices.Equal(t.listSortedVariables(), other.listSortedVariables())
}

func (t *Template) listSortedVariables() []string {
	return slices.Sorted(slices.Values(t.Spec.GetEnv()))
}
