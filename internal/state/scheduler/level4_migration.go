package scheduler

import "github.com/quorate/quorate/internal/state/store"

// IsUndecidedAtLevel4 reports whether the unplaced slot with number waits for a command, or for data that it has yet to take over.
// No claim then says which directory is the slot's.
func (sc *Scheduler) IsUndecidedAtLevel4(s *store.Service, number uint32) bool {
	r := s.GetSlotRevision(s.GetSlot(number))
	affinity := sc.FindAffinity(r, number)
	hasClaims := len(sc.store.ListSlotClaims(r.Template.GetOwner(), number)) > 0
	return affinity.delayReason != "" || affinity.otherName != "" || (affinity.IsRestricted && !hasClaims)
}
