package orchestrator

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

var (
	localMount    = &api.Mount{Source: "data", Target: "/data"}
	readOnlyMount = &api.Mount{Source: "data", Target: "/data", ReadOnly: true}
	bindMount     = &api.Mount{Type: api.MountType_MOUNT_TYPE_BIND, Source: "/srv/data", Target: "/data"}
	sharedMount   = &api.Mount{Source: "archive", Target: "/archive", VolumeDriver: "nfs"}
	mountChoices  = [][]*api.Mount{{localMount}, {sharedMount}, {sharedMount}, {bindMount}, {readOnlyMount},
		{localMount, sharedMount}, nil}
)

// dataHistory drives the service db, which has volumes or else a stated order, with random commands and faults. Unlike
// those of a history, its workers act on old assignments, and their containers run on while they are cut off.
type dataHistory struct {
	*simulation
	random  *rand.Rand
	checker *dataChecker
	db      *api.ServiceSpec
	// isCutOff holds the workers that neither receive assignments nor report.
	isCutOff                map[string]bool
	workerCount, imageCount int
	// changesMounts is set if updates give db other mounts.
	changesMounts bool
	// trace is nil unless the history is recorded.
	trace *strings.Builder
}

func newDataHistory(t reporter, seed uint64) *dataHistory {
	h := &dataHistory{simulation: newSimulation(t), random: rand.New(rand.NewPCG(seed, 1)), isCutOff: map[string]bool{}}
	if h.checked = seed%16 == 0; h.random.IntN(4) == 0 {
		h.budget = &tinyBudget
	}
	mounts := pickOne(h.random, mountChoices...)
	policy := &api.UpdatePolicy{
		Parallelism: new(pickOne[uint32](h.random, 1, 1, 2)), StartFirst: mounts != nil && h.random.IntN(2) == 0,
		StopFirst: mounts == nil,
		MonitorMs: new(uint32(1000)), ProgressDeadlineMs: pickOne[uint32](h.random, 6000, 600_000),
	}
	if mounts == nil {
		// The stated order gives way to a timeout.
		policy.ProgressDeadlineMs = 600_000
	}
	h.db = makeServiceSpec("db", "", 0)
	h.db.Update, h.db.Rollback = policy, policy.CloneVT()
	policy.FailureAction = pickOne(h.random, api.FailureAction_FAILURE_ACTION_PAUSE,
		api.FailureAction_FAILURE_ACTION_ROLLBACK)
	h.db.Task.UnresolvedImage, h.db.Task.Container = true, &api.ContainerSpec{Mounts: mounts}
	h.db.Task.CpuMillis = pickOne[uint32](h.random, 100, 100, 10_000)
	h.db.Placement = &api.Placement{MaxReplicasPerWorker: pickOne[uint32](h.random, 0, 0, 0, 2)}
	h.db.Restart = &api.RestartPolicy{DelayMs: new(pickOne[uint32](h.random, 0, 1500))}
	h.checker = &dataChecker{
		simulation: h.simulation, statesOrder: mounts == nil, dataWorkers: map[slotVolume]string{},
		movedBeforeID: map[uint32]uint64{},
		isExempt:      map[uint64]bool{}, removedWorkers: map[string]bool{}, violations: map[invariant]string{},
	}
	h.changesMounts = mounts != nil && h.random.IntN(3) == 0
	return h
}

func (h *dataHistory) logf(format string, arguments ...any) {
	if h.trace != nil && len(h.checker.violations) == 0 {
		fmt.Fprintf(h.trace, format+"; ", arguments...)
	}
}

func (h *dataHistory) run() {
	h.runDataBlock(func(o *Orchestrator) {
		for range 3 + h.random.IntN(3) {
			h.addWorker(o)
		}
		h.deployImage(o, "good", new(1+h.random.Uint32N(3)))
	})
	for range blocksPerHistory {
		h.runDataBlock(func(o *Orchestrator) {
			for h.random.IntN(6) == 0 {
				h.changeWorker(o)
			}
			for h.random.IntN(8) == 0 {
				h.submitCommand(o)
			}
		})
	}
	h.checkConvergence()
}

