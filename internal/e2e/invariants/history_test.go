package invariants

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/cluster/child"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first random history")
	seedCount = flag.Uint64("seeds", 1, "number of random histories")
	stepCount = flag.Int("steps", len(faults), "steps of each history; each run of as many steps as there are faults has every fault")
)

const maxReplicasPerWorker = 2

// taskScript appends a line to the file "events" at each stage of the task. Its argument selects its behavior.
const taskScript = `
log() { echo "$1 $QUORATE_TASK_ID $QUORATE_SERVICE $WORKER $$" >> events; }
trap 'log stopping; [ $0 != slow-stop ] || sleep 1.5; log exited; exit 0' TERM
log started
[ $0 != slow-start ] || { sleep 1.5 & wait; }
[ $0 = never-healthy ] || { log ready; : > ready-$QUORATE_TASK_ID; }
[ $0 != late-crash ] || { sleep 3 & wait; log stopping; log exited; exit 1; }
while :; do sleep 1 & wait; done`

// taskProcess is a task as its own events describe it.
type taskProcess struct {
	service, worker string
	pid             int
	isReady         bool
}

// history checks the invariants on the events that the tasks themselves write.
type history struct {
	*cluster
	eventCount int
	hasStarted map[uint64]bool
	running    map[uint64]taskProcess
	revision   int
}

func (h *history) createService(name, behavior string, replicas int, isStartFirst bool) *api.ServiceSpec {
	h.revision++
	task := h.createTaskSpec(h.revision, "sh", "-c", taskScript, behavior)
	task.Secrets = []*api.SecretReference{{Name: "key"}}
	return &api.ServiceSpec{
		Name: name, Replicas: new(uint32(replicas)), Task: task, MaxDisruptions: 1, Restart: &api.RestartPolicy{DelayMs: new(uint32(100))},
		Placement: &api.Placement{MaxReplicasPerWorker: maxReplicasPerWorker},
		Update:    &api.UpdatePolicy{StartFirst: isStartFirst, MonitorMs: new(uint32(100)), FailureAction: api.FailureAction_FAILURE_ACTION_CONTINUE},
	}
}

func (h *history) countRunning(isSelected func(taskProcess) bool) (count int) {
	for _, task := range h.running {
		if isSelected(task) {
			count++
		}
	}
	return count
}

// checkNewEvents requires that no ready task of the service web stops while it has at most minReadyCount.
func (h *history) checkNewEvents(minReadyCount int) {
	events := slices.Collect(strings.Lines(h.readFile("events")))[h.eventCount:]
	h.eventCount += len(events)
	for index, event := range events {
		var stage, violation string
		var id uint64
		var task taskProcess
		lo.Must(fmt.Sscan(event, &stage, &id, &task.service, &task.worker, &task.pid))
		switch {
		case stage == "started" && h.hasStarted[id]:
			violation = "the task has started twice"
		case stage == "started" && h.countRunning(func(other taskProcess) bool {
			return other.service == task.service && other.worker == task.worker
		}) >= maxReplicasPerWorker:
			violation = "the worker exceeds the maximum of replicas"
		case stage == "stopping" && task.service == "web" && h.running[id].isReady && h.countRunning(func(other taskProcess) bool {
			return other.service == "web" && other.isReady
		}) <= minReadyCount:
			violation = fmt.Sprintf("fewer than %d replicas remain ready", minReadyCount)
		}
		if violation != "" {
			h.t.Fatalf("%s at the last of these events:\n%s", violation, strings.Join(events[:index+1], ""))
		}
		task.isReady = stage == "ready"
		if h.hasStarted[id], h.running[id] = true, task; stage == "exited" {
			delete(h.running, id)
		}
	}
}

