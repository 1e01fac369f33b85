package orchestrator

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
)

var (
	historyCount = flag.Uint64("histories", 300, "number of random histories that are checked against the invariants")
	firstSeed    = flag.Uint64("first-seed", 0, "seed of the first random history")
)

const (
	blocksPerHistory = 150
	// lateCrashMs is how long a task of an image "late-N" is ready.
	lateCrashMs = 1500
	// failingGraceMs is how long a task runs after a failed health check. It exceeds every monitor period.
	failingGraceMs = 3500
)

// history drives a fleet with random commands and simulated workers. The service web gets all commands, agent is
// global, and job runs to completion. The prefix of an image selects what its tasks do.
type history struct {
	*simulation
	random  *rand.Rand
	checker *invariantChecker
	web     *api.ServiceSpec
	// pausedUntilMs holds the time until which each worker reports nothing.
	pausedUntilMs map[string]int64
	imageCount    int
	// hasHealthFailures makes most failures of web begin with a failed health check, and end with a later exit.
	hasHealthFailures bool
	// trace is nil unless the history is recorded.
	trace *strings.Builder
}

func pickOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func (h *history) logf(format string, arguments ...any) {
	if h.trace != nil {
		fmt.Fprintf(h.trace, format+"; ", arguments...)
	}
}

// containerReporter makes the tasks of a history containers, whose stop-first updates hold tasks.
type containerReporter struct{ reporter }

// unhealthyReporter sets history.hasHealthFailures. Half of such histories have containers.
type unhealthyReporter struct{ reporter }

func newHistory(t reporter, seed uint64) *history {
	h := &history{simulation: newSimulation(t), random: rand.New(rand.NewPCG(seed, 0)), pausedUntilMs: map[string]int64{}}
	h.checked, h.secretVersions["key"] = false, 1
	if h.random.IntN(4) == 0 {
		h.budget = new(tinyBudget)
		h.budget.workers = blockBudget.workers
	}
	policy := &api.UpdatePolicy{
		Parallelism: new(pickOne[uint32](h.random, 1, 1, 2, 3)), DelayMs: pickOne[uint32](h.random, 0, 0, 700, 4000),
		StartFirst: h.random.IntN(3) == 0, MonitorMs: new(pickOne[uint32](h.random, 0, 1000, 3000)), ProgressDeadlineMs: pickOne[uint32](h.random, 6000, 60_000),
	}
	h.web = makeServiceSpec("web", "", 0)
	h.web.Update, h.web.Rollback = policy, policy.CloneVT()
	policy.FailureAction = pickOne(h.random, api.FailureAction_FAILURE_ACTION_PAUSE, api.FailureAction_FAILURE_ACTION_ROLLBACK)
	h.web.Task.HealthCheck, h.web.Task.CpuMillis = &api.HealthCheck{TcpPort: 80}, pickOne[uint32](h.random, 100, 100, 10_000)
	h.web.Task.Ports = pickOne(h.random, nil, nil, nil, nil, []*api.Port{{Target: 80, Published: 80}})
	h.web.Placement = &api.Placement{MaxReplicasPerWorker: pickOne[uint32](h.random, 0, 0, 0, 1, 2)}
	h.web.Restart = &api.RestartPolicy{DelayMs: new(pickOne[uint32](h.random, 0, 1500)), MaxAttempts: pickOne[uint32](h.random, 0, 0, 2)}
	h.checker = newInvariantChecker(h.simulation, h.web)
	_, h.web.Task.UnresolvedImage = t.(containerReporter)
	if _, h.hasHealthFailures = t.(unhealthyReporter); h.hasHealthFailures {
		h.web.Task.UnresolvedImage = seed%2 == 0
	}
	h.addWorkers(0, 3+h.random.IntN(5), func(_ int, worker *api.WorkerSpec) {
		if h.web.Task.UnresolvedImage {
			worker.Runtime = api.Runtime_RUNTIME_CONTAINER
		}
	})
	return h
}