// checkConvergence repairs all workers, and expects every replica to run whose data still exists.
func (h *dataHistory) checkConvergence() {
	h.runDataBlock(func(o *Orchestrator) {
		clear(h.isCutOff)
		for index, worker := range newReader(h.fleet).ListWorkers() {
			o.SetWorkerUp(index)
			o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: worker.GetKey()})
			h.submitAvailability(o, worker.GetName(), active)
		}
	})
	h.runDataBlock(func(o *Orchestrator) {
		h.db.Placement, h.db.Task.CpuMillis, h.db.Update.ProgressDeadlineMs = nil, 100, 600_000
		h.db.Update.Parallelism = new(uint32(0))
		h.deployImage(o, "good", nil)
	})
	for range 300 {
		h.runDataBlock(func(o *Orchestrator) {
			for _, info := range h.listTasks("db") {
				if strings.Contains(info.GetMessage(), "has been removed") {
					h.moveTask(o, info.GetSlot(), "")
				}
			}
		})
		if info := h.getService("db"); info.GetUpdatedTasks() == info.GetDesiredTasks() &&
			info.GetRunningTasks() == info.GetDesiredTasks() {
			return
		}
	}
	h.checker.check(false, convergence, "the service has not recovered: %v", h.listTasks("db"))
}

// runDataBlock lets the workers act, runs a block with their status updates followed by apply, and checks it.
func (h *dataHistory) runDataBlock(apply func(*Orchestrator)) {
	h.timeMs += pickOne[int64](h.random, 0, 400, 1000, 1000)
	h.logf("\n%d", h.height+1)
	for _, w := range h.fleet.store.Workers.Ascend(0) {
		for t := range w.Tasks.All() {
			h.checker.isExempt[t.ID] = h.checker.isExempt[t.ID] || !w.CanAct()
		}
	}
	var statusUpdates []*statepb.TaskStatusUpdate
	for index, worker := range newReader(h.fleet).ListWorkers() {
		name, w := worker.GetName(), h.fleet.store.Workers.Get(index)
		isReachable := !h.isCutOff[name] && w.IsOperable() && h.random.IntN(4) > 0
		if isReachable {
			assignment, _, _ := newReader(h.fleet).GetAssignment(index)
			h.checker.receiveAssignment(name, assignment)
		}
		for _, c := range h.checker.containers {
			if c.worker == name {
				h.advanceContainer(c)
			}
		}
		if isReachable {
			statusUpdates = append(statusUpdates, h.collectStatusUpdates(index)...)
		}
	}
	h.runBlock(func(o *Orchestrator) {
		for _, statusUpdate := range statusUpdates {
			o.ApplyStatusUpdate(statusUpdate)
		}
		apply(o)
	})
	h.checker.containers = slices.DeleteFunc(h.checker.containers, func(c *container) bool {
		return c.isOmitted && !c.isRunning() && h.fleet.store.FindTask(c.id) == nil
	})
	h.checker.checkWaits()
	if h.trace != nil {
		h.logf("=> %s %v", h.getService("db").GetRolloutState(), h.checker.containers)
	}
}

func (h *dataHistory) advanceContainer(c *container) {
	switch {
	case h.random.IntN(3) == 0:
	case strings.HasPrefix(c.image, "missing") && !c.hasExited:
		c.hasExited, c.exitCode = true, -1
	case h.checker.mayStart(c):
		h.checker.startContainer(c)
	case c.isRunning() && (c.isOmitted || strings.HasPrefix(c.image, "crash")):
		c.hasExited, c.exitCode = true, 1
	}
}