// checkSettledState waits until the services have converged, and compares their tasks with the processes.
func (h *history) checkSettledState(minReadyCount int) {
	h.waitForWorkers()
	h.waitForService("web")
	h.waitForService("unchanged")
	h.checkNewEvents(minReadyCount)
	unlisted := maps.Clone(h.running)
	for _, info := range lo.Must(h.Client.ListTasks(h.t.Context(), "")) {
		if task := h.running[info.Id]; info.Assigned && (!task.isReady || task.worker != info.Worker || syscall.Kill(task.pid, 0) != nil) {
			h.t.Fatalf("the cluster lists task %v, and its process is %+v", info, task)
		} else if info.Assigned {
			delete(unlisted, info.Id)
		}
	}
	if secretCount := len(lo.Must(os.ReadDir(h.secretsDirectory))); len(unlisted) > 0 || secretCount != len(h.running) {
		h.t.Fatalf("tasks %+v run without an assignment, and %d tasks have %d secret directories", unlisted, len(h.running), secretCount)
	}
}

// runStep changes the service web, which has replicas, while a worker has a fault. It returns the new replica count.
func (h *history) runStep(random *rand.Rand, injected fault, replicas int) int {
	behavior := []string{"normal", "slow-start", "slow-stop", "never-healthy", "late-crash"}[random.IntN(5)]
	target, isStartFirst, nextReplicas := workerNames[random.IntN(len(workerNames))], random.IntN(2) == 0, 2+random.IntN(3)
	h.t.Logf("%s of %s during a %s release from %d to %d replicas; start-first: %v", injected.name, target, behavior, replicas, nextReplicas, isStartFirst)
	before := maps.Clone(h.running)
	h.deployService(h.createService("web", behavior, nextReplicas, isStartFirst))
	injected.inject(h.cluster, target)
	if behavior == "never-healthy" || behavior == "late-crash" {
		h.deployService(h.createService("web", "normal", nextReplicas, isStartFirst))
	}
	minReadyCount := min(replicas, nextReplicas) - 1
	if injected.evicts || behavior == "late-crash" {
		minReadyCount = 0
	}
	h.checkSettledState(minReadyCount)
	for id, task := range before {
		if task.service == "unchanged" && h.running[id] != task && (task.worker != target || !injected.movesTasks) {
			h.t.Fatalf("task %d, %+v, was stopped without cause", id, task)
		}
	}
	return nextReplicas
}

// checkRemoval removes every worker, one of them while its agent is down.
func (h *history) checkRemoval() {
	h.killAgent(workerNames[0])
	for _, name := range workerNames {
		h.applyOperation(&api.Operation{Kind: &api.Operation_RemoveWorker{RemoveWorker: &api.RemoveWorker{Name: name, Force: true}}})
	}
	h.startAgent(workerNames[0])
	for _, name := range workerNames {
		agent := h.agents.GetProcess(name)
		timer := time.AfterFunc(testcluster.Timeout, func() { child.Kill(agent) })
		if err := agent.Wait(); !timer.Stop() || agent.WaitForState().ExitCode() != 78 {
			h.t.Fatalf("the removed agent of %s ended with %v, expected exit code 78", name, err)
		}
	}
	h.checkNewEvents(0)
	secrets, workers := lo.Must(os.ReadDir(h.secretsDirectory)), lo.Must(h.Client.ListWorkers(h.t.Context()))
	if len(h.running)+len(secrets)+len(workers) > 0 {
		h.t.Errorf("after the removal, tasks %v, secrets %v and workers %v remain", h.running, secrets, workers)
	}
}

func TestRandomHistoriesKeepTheInvariants(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := &history{cluster: startCluster(t), hasStarted: map[uint64]bool{}, running: map[uint64]taskProcess{}}
			random, replicas := rand.New(rand.NewPCG(seed, 0)), 3
			require.NoError(t, h.Client.PutSecret(t.Context(), "key", []byte("value"), api.WriteMode_WRITE_MODE_CREATE, nil).Err)
			h.deployService(h.createService("unchanged", "normal", len(workerNames), false))
			h.waitForService("unchanged")
			for _, name := range workerNames {
				h.copyDirectory(name, name+".backup")
			}
			h.deployService(h.createService("web", "normal", replicas, false))
			h.checkSettledState(0)
			var order []int
			for step := range *stepCount {
				if step%len(faults) == 0 {
					order = random.Perm(len(faults))
				}
				replicas = h.runStep(random, faults[order[step%len(faults)]], replicas)
			}
			h.checkRemoval()
		})
	}
}
