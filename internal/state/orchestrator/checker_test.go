package orchestrator

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// invariant names a rule of docs/internals/orchestration.md.
type invariant string

const (
	availabilityBudget invariant = "availability budget"
	unreadyFirst       invariant = "unready tasks first"
	revisionSpread     invariant = "revision spread"
	failureDetection   invariant = "failure detection"
	rollbackTarget     invariant = "rollback target"
	causedStops        invariant = "caused stops"
	singleCompletion   invariant = "single completion"
	exclusivePlacement invariant = "exclusive placement"
	globalTasksLast    invariant = "global tasks last"
	trueCounts         invariant = "true counts"
	convergence        invariant = "convergence"
)

// process is a task as its simulated worker knows it.
type process struct {
	id                     uint64
	service, worker, image string
	slot                   uint32
	assigned, ready        bool
	// isDisplaced is set once its worker has been down or drained.
	isDisplaced bool
	wasDrained  bool
	isReplaced  bool
	// isFailing is set from a failed health check until the exit.
	isFailing   bool
	changedAtMs int64
}

func (p *process) precedes(other *process) bool {
	return p.service == other.service && p.slot == other.slot && p.slot != 0 && p.id < other.id
}

func (p *process) String() string {
	state := "starting"
	switch {
	case !p.assigned:
		state = "stopping"
	case p.isFailing:
		state = "failing"
	case p.ready:
		state = "ready"
	}
	return fmt.Sprintf("%d:%s@%s:%s", p.slot, p.image, strings.TrimPrefix(p.worker, "worker-"), state)
}

// invariantChecker checks a history from outside the fleet. It knows the commands and status updates, and reads only task
// changes and query results.
type invariantChecker struct {
	simulation *simulation
	spec       *api.ServiceSpec
	// processes holds the tasks whose exit has not been reported, in ID order.
	processes      []*process
	down, draining map[string]bool
	webCommands    map[certificate.Hash]bool
	// failedImages have had a paused update, and workingImages a ready task outside an update.
	failedImages, workingImages map[string]bool
	completedJobSlots           map[uint32]bool
	// web and updatedSlotCount describe the service after the previous block.
	web              *api.ServiceInfo
	updatedSlotCount int
	// commanded is the service after the last command of the current block, or else web.
	commanded *api.ServiceInfo
	// hasDeploy and hasUpdateFailure describe the current block.
	hasDeploy, hasUpdateFailure bool
	// downPredecessors holds the tasks whose worker was down when their replacement exited in the current block.
	downPredecessors map[uint64]*process
	// violations holds the first violation of each invariant.
	violations map[invariant]string
}

func newInvariantChecker(s *simulation, web *api.ServiceSpec) *invariantChecker {
	return &invariantChecker{
		simulation: s, spec: web, down: map[string]bool{}, draining: map[string]bool{}, webCommands: map[certificate.Hash]bool{},
		failedImages: map[string]bool{}, workingImages: map[string]bool{}, completedJobSlots: map[uint32]bool{}, violations: map[invariant]string{},
		downPredecessors: map[uint64]*process{},
	}
}

func queryWeb(o *Orchestrator) *api.ServiceInfo {
	return newReader(o).Query(&api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: "web", OmitTasks: true}, "").GetServices()[0]
}

func getImage(info *api.ServiceInfo) string { return info.GetSpec().GetTask().GetImage() }

func (c *invariantChecker) check(holds bool, rule invariant, format string, arguments ...any) {
	if !holds && c.violations[rule] == "" {
		c.violations[rule] = fmt.Sprintf("height %d: ", c.simulation.height) + fmt.Sprintf(format, arguments...)
	}
}

func (c *invariantChecker) listWebProcesses() []*process {
	return slices.DeleteFunc(slices.Clone(c.processes), func(p *process) bool { return p.service != "web" })
}

func (c *invariantChecker) isServing(p *process) bool {
	return p.assigned && p.ready && !p.isReplaced && !c.down[p.worker]
}

// countWebSlots returns the number of slots of web that have a selected process.
func (c *invariantChecker) countWebSlots(selects func(*process) bool) int {
	slots := map[uint32]bool{}
	for _, p := range c.processes {
		if p.service == "web" && selects(p) {
			slots[p.slot] = true
		}
	}
	return len(slots)
}

func (c *invariantChecker) recordDown(worker string, down bool) {
	c.down[worker] = down
	c.markDisplaced()
}

