package orchestrator

import "slices"

const (
	// maxCheapVolumeReads is the largest MeasureVolumeCheck of a service that may overtake others in the backlog. A service that
	// shares none of its mounts stays within it.
	maxCheapVolumeReads = 128
	// maxBacklogScanReads is the number of queued services and their mounts that one block reads in order to find such services.
	maxBacklogScanReads = 8192
)

// reconcileCheapBacklog gives the services with cheap placements a budget of their own. One placement on volumes that hundreds
// of services mount can use up the backlog's, and a restart would then wait one block for each of those services.
func (o *Orchestrator) reconcileCheapBacklog() {
	if !o.work.hasExpensiveVolumeCheck {
		return
	}
	var indexes []uint32
	readCount := 0
	for _, index := range o.store.Queues.Backlog.Descend(o.store.Queues.Sequence) {
		template := o.store.Services.Get(index).Config.Template
		if readCount += 1 + len(template.Data.Mounts); readCount > maxBacklogScanReads {
			break
		}
		if o.store.MeasureVolumeCheck(template, 1) <= maxCheapVolumeReads {
			indexes = append(indexes, index)
		}
	}
	limit := o.store.Block.Cost + o.work.budget.busyBacklog
	for _, index := range slices.Backward(indexes) {
		if o.store.Block.Cost >= limit {
			break
		}
		o.reconcileQueuedService(index)
	}
	o.workers.wakeWaiters()
}
