package executebench

import (
	"hash/crc32"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/verify/lab/trace"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// pendingUpdate has either update or volumeUpdate.
type pendingUpdate struct {
	dueMs        int64
	update       *statepb.TaskStatusUpdate
	volumeUpdate *statepb.VolumeUpdate
}

// reporters simulates the workers, whose tasks start and stop at once, and the managers that report this.
type reporters struct {
	fleet *trace.Fleet
	// workerRegions maps the name of a worker to the index of its region.
	workerRegions map[string]int
	crashPercent  int
	sequence      uint64
	lastReportMs  [certificate.ManagerCount]int64
	// queues is indexed by manager and by the worker's region, so that each queue is sorted by time.
	queues       [certificate.ManagerCount][][]pendingUpdate
	pendingCount int

	// hasContainers is set if a worker runs containers. Only such workers need the fields below.
	hasContainers bool
	// keyRegions is workerRegions by the worker's key.
	keyRegions map[string]int
	// heldStarts holds, by task ID, the status update that follows the end of a hold.
	heldStarts map[uint64]*statepb.TaskStatusUpdate
	seenOrders map[copyOrderKey]bool
	// conditions is part of each report.
	conditions []*statepb.WorkerCondition
}

func newReporters(fleet *trace.Fleet) *reporters {
	r := &reporters{fleet: fleet, workerRegions: map[string]int{}, keyRegions: map[string]int{}}
	r.heldStarts, r.seenOrders = map[uint64]*statepb.TaskStatusUpdate{}, map[copyOrderKey]bool{}
	for _, worker := range fleet.ListWorkers() {
		for index, region := range fleet.Regions {
			if region == worker.Region {
				r.workerRegions[worker.Name], r.keyRegions[string(derivePublicKey(worker.Name))] = index, index
			}
		}
		r.hasContainers = r.hasContainers || worker.RunsContainers
	}
	for manager := range r.queues {
		r.queues[manager] = make([][]pendingUpdate, len(fleet.Regions))
	}
	return r
}

func (r *reporters) getOneWayMs(from, to int) int64 {
	regions := r.fleet.Regions
	return r.fleet.GetRoundTrip(regions[from%len(regions)], regions[to%len(regions)]).Milliseconds() / 2
}

// queueUpdates queues the status updates that follow the task changes of a block at clockMs.
func (r *reporters) queueUpdates(clockMs int64, after *state.State, effects *state.Effects) {
	for _, change := range effects.TaskChanges {
		update := &statepb.TaskStatusUpdate{TaskId: change.TaskID, Exited: true}
		switch {
		case change.Cause.GetKind() == api.CauseKind_CAUSE_KIND_TASK_EXIT && !change.Start:
			// The task has exited already.
			continue
		case change.Start && int(crc32.ChecksumIEEE([]byte(change.Service))%100) < r.crashPercent:
			update.Started, update.ExitCode = true, 1
		case change.Start:
			update.Started, update.Healthy, update.Exited = true, true, false
		}
		if progress, _ := after.Fleet().GetTaskProgress(change.TaskID); change.Start && progress.IgnoresStart {
			r.heldStarts[change.TaskID], update = update, &statepb.TaskStatusUpdate{TaskId: change.TaskID, Prepared: true}
		}
		r.queueUpdate(clockMs, r.workerRegions[change.Worker], pendingUpdate{update: update})
	}
	if r.hasContainers {
		r.followAssignments(clockMs, after, effects.ChangedWorkers)
	}
}

// queueUpdate has a worker in region send pending to each manager, in response to the block at clockMs.
func (r *reporters) queueUpdate(clockMs int64, region int, pending pendingUpdate) {
	for manager := range r.queues {
		pending.dueMs = clockMs + commitDelayMs + r.getOneWayMs(region, manager) + r.getOneWayMs(manager, leaderRegion)
		r.queues[manager][region] = append(r.queues[manager][region], pending)
		r.pendingCount++
	}
}

// takeReports returns the reports that reach the leader by clockMs.
func (r *reporters) takeReports(clockMs int64, parent *state.State) (reports []*statepb.SignedReport) {
	for manager := range r.queues {
		elapsedMs := clockMs - r.lastReportMs[manager]
		if elapsedMs < statusReportIntervalMs {
			continue
		}
		updates, volumeUpdates := r.takeUpdates(manager, clockMs)
		if len(updates)+len(volumeUpdates) == 0 && elapsedMs < clockReportIntervalMs {
			continue
		}
		r.sequence++
		r.lastReportMs[manager] = clockMs
		report := &statepb.Report{
			Sequence: r.sequence, ClockMs: clockMs, Height: parent.Height(),
			FeatureLevel: parent.ActiveFeatureLevel(), StatusUpdates: updates, VolumeUpdates: volumeUpdates, WorkerConditions: r.conditions,
		}
		reports = append(reports, &statepb.SignedReport{Signer: uint32(manager), Report: api.Encode(report)})
	}
	return reports
}

func (r *reporters) takeUpdates(manager int, clockMs int64) (updates []*statepb.TaskStatusUpdate, volumeUpdates []*statepb.VolumeUpdate) {
	for region, queue := range r.queues[manager] {
		for ; len(queue) > 0 && queue[0].dueMs <= clockMs; queue = queue[1:] {
			if len(updates) == maxReportStatusUpdates || len(volumeUpdates) == statepb.MaxReportVolumeUpdates {
				break
			}
			if queue[0].update != nil {
				updates = append(updates, queue[0].update)
			} else {
				volumeUpdates = append(volumeUpdates, queue[0].volumeUpdate)
			}
		}
		r.queues[manager][region] = queue
	}
	r.pendingCount -= len(updates) + len(volumeUpdates)
	return updates, volumeUpdates
}