func (h *history) run() {
	h.runHistoryBlock(func(o *Orchestrator) {
		job := makeServiceSpec("job", "job", 2)
		job.Task.Secrets = []*api.SecretReference{{Name: "key"}}
		job.Restart = &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE}
		job.Task.UnresolvedImage = h.web.Task.UnresolvedImage
		h.submitDeploy(o, job)
		h.submitDeploy(o, &api.ServiceSpec{Name: "agent", Global: true, Task: &api.TaskSpec{Image: "good", UnresolvedImage: job.Task.UnresolvedImage}})
		h.deployWeb(o, "good", new(2+h.random.Uint32N(6)))
	})
	for range blocksPerHistory {
		h.runHistoryBlock(func(o *Orchestrator) {
			for h.random.IntN(12) == 0 {
				h.changeWorker(o)
			}
			for h.random.IntN(5) == 0 {
				h.submitCommand(o)
			}
		})
	}
	h.checkConvergence()
}

// checkConvergence repairs everything but at most one worker, and expects an update to a working image to complete.
func (h *history) checkConvergence() {
	h.runHistoryBlock(func(o *Orchestrator) {
		clear(h.pausedUntilMs)
		for index, worker := range newReader(h.fleet).ListWorkers() {
			h.setDown(o, index, index == 0 && h.random.IntN(2) == 0)
			h.submitAvailability(o, worker.GetName(), active)
			h.checker.recordDrain(worker.GetName(), false)
		}
	})
	h.runHistoryBlock(func(o *Orchestrator) {
		// Start-first needs spare capacity, which the history may lack.
		h.web.Update.StartFirst, h.web.Update.ProgressDeadlineMs = false, 60_000
		h.deployWeb(o, "good", nil)
	})
	for range 300 {
		h.runHistoryBlock(func(*Orchestrator) {})
		if info := h.checker.web; info.GetRolloutState() == api.RolloutState_ROLLOUT_STATE_COMPLETED && info.GetStoppingTasks() == 0 &&
			info.GetRunningTasks() == info.GetUpdatedTasks() && info.GetUpdatedTasks()+info.GetPendingTasks() == info.GetDesiredTasks() {
			return
		}
	}
	h.checker.check(false, convergence, "a working image was not rolled out: %s", h.checker.web.GetRolloutMessage())
}

// runHistoryBlock runs a block with the status updates that are due, followed by apply, and checks it.
func (h *history) runHistoryBlock(apply func(*Orchestrator)) {
	h.timeMs += pickOne[int64](h.random, 0, 100, 400, 1000)
	h.logf("\n%d", h.height+1)
	effects := h.runBlock(func(o *Orchestrator) {
		for _, process := range slices.Clone(h.checker.processes) {
			if statusUpdate := h.getDueStatusUpdate(process); statusUpdate != nil && h.random.IntN(4) > 0 {
				h.reportStatusUpdate(o, process, statusUpdate)
			}
		}
		apply(o)
	})
	h.checker.checkBlock(effects)
	if h.trace != nil {
		h.logf("=> %s of %d replicas, %d pending: %v", h.checker.web.GetRolloutState(), h.checker.web.GetDesiredTasks(), h.checker.web.GetPendingTasks(), h.checker.listWebProcesses())
		if len(h.checker.violations) > 0 {
			h.trace = nil
		}
	}
}

func (h *history) reportStatusUpdate(o *Orchestrator, process *process, statusUpdate *statepb.TaskStatusUpdate) {
	mayFailHealthCheck := h.hasHealthFailures && !process.isFailing && !h.fleet.store.FindTask(process.id).Held
	if mayFailHealthCheck && statusUpdate.GetExitCode() != 0 && h.random.IntN(4) > 0 {
		statusUpdate = &statepb.TaskStatusUpdate{TaskId: process.id, Started: true, Healthy: process.ready, Failing: true}
	}
	if process.service == "web" {
		h.logf("%v exited: %t, failing: %t", process, statusUpdate.GetExited(), statusUpdate.GetFailing())
	}
	o.ApplyStatusUpdate(statusUpdate)
	if !statusUpdate.GetPrepared() {
		h.checker.recordStatusUpdate(process, statusUpdate)
	}
}

