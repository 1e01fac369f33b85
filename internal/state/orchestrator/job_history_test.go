package orchestrator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// jobProcess is the task of a job as its simulated worker knows it. The worker runs it whether or not it can report.
type jobProcess struct {
	id uint64
	// run names the work of the task: its slot or worker, and its image.
	run, worker         string
	remainingMs         int64
	assignedAtMs        int64
	isAssigned, wasLost bool
	status              statepb.TaskStatusUpdate
}

// jobHistory drives the job web with random commands and failures, and checks from outside the fleet how often its work runs.
type jobHistory struct {
	*simulation
	random    *rand.Rand
	seed      uint64
	job       *api.ServiceSpec
	processes []*jobProcess
	// startCounts counts the processes of each run. completedRuns holds the runs whose completion the cluster has heard in time.
	startCounts   map[string]int
	completedRuns map[string]bool
	// removedWorkers holds the names of removed workers, which are not reused.
	removedWorkers map[string]bool
	workerCount    int
	trace          strings.Builder
}

func newJobHistory(t reporter, seed uint64) *jobHistory {
	h := &jobHistory{
		simulation: newSimulation(t), random: rand.New(rand.NewPCG(seed, 1)), seed: seed, workerCount: 4,
		startCounts: map[string]int{}, completedRuns: map[string]bool{}, removedWorkers: map[string]bool{},
	}
	h.secretVersions["key"] = 1
	h.addWorkers(0, h.workerCount, nil)
	h.job = makeServiceSpec("web", "v0", 1+h.random.Uint32N(5))
	h.job.Job, h.job.JobDrainTimeoutMs = true, pickOne[uint32](h.random, 5000, 40_000)
	h.job.Restart = &api.RestartPolicy{Condition: pickOne(h.random, never, onFailure), DelayMs: new(uint32(1000))}
	h.job.Update = &api.UpdatePolicy{ProgressDeadlineMs: 20_000, StartFirst: h.random.IntN(4) == 0}
	h.job.Task.Secrets, h.job.Task.CpuMillis = []*api.SecretReference{{Name: "key"}}, pickOne[uint32](h.random, 100, 15_000)
	h.job.Placement = &api.Placement{Constraints: []string{"node.labels.disk!=none"}}
	if h.random.IntN(3) == 0 {
		h.job.Global, h.job.Replicas = true, nil
	}
	return h
}

func (h *jobHistory) logf(format string, arguments ...any) {
	fmt.Fprintf(&h.trace, "%d: %s\n", h.height, fmt.Sprintf(format, arguments...))
}

// check fails the test with the trace of the history.
func (h *jobHistory) check(holds bool, format string, arguments ...any) {
	if !holds {
		h.t.Fatalf("%sspec: %v\nseed %d: %s", &h.trace, h.job, h.seed, fmt.Sprintf(format, arguments...))
	}
}

func (h *jobHistory) run() {
	h.runJobBlock(func(o *Orchestrator) { h.submitDeploy(o, h.job) })
	for range 200 {
		h.runJobBlock(func(o *Orchestrator) {
			if h.random.IntN(6) == 0 {
				h.submitCommand(o)
			}
		})
	}
	h.runJobBlock(func(o *Orchestrator) {
		for index, worker := range newReader(h.fleet).ListWorkers() {
			o.SetWorkerUp(index)
			h.requireNoError(o.UpdateWorker(h.nextCommandID(), &api.UpdateWorker{
				Name: worker.GetName(), Availability: new(active), AddLabels: []*api.Label{{Key: "disk", Value: "ssd"}},
			}))
		}
	})
	for blockCount := 0; ; blockCount++ {
		h.runJobBlock(func(*Orchestrator) {})
		if job := h.fleet.store.LookUpService("web"); job.PhaseCounts[store.PhaseFinished] == job.GetDesiredCount() {
			return
		}
		h.check(blockCount < 1000, "the job has not ended: %v", h.listTasks("web"))
	}
}

func (h *jobHistory) submitCommand(o *Orchestrator) {
	name := fmt.Sprint("worker-", h.random.IntN(h.workerCount))
	index, exists := newReader(o).FindWorkerByName(name)
	if !exists {
		return
	}
	command := pickOne(h.random, "drain", "activate", "down", "up", "up", "label", "secret", "constraint", "rebalance", "rare")
	h.logf("%s %s", command, name)
	switch command {
	case "drain":
		h.submitAvailability(o, name, drain)
	case "activate":
		h.submitAvailability(o, name, active)
	case "down":
		o.SetWorkerDown(index)
	case "up":
		o.SetWorkerUp(index)
	case "label":
		labels := []*api.Label{{Key: "disk", Value: pickOne(h.random, "none", "ssd")}}
		h.requireNoError(o.UpdateWorker(h.nextCommandID(), &api.UpdateWorker{Name: name, AddLabels: labels}))
	case "secret":
		h.secretVersions["key"]++
		version, digest, _ := h.resolveSecret("key")
		o.RollSecret(h.nextCommandID(), "key", version, digest)
	case "constraint":
		h.job.Placement.Constraints = []string{"node.labels.disk!=none", "node.hostname!=" + name}
		h.submitDeploy(o, h.job)
	case "rebalance":
		_ = o.RebalanceService(h.nextCommandID(), &api.RebalanceService{Name: "web"})
	default:
		h.submitRareCommand(o, name)
	}
}