// collectStatusUpdates returns the status of each task of a worker that has just received its assignment.
func (h *dataHistory) collectStatusUpdates(index uint32) (statusUpdates []*statepb.TaskStatusUpdate) {
	for t := range h.fleet.store.Workers.Get(index).Tasks.All() {
		statusUpdate := &statepb.TaskStatusUpdate{TaskId: t.ID, Exited: true}
		if position := slices.IndexFunc(h.checker.containers,
			func(c *container) bool { return c.id == t.ID }); position >= 0 {
			c := h.checker.containers[position]
			statusUpdate.Started, statusUpdate.Healthy = c.hasRun, c.hasRun && !strings.HasPrefix(c.image, "hang")
			statusUpdate.Exited, statusUpdate.ExitCode = c.hasExited || (c.isOmitted && !c.hasRun), c.exitCode
			// An unhealthy container goes on writing until it exits.
			statusUpdate.Failing = c.hasRun && store.GetTaskSequence(c.id)%2 == 0 && strings.HasPrefix(c.image, "crash")
			statusUpdate.Prepared = c.isHeld && !strings.HasPrefix(c.image, "missing")
		}
		statusUpdates = append(statusUpdates, statusUpdate)
	}
	return statusUpdates
}

func (h *dataHistory) addWorker(o *Orchestrator) {
	worker := makeWorkerSpec(h.workerCount)
	worker.Runtime, worker.Labels = api.Runtime_RUNTIME_CONTAINER, []*api.Label{{Key: "disk", Value: "ssd"}}
	h.workerCount++
	_, err := o.AddWorker(h.nextCommandID(), worker)
	h.requireNoError(err)
}

func (h *dataHistory) changeWorker(o *Orchestrator) {
	w := o.store.Workers.Get(h.random.Uint32N(uint32(o.store.Workers.Len())))
	name := w.Spec.GetName()
	change := pickOne(h.random, "cut off", "down", "down", "repair", "repair", "repair", "drain", "drain", "pause",
		"label", "engine", "crash", "replace")
	h.logf("%s %s", change, name)
	switch change {
	case "cut off":
		h.isCutOff[name] = true
	case "down":
		h.isCutOff[name] = true
		o.SetWorkerDown(w.Index)
	case "repair":
		for index, worker := range newReader(h.fleet).ListWorkers() {
			if other := o.store.Workers.Get(index).Spec; other == worker && h.random.IntN(3) > 0 {
				delete(h.isCutOff, worker.GetName())
				o.SetWorkerUp(index)
				o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: worker.GetKey()})
				h.submitAvailability(o, worker.GetName(), active)
			}
		}
	case "drain":
		h.submitAvailability(o, name, drain)
	case "pause":
		h.submitAvailability(o, name, pause)
	case "label":
		labels := []*api.Label{{Key: "disk", Value: pickOne(h.random, "ssd", "hdd")}}
		h.requireNoError(o.UpdateWorker(h.nextCommandID(), &api.UpdateWorker{Name: name, AddLabels: labels}))
	case "engine":
		o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: w.Spec.GetKey(), LacksEngine: true})
	case "crash":
		for _, c := range h.checker.containers {
			if c.worker == name && c.isRunning() {
				c.hasExited, c.exitCode = true, 1
			}
		}
	case "replace":
		// The operator's statement that the worker is gone is true. The new worker gets the same index.
		if w.Down {
			_, err := o.RemoveWorker(h.nextCommandID(), &api.RemoveWorker{Name: name})
			h.requireNoError(err)
			h.checker.containers = slices.DeleteFunc(h.checker.containers,
				func(c *container) bool { return c.worker == name })
			h.checker.removedWorkers[name] = true
			h.addWorker(o)
		}
	}
}

func (h *dataHistory) deployImage(o *Orchestrator, behavior string, replicas *uint32) {
	h.imageCount++
	h.db.Task.Image, h.db.Replicas = fmt.Sprintf("%s-%d", behavior, h.imageCount), replicas
	h.submitDeploy(o, h.db)
}

