package scheduler

import (
	"fmt"

	"github.com/quorate/quorate/internal/state/store"
)

// explainUnassignedCopy returns why a new replica other than the first may be meant to get a copy that a global service has left, or "".
// The first replica needs one of those copies. If it has got its own, those that its move has reserved remain.
func (u *volumeUse) explainUnassignedCopy() string {
	r := u.revision
	lowestIndex, lowest := u.service.Slots.Seek(0)
	if lowest == nil || u.number <= lowestIndex+1 || u.own != nil || u.worker != nil || r.Spec.GetJob() ||
		u.store.LocateNewestTask(u.service.GetSlot(u.number)).ID != 0 {
		return ""
	}
	isFirstPending, copyCount := u.store.LacksCopy(r.Template, lowestIndex+1, u.mount), 0
	for claim := range u.store.ListGlobalCopies(r.Template, u.mount) {
		if !u.scheduler.isReadOnly {
			u.store.Block.VolumeReadCost++
		}
		copyCount += store.CountIf((isFirstPending || u.store.IsReservedCopy(r.Template, claim)) && u.store.IsUnassignedCopy(r, u.mount, claim))
		if copyCount > store.CountIf(isFirstPending) {
			return fmt.Sprintf("a global service has left a copy of volume %s on worker %s, which no replica has taken over; "+
				"'service move %s.%d --without-data --to WORKER' selects the one on that worker",
				u.mount.GetName(u.number), claim.WorkerName, u.service.GetName(), u.number)
		}
	}
	return ""
}
