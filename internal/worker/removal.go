package worker

import (
	"time"

	"github.com/quorate/quorate/certificate"
)

// The shared volumes of a removed worker stay fenced until two managers report that its tasks have stopped. The agent therefore exits
// only when three managers have replied to a heartbeat that followed its last status.

// finishRemoval runs once the status that shows no task under the final assignment has been sent. That status counts only
// with the worker's store.
func (a *Agent) finishRemoval() {
	awaitsStore := a.hasVolumeStore() && a.volumeSender.sent.GetStore() == nil
	if a.running && a.finalStatusSentAt.IsZero() && !awaitsStore {
		a.finalStatusSentAt = time.Now()
		a.heartbeatTimer.Reset(0)
	}
}

// exitAfterFinalStatus ends the agent once three managers have that status, or finalStatusTimeout has passed.
func (a *Agent) exitAfterFinalStatus(now time.Time) {
	if a.finalStatusSentAt.IsZero() {
		return
	}
	managerCount := 0
	for index := range a.peers {
		if a.peers[index].hasFinalStatus {
			managerCount++
		}
	}
	if managerCount >= certificate.Quorum || now.Sub(a.finalStatusSentAt) >= finalStatusTimeout {
		a.endRun(ErrRemoved)
	}
}