func (h *dataHistory) submitCommand(o *Orchestrator) {
	command := pickOne(h.random, "update", "update", "constraint", "scale", "scale", "rollback", "rebalance",
		"recreate", "move")
	replicas := h.random.Uint32N(5)
	if h.checker.statesOrder && (command == "scale" || command == "recreate") {
		// The stated order is for updates and moves. A slot that is removed and added again is a new replica.
		command = "rebalance"
	}
	h.logf("%s %d", command, replicas)
	switch command {
	case "update":
		if h.changesMounts {
			h.db.Task.Container.Mounts = pickOne(h.random, mountChoices[:len(mountChoices)-1]...)
		}
		h.deployImage(o, pickOne(h.random, "good", "good", "good", "hang", "crash", "missing"), nil)
	case "constraint":
		h.db.Replicas, h.db.Placement.Constraints = nil,
			pickOne(h.random, nil, []string{"node.labels.disk==ssd"}, []string{"node.region!=north"})
		h.submitDeploy(o, h.db)
	case "scale":
		h.submitScale(o, "db", replicas)
	case "rollback":
		_, _ = o.RollbackService(h.nextCommandID(), &api.RollbackService{Name: "db"}, h.resolveSecret)
	case "rebalance":
		h.requireNoError(o.RebalanceService(h.nextCommandID(), &api.RebalanceService{Name: "db"}))
	case "recreate":
		h.requireNoError(o.RemoveService(h.nextCommandID(), &api.RemoveService{Name: "db"}))
		h.deployImage(o, "good", &replicas)
		h.checker.wasRecreated = true
	case "move":
		if !o.store.IsBelowLevel3() {
			h.moveTask(o, 1+replicas%2, pickOne(h.random, "", fmt.Sprint("worker-", h.random.IntN(h.workerCount))))
		}
	}
}

func (h *dataHistory) moveTask(o *Orchestrator, slot uint32, worker string) {
	if o.MoveTask(h.nextCommandID(), &api.MoveTask{Service: "db", Slot: slot, Worker: worker}) != nil {
		return
	}
	h.logf("moved %d", slot)
	maps.DeleteFunc(h.checker.dataWorkers, func(volume slotVolume, _ string) bool { return volume.slot == slot })
	if worker != "" && !h.changesMounts {
		h.checker.dataWorkers[slotVolume{slot, h.db.Task.Container.Mounts[0].GetSource()}] = worker
	}
	h.checker.movedBeforeID[slot] = o.store.MakeTaskID(o.store.TaskSequence+1, 0)
}

func TestRandomHistoriesKeepTheDataInvariants(t *testing.T) {
	t.Run("level 3", func(t *testing.T) { checkDataHistories(t, func(t *testing.T) reporter { return level3Reporter{t} }) })
	t.Run("level 4", func(t *testing.T) { checkDataHistories(t, func(t *testing.T) reporter { return level4Reporter{t} }) })
}

func checkDataHistories(t *testing.T, newReporter func(*testing.T) reporter) {
	shardCount := uint64(runtime.GOMAXPROCS(0))
	for shard := range shardCount {
		t.Run(fmt.Sprint(shard), func(t *testing.T) {
			t.Parallel()
			var currentSeed uint64
			defer func() { t.Logf("last seed: %d", currentSeed) }()
			for seed := *firstSeed + shard; seed < *firstSeed+*historyCount; seed += shardCount {
				currentSeed = seed
				h := newDataHistory(newReporter(t), seed)
				if h.run(); len(h.checker.violations) > 0 {
					recorded := newDataHistory(newReporter(t), seed)
					recorded.trace = new(strings.Builder)
					recorded.run()
					t.Fatalf("%s\nspec: %v\nseed %d violates %v", recorded.trace, newDataHistory(newReporter(t), seed).db, seed,
						h.checker.violations)
				}
			}
		})
	}
}

// Feature level 2 shows that these checks can fail. It cannot state an order, for which there is a planted bug.
func TestFeatureLevel2ViolatesEachDataInvariant(t *testing.T) {
	violationCounts := map[invariant]int{}
	for seed := range *historyCount {
		h := newDataHistory(level2Reporter{t}, seed)
		h.run()
		for violated := range h.checker.violations {
			violationCounts[violated]++
		}
	}
	t.Logf("violations in %d histories: %v", *historyCount, violationCounts)
	for _, expected := range []invariant{singleWriter, volumeAffinity, visibleWait} {
		if violationCounts[expected] == 0 {
			t.Errorf("no history violates %q", expected)
		}
	}
}
