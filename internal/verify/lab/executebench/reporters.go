package executebench

import (
	"hash/crc32"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/verify/lab/trace"
	"github.com/quorate/quorate/internal/wire/statepb"
)

type pendingUpdate struct {
	dueMs  int64
	update *statepb.TaskStatusUpdate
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
}

func newReporters(fleet *trace.Fleet) *reporters {
	r := &reporters{fleet: fleet, workerRegions: map[string]int{}}
	for _, worker := range fleet.ListWorkers() {
		for index, region := range fleet.Regions {
			if region == worker.Region {
				r.workerRegions[worker.Name] = index
			}
		}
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
func (r *reporters) queueUpdates(clockMs int64, effects *state.Effects) {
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
		region := r.workerRegions[change.Worker]
		for manager := range r.queues {
			dueMs := clockMs + commitDelayMs + r.getOneWayMs(region, manager) + r.getOneWayMs(manager, leaderRegion)
			r.queues[manager][region] = append(r.queues[manager][region], pendingUpdate{dueMs, update})
			r.pendingCount++
		}
	}
}

// takeReports returns the reports that reach the leader by clockMs.
func (r *reporters) takeReports(clockMs int64, parent *state.State) (reports []*statepb.SignedReport) {
	for manager := range r.queues {
		elapsedMs := clockMs - r.lastReportMs[manager]
		if elapsedMs < statusReportIntervalMs {
			continue
		}
		updates := r.takeUpdates(manager, clockMs)
		if len(updates) == 0 && elapsedMs < clockReportIntervalMs {
			continue
		}
		r.sequence++
		r.lastReportMs[manager] = clockMs
		report := &statepb.Report{
			Sequence: r.sequence, ClockMs: clockMs, Height: parent.Height(),
			FeatureLevel: parent.ActiveFeatureLevel(), StatusUpdates: updates,
		}
		reports = append(reports, &statepb.SignedReport{Signer: uint32(manager), Report: api.Encode(report)})
	}
	return reports
}

func (r *reporters) takeUpdates(manager int, clockMs int64) (updates []*statepb.TaskStatusUpdate) {
	for region, queue := range r.queues[manager] {
		for len(queue) > 0 && queue[0].dueMs <= clockMs && len(updates) < maxReportStatusUpdates {
			updates, queue = append(updates, queue[0].update), queue[1:]
		}
		r.queues[manager][region] = queue
	}
	r.pendingCount -= len(updates)
	return updates
}