func (c *invariantChecker) recordDrain(worker string, draining bool) {
	c.draining[worker] = draining
	c.markDisplaced()
}

func (c *invariantChecker) markDisplaced() {
	for _, p := range c.processes {
		p.wasDrained = p.wasDrained || c.draining[p.worker]
		p.isDisplaced = p.isDisplaced || c.down[p.worker] || c.draining[p.worker]
	}
}

func (c *invariantChecker) recordCommand(id certificate.Hash, web *api.ServiceInfo, isDeploy bool) {
	c.webCommands[id], c.commanded, c.hasDeploy = true, web, c.hasDeploy || isDeploy
}

func (c *invariantChecker) recordStatusUpdate(p *process, statusUpdate *statepb.TaskStatusUpdate) {
	isUpdating := c.web.GetRolloutState() == api.RolloutState_ROLLOUT_STATE_UPDATING
	if statusUpdate.GetFailing() {
		p.ready, p.isFailing, p.changedAtMs = false, true, c.simulation.timeMs
		return
	}
	if !statusUpdate.GetExited() {
		p.ready, p.changedAtMs = true, c.simulation.timeMs
		// A task may stop as soon as its replacement is ready, whatever happens to that later in the block.
		for _, other := range c.processes {
			other.isReplaced = other.isReplaced || p.assigned && other.precedes(p)
		}
		if p.image == getImage(c.web) && c.web.GetRolloutState() == api.RolloutState_ROLLOUT_STATE_NONE {
			c.workingImages[p.image] = true
		}
		return
	}
	c.processes = slices.DeleteFunc(c.processes, func(other *process) bool { return other == p })
	for _, other := range c.processes {
		if p.assigned && other.precedes(p) && c.down[other.worker] {
			c.downPredecessors[other.id] = other
		}
	}
	if p.assigned && p.service == "job" && !p.isReplaced {
		c.completedJobSlots[p.slot] = true
	}
	c.hasUpdateFailure = c.hasUpdateFailure || isUpdating && p.assigned && p.image == getImage(c.web) &&
		!c.workingImages[p.image] && !p.isDisplaced && !p.isReplaced && !slices.ContainsFunc(c.processes, p.precedes)
}

// checkBlock checks the block that the simulation has just committed.
func (c *invariantChecker) checkBlock(effects Effects) {
	web, tasks := queryWeb(c.simulation.fleet), c.simulation.listTasks("")
	for _, change := range effects.TaskChanges {
		// This task was stopped while its worker was down, so it has not served even if the worker returned later in the block.
		if stopped := c.downPredecessors[change.TaskID]; stopped != nil && change.Cause.GetKind() == api.CauseKind_CAUSE_KIND_TASK_EXIT {
			stopped.assigned = false
		}
	}
	clear(c.downPredecessors)
	servingBefore, earlierCount := c.countWebSlots(c.isServing), len(c.processes)
	for _, change := range effects.TaskChanges {
		if change.Start {
			c.checkStart(tasks[slices.IndexFunc(tasks, func(info *api.TaskInfo) bool { return info.GetId() == change.TaskID })])
		} else if index := slices.IndexFunc(c.processes, func(p *process) bool { return p.id == change.TaskID }); index >= 0 {
			c.checkStop(c.processes[index], change.Cause)
		}
	}
	if serving := c.countWebSlots(c.isServing); serving < servingBefore {
		c.checkAvailability(web, tasks, serving, c.processes[:earlierCount])
	}
	c.checkRevisions(web, tasks)
	c.checkCounts(web)
	c.web, c.commanded, c.hasDeploy, c.hasUpdateFailure = web, web, false, false
}

func (c *invariantChecker) checkStart(info *api.TaskInfo) {
	started := &process{
		id: info.GetId(), service: info.GetService(), worker: info.GetWorker(), image: info.GetImage(), slot: info.GetSlot(),
		assigned: true, isDisplaced: c.draining[info.GetWorker()], changedAtMs: c.simulation.timeMs,
	}
	c.processes = append(c.processes, started)
	c.check(started.service != "job" || !c.completedJobSlots[started.slot], singleCompletion, "job task %v runs after its completion", started)
	c.check(!c.down[started.worker], exclusivePlacement, "task %v went to a down worker", started)
	limit := int(c.spec.GetPlacement().GetMaxReplicasPerWorker())
	if len(c.spec.GetTask().GetPorts()) > 0 {
		limit = 1
	}
	// A worker runs the tasks of one slot one after another, so they count once.
	count := c.countWebSlots(func(p *process) bool { return p.worker == started.worker })
	c.check(started.service != "web" || limit == 0 || count <= limit, exclusivePlacement, "%s has %d replicas, expected at most %d", started.worker, count, limit)
}