func (h *history) getDueStatusUpdate(p *process) *statepb.TaskStatusUpdate {
	behavior, _, _ := strings.Cut(p.image, "-")
	switch ageMs := h.timeMs - p.changedAtMs; {
	case h.checker.down[p.worker] || h.timeMs < h.pausedUntilMs[p.worker] || behavior == "slow" && ageMs < 2500:
	case p.isFailing && ageMs < failingGraceMs:
	case p.isFailing:
		return &statepb.TaskStatusUpdate{TaskId: p.id, Exited: true, ExitCode: 1}
	case !p.assigned || behavior == "job" && p.ready && ageMs >= 5000:
		return &statepb.TaskStatusUpdate{TaskId: p.id, Exited: true}
	case h.fleet.store.FindTask(p.id).Held:
		return &statepb.TaskStatusUpdate{TaskId: p.id, Prepared: true}
	case !p.ready && slices.ContainsFunc(h.checker.processes, func(other *process) bool {
		return other.precedes(p) && other.worker == p.worker && !other.assigned
	}):
		// A worker starts a task only after the previous one of its slot has exited.
	case behavior == "crash" || behavior == "late" && p.ready && ageMs >= lateCrashMs:
		return &statepb.TaskStatusUpdate{TaskId: p.id, Exited: true, ExitCode: 1}
	case !p.ready && behavior != "hang":
		return &statepb.TaskStatusUpdate{TaskId: p.id, Started: true, Healthy: true}
	}
	return nil
}

func (h *history) setDown(o *Orchestrator, index uint32, down bool) {
	h.logf("worker-%d down: %t", index, down)
	if h.checker.recordDown(newReader(o).GetWorkerSpec(index).GetName(), down); down {
		o.SetWorkerDown(index)
	} else {
		o.SetWorkerUp(index)
	}
}

func (h *history) changeWorker(o *Orchestrator) {
	index := h.random.Uint32N(uint32(newReader(o).CountWorkers()))
	switch h.random.IntN(4) {
	case 0:
		h.setDown(o, index, true)
	case 1:
		for other := range newReader(h.fleet).ListWorkers() {
			if o.store.IsWorkerDown(other) && h.random.IntN(4) > 0 {
				h.setDown(o, other, false)
			}
		}
	case 2:
		h.pausedUntilMs[newReader(o).GetWorkerSpec(index).GetName()] = h.timeMs + 4000
	default:
		if processes := h.checker.listWebProcesses(); len(processes) > 0 {
			crashed := pickOne(h.random, processes...)
			h.reportStatusUpdate(o, crashed, &statepb.TaskStatusUpdate{TaskId: crashed.id, Exited: true, ExitCode: 1})
		}
	}
}

// deployWeb deploys a new image with behavior or, if that is empty, the current image with a new label.
func (h *history) deployWeb(o *Orchestrator, behavior string, replicas *uint32) {
	h.imageCount++
	if behavior != "" {
		h.web.Task.Image = fmt.Sprintf("%s-%d", behavior, h.imageCount)
	} else {
		h.web.Task.Image = queryWeb(o).GetSpec().GetTask().GetImage()
		h.web.Labels = []*api.Label{{Key: "note", Value: fmt.Sprint(h.imageCount)}}
	}
	h.web.Replicas = replicas
	h.checker.recordCommand(h.submitDeploy(o, h.web), queryWeb(o), true)
	h.logf("deploy %s with %d replicas", h.web.Task.Image, queryWeb(o).GetDesiredTasks())
}