func (h *jobHistory) submitRareCommand(o *Orchestrator, worker string) {
	if h.random.IntN(2) == 0 {
		h.job.Task.Image = fmt.Sprint("v", h.height)
		h.submitDeploy(o, h.job)
		return
	}
	_, err := o.RemoveWorker(h.nextCommandID(), &api.RemoveWorker{Name: worker, Force: true})
	h.requireNoError(err)
	_, err = o.AddWorker(h.nextCommandID(), makeWorkerSpec(h.workerCount))
	h.requireNoError(err)
	h.removedWorkers[worker], h.workerCount = true, h.workerCount+1
}

func (h *jobHistory) runJobBlock(apply func(*Orchestrator)) {
	h.timeMs += maxClockStepMs
	effects := h.runBlock(func(o *Orchestrator) {
		h.processes = slices.DeleteFunc(h.processes, func(p *jobProcess) bool { return h.removedWorkers[p.worker] || h.advanceProcess(o, p) })
		apply(o)
	})
	for _, change := range effects.TaskChanges {
		image := change.task.Template.Spec.GetImage()
		h.logf("task %d of slot %d with %s on %s starts: %t", change.TaskID, change.task.Slot, image, change.Worker, change.Start)
		if change.Start {
			p := &jobProcess{
				id: change.TaskID, worker: change.Worker, run: fmt.Sprint(change.task.Slot, image), isAssigned: true,
				remainingMs: pickOne[int64](h.random, 3000, 30_000, 150_000), assignedAtMs: h.timeMs,
			}
			if h.job.Global {
				p.run = change.Worker + image
			}
			h.check(!h.completedRuns[p.run], "run %s starts after its completion", p.run)
			h.processes = append(h.processes, p)
		} else if index := slices.IndexFunc(h.processes, func(p *jobProcess) bool { return p.id == change.TaskID }); index >= 0 {
			h.checkStop(h.processes[index], change, image)
		}
	}
}

// checkStop checks that only a new image, a failed worker or the drain timeout stops a task.
func (h *jobHistory) checkStop(p *jobProcess, change TaskChange, image string) {
	p.isAssigned = false
	hasFailedWorker := h.removedWorkers[p.worker] || slices.ContainsFunc(h.processes, func(other *jobProcess) bool { return other.run == p.run && other.wasLost })
	isTimeout := h.timeMs-p.assignedAtMs >= int64(h.job.JobDrainTimeoutMs) && change.task.DrainDeadlineClockMs != 0
	h.check(isTimeout || hasFailedWorker || h.completedRuns[p.run] || image != h.job.Task.Image,
		"run %s was stopped because of %v", p.run, change.Cause)
}

// advanceProcess runs p for one block, and reports its status if its worker is up. It returns true once it has reported the exit.
func (h *jobHistory) advanceProcess(o *Orchestrator, p *jobProcess) (isDeleted bool) {
	isDown := o.store.IsWorkerDown(store.GetWorkerIndex(p.id))
	p.wasLost = p.wasLost || isDown
	switch status := &p.status; {
	case status.Exited || h.random.IntN(3) == 0:
	case !p.isAssigned && !isDown:
		// A process may exit with 0 at its stop signal, or complete during its stop delay.
		status.Exited, status.Completed = true, status.Started && h.random.IntN(3) == 0
	case !status.Started && !isDown:
		status.Started, status.Healthy = true, true
		h.startCounts[p.run]++
		h.check(h.startCounts[p.run] == 1 || h.job.Restart.Condition != never, "run %s starts twice", p.run)
	case status.Started && p.remainingMs <= 0:
		status.Exited, status.ExitCode = true, pickOne[int32](h.random, 0, 0, 1)
		status.Completed = status.ExitCode == 0
	}
	p.remainingMs -= maxClockStepMs
	if isDown || h.random.IntN(3) == 0 {
		return false
	}
	p.status.TaskId = p.id
	if o.ApplyStatusUpdate(&p.status); p.status.Exited {
		h.logf("%v", &p.status)
	}
	// After an eviction, the condition on-failure has already given the work to another task.
	h.completedRuns[p.run] = h.completedRuns[p.run] || p.status.Completed && (p.isAssigned || !p.wasLost)
	return p.status.Exited
}

func TestRandomHistoriesOfJobsKeepTheOperatorInvariants(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*historyCount/3; seed++ {
		newJobHistory(t, seed).run()
	}
}