func (c *invariantChecker) checkStop(stopped *process, cause *api.Cause) {
	isCommanded := len(cause.GetCommandId()) > 0 && c.webCommands[certificate.Hash(cause.GetCommandId())]
	switch stopped.service {
	case "web":
		// A timeout is an event of the task's own worker, and needs a task that has not started, or an unready replacement, without
		// a status update for the deadline plus the default stop time.
		const stopMs = 12_000
		isWaitedFor := !stopped.ready && (!stopped.isFailing || slices.ContainsFunc(c.processes, func(p *process) bool { return p.precedes(stopped) }))
		isOverdue := cause.GetKind() == api.CauseKind_CAUSE_KIND_TIMEOUT && cause.GetWorker() == stopped.worker && isWaitedFor &&
			c.simulation.timeMs-stopped.changedAtMs > int64(c.spec.GetUpdate().GetProgressDeadlineMs())+stopMs
		c.check(stopped.isDisplaced || isCommanded || stopped.isReplaced || isOverdue, causedStops, "task %v was stopped because of %v", stopped, cause)
	case "agent":
		isEvicted := c.down[stopped.worker] && !c.draining[stopped.worker] && !stopped.wasDrained
		c.check(!isEvicted || c.simulation.fleet.store.IsBelowLevel5(), causedStops, "global task %v was stopped by an eviction", stopped)
		c.check(stopped.isDisplaced, causedStops, "global task %v was stopped because of %v", stopped, cause)
		hasOthers := slices.ContainsFunc(c.processes, func(p *process) bool { return p.worker == stopped.worker && p.service != "agent" })
		c.check(c.down[stopped.worker] || !hasOthers, globalTasksLast, "global task %v stopped before the other tasks of its worker", stopped)
	}
	stopped.assigned, stopped.changedAtMs = false, c.simulation.timeMs
}

// checkAvailability checks a block that left fewer slots serving. earlier holds the processes from before the block.
func (c *invariantChecker) checkAvailability(web *api.ServiceInfo, tasks []*api.TaskInfo, serving int, earlier []*process) {
	unready := int(min(web.GetDesiredTasks(), c.commanded.GetDesiredTasks())) - serving
	if unready <= 0 {
		return
	}
	c.check(!c.spec.GetUpdate().GetStartFirst() && web.GetRolloutState() != api.RolloutState_ROLLOUT_STATE_NONE &&
		web.GetRolloutState() != api.RolloutState_ROLLOUT_STATE_COMPLETED, availabilityBudget, "a needed ready task stopped outside a stop-first rollout")
	for _, p := range earlier {
		if p.isFailing && slices.ContainsFunc(c.processes, p.precedes) {
			// Its worker is stopping it, and the rollout has taken its slot. The budget below counts it as unready.
			continue
		}
		c.check(p.service != "web" || !p.assigned || p.ready || p.isDisplaced || p.image == getImage(web), unreadyFirst, "a ready task stopped before %v", p)
	}
	// Replicas that the restart policy has given up, or that fit on no worker, are not the orchestrator's doing.
	unready -= int(web.GetDesiredTasks()) - min(int(web.GetDesiredTasks()), countSchedulableSlots(tasks))
	limit := int(c.spec.GetUpdate().GetParallelism())
	c.check(unready <= limit, availabilityBudget, "%d replicas are unready, expected at most %d", unready, limit)
}

// countSchedulableSlots returns the number of slots of web that have a task on a worker that is up, or that wait for
// something other than a worker. An unready predecessor of a pending task does not count.
func countSchedulableSlots(tasks []*api.TaskInfo) int {
	slots, isPending := map[uint32]bool{}, map[uint32]bool{}
	for _, info := range tasks {
		isWaiting := info.GetState() == api.TaskState_TASK_STATE_PENDING &&
			(strings.Contains(info.GetMessage(), "restart is delayed") || strings.Contains(info.GetMessage(), "has not stopped"))
		if info.GetService() == "web" && (isWaiting || info.GetAssigned() && info.GetState() != api.TaskState_TASK_STATE_LOST) {
			// A slot lists its pending task before its predecessor.
			if !isPending[info.GetSlot()] || info.GetState() == api.TaskState_TASK_STATE_RUNNING {
				slots[info.GetSlot()] = true
			}
		} else if info.GetService() == "web" && info.GetState() == api.TaskState_TASK_STATE_PENDING {
			isPending[info.GetSlot()] = true
		}
	}
	return len(slots)
}