func (h *history) submitCommand(o *Orchestrator) {
	command := pickOne(h.random, "update", "update", "retry", "scale", "scale", "rollback", "drain", "activate", "rebalance", "secret")
	worker, replicas := fmt.Sprintf("worker-%d", h.random.IntN(newReader(o).CountWorkers())), h.random.Uint32N(10)
	h.logf("%s (%s, %d)", command, worker, replicas)
	var id certificate.Hash
	switch command {
	case "update":
		h.deployWeb(o, pickOne(h.random, "good", "good", "slow", "hang", "late", "crash"), pickOne(h.random, nil, nil, &replicas))
	case "retry":
		h.deployWeb(o, "", nil)
	case "scale":
		id = h.submitScale(o, "web", replicas)
		h.checker.recordCommand(id, queryWeb(o), false)
	case "rollback":
		id = h.nextCommandID()
		if _, err := o.RollbackService(id, &api.RollbackService{Name: "web"}, h.resolveSecret); err == nil {
			h.checker.recordCommand(id, queryWeb(o), true)
		}
	case "drain":
		h.submitAvailability(o, worker, drain)
		h.checker.recordDrain(worker, true)
	case "activate":
		for _, other := range newReader(h.fleet).ListWorkers() {
			h.submitAvailability(o, other.GetName(), pickOne(h.random, active, active, active, active, active, pause))
			h.checker.recordDrain(other.GetName(), false)
		}
	case "rebalance":
		id = h.nextCommandID()
		h.requireNoError(o.RebalanceService(id, &api.RebalanceService{Name: "web"}))
		h.checker.recordCommand(id, queryWeb(o), false)
	case "secret":
		h.secretVersions["key"]++
		version, digest, _ := h.resolveSecret("key")
		o.RollSecret(h.nextCommandID(), "key", version, digest)
	}
}

func TestRandomHistoriesKeepTheOperatorInvariants(t *testing.T) {
	checkRandomHistories(t, func(t *testing.T) reporter { return t })
}

func TestRandomHistoriesOfContainersKeepTheOperatorInvariants(t *testing.T) {
	checkRandomHistories(t, func(t *testing.T) reporter { return containerReporter{t} })
}

func TestRandomHistoriesWithFailedHealthChecksKeepTheOperatorInvariants(t *testing.T) {
	checkRandomHistories(t, func(t *testing.T) reporter { return unhealthyReporter{t} })
}

func checkRandomHistories(t *testing.T, newReporter func(*testing.T) reporter) {
	shardCount := uint64(runtime.GOMAXPROCS(0))
	for shard := range shardCount {
		t.Run(fmt.Sprint(shard), func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed + shard; seed < *firstSeed+*historyCount; seed += shardCount {
				h := newHistory(newReporter(t), seed)
				if h.run(); len(h.checker.violations) > 0 {
					recorded, trace := newHistory(newReporter(t), seed), new(strings.Builder)
					recorded.trace = trace
					recorded.run()
					t.Fatalf("%s\nspec: %v\nseed %d violates %v", trace, newHistory(newReporter(t), seed).web, seed, h.checker.violations)
				}
			}
		})
	}
}

// Feature level 1 shows that each check can fail.
func TestFeatureLevel1ViolatesEachInvariantThatLevel2Added(t *testing.T) {
	violationCounts := map[invariant]int{}
	for seed := range *historyCount {
		h := newHistory(level1Reporter{t}, seed)
		h.run()
		for violated := range h.checker.violations {
			violationCounts[violated]++
		}
	}
	t.Logf("violations in %d histories: %v", *historyCount, violationCounts)
	for _, expected := range []invariant{availabilityBudget, unreadyFirst, revisionSpread, failureDetection, rollbackTarget,
		exclusivePlacement, singleCompletion, globalTasksLast, trueCounts, convergence} {
		if violationCounts[expected] == 0 {
			t.Errorf("no history violates %q", expected)
		}
	}
}

// In this history a move leaves a slot vacant beside its old task, on the only worker with room, and a later update
// used to complete without replacing that task.
func TestUpdateReplacesThePredecessorOfAVacantSlot(t *testing.T) {
	h := newHistory(unhealthyReporter{t}, 8401)
	h.run()
	h.require(len(h.checker.violations) == 0, "the history violates %v", h.checker.violations)
}

// In block 153 of this history, the last attempt of a replacement exits, which stops its predecessor on an evicted
// worker, and then that worker returns. At feature level 4 the history differs from block 127 on.
func TestTaskThatStopsBeforeItsWorkerReturnsWasNotServing(t *testing.T) {
	h := newHistory(level3Reporter{t}, 78007106)
	h.run()
	h.require(len(h.checker.violations) == 0, "the history violates %v", h.checker.violations)
}