func (c *invariantChecker) checkRevisions(web *api.ServiceInfo, tasks []*api.TaskInfo) {
	image, state, updatedSlots := getImage(web), web.GetRolloutState(), map[uint32]bool{}
	for _, info := range tasks {
		if info.GetImage() == image && info.GetSlot() != 0 && (info.GetAssigned() || info.GetState() == api.TaskState_TASK_STATE_PENDING) {
			updatedSlots[info.GetSlot()] = true
		}
	}
	// The first image works, and a task of it that still serves shows that the service has a revision to keep.
	hasStableTask := c.workingImages["good-1"] && c.countWebSlots(func(p *process) bool { return c.isServing(p) && p.image == "good-1" }) > 0
	if state == c.web.GetRolloutState() && !c.hasDeploy && hasStableTask && len(c.workingImages) == 1 && image != "good-1" {
		limit := len(updatedSlots)
		if state == api.RolloutState_ROLLOUT_STATE_PAUSED {
			limit = c.updatedSlotCount
		}
		c.check(len(updatedSlots) <= limit, revisionSpread, "%d slots have the failed image, expected at most %d", len(updatedSlots), limit)
	}
	c.updatedSlotCount = len(updatedSlots)

	isProceeding := state == api.RolloutState_ROLLOUT_STATE_UPDATING || state == api.RolloutState_ROLLOUT_STATE_COMPLETED
	c.check(!c.hasUpdateFailure || c.hasDeploy || !isProceeding, failureDetection, "the update went on after a failure")
	if state == api.RolloutState_ROLLOUT_STATE_COMPLETED && c.web.GetRolloutState() == api.RolloutState_ROLLOUT_STATE_UPDATING {
		for _, p := range c.listWebProcesses() {
			isExempt := !p.assigned || p.isDisplaced || p.image != image
			c.check(!p.isFailing || isExempt, failureDetection, "the update completed before the exit of %v", p)
		}
	}
	switch state {
	case api.RolloutState_ROLLOUT_STATE_PAUSED:
		c.failedImages[image] = true
	case api.RolloutState_ROLLOUT_STATE_COMPLETED, api.RolloutState_ROLLOUT_STATE_ROLLED_BACK:
		c.workingImages[image] = true
	case api.RolloutState_ROLLOUT_STATE_ROLLING_BACK:
		c.check(!c.failedImages[image] || c.workingImages[image], rollbackTarget, "the service returns to the failed image %s", image)
	}
}

func (c *invariantChecker) checkCounts(web *api.ServiceInfo) {
	var expected api.ServiceInfo
	for _, p := range c.listWebProcesses() {
		expected.RunningTasks += uint32(store.CountIf(c.isServing(p)))
		expected.UpdatedTasks += uint32(store.CountIf(c.isServing(p) && p.image == getImage(web)))
		expected.StoppingTasks += uint32(store.CountIf(!p.assigned && !c.down[p.worker]))
		expected.StartingTasks += uint32(store.CountIf(p.assigned && !p.ready && !c.down[p.worker]))
		expected.LostTasks += uint32(store.CountIf(c.down[p.worker]))
	}
	actual := api.ServiceInfo{
		RunningTasks: web.GetRunningTasks(), UpdatedTasks: web.GetUpdatedTasks(), StoppingTasks: web.GetStoppingTasks(),
		StartingTasks: web.GetStartingTasks(), LostTasks: web.GetLostTasks(),
	}
	c.check(actual.EqualVT(&expected), trueCounts, "the counts are {%v}, expected {%v}", &actual, &expected)
	endpoints := newReader(c.simulation.fleet).Query(&api.Query{Kind: api.QueryKind_QUERY_KIND_ENDPOINTS, Service: "web"}, "").GetEndpoints()
	c.check(len(endpoints) == int(expected.RunningTasks), trueCounts, "%d endpoints, expected %d", len(endpoints), expected.RunningTasks)
}
