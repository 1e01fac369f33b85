package check

import (
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/orchestrator"
	"github.com/quorate/quorate/internal/state/query"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// orchestratorRun feeds the checker with the blocks of the real orchestrator. Its workers report with any delay, as on
// an overloaded machine.
type orchestratorRun struct {
	*checker
	t            *rapid.T
	orchestrator *orchestrator.Orchestrator
	indexes      trace.WorkerIndexes
	current      *block
	timeMs       int64
	// pendingStatusUpdates holds what the workers have not reported yet, by task ID.
	pendingStatusUpdates map[uint64]*statepb.TaskStatusUpdate
}

func drawOne[T any](t *rapid.T, label string, values ...T) T {
	return rapid.SampledFrom(values).Draw(t, label)
}

func newOrchestratorRun(t *rapid.T) *orchestratorRun {
	workerFleet := &trace.Fleet{Regions: []string{"a", "b", "c", "d"}, Workers: []trace.WorkerGroup{{Count: 3, Region: "a"}, {Count: 3, Region: "b"}}}
	r := &orchestratorRun{
		checker: &checker{
			workers: workerFleet.ListWorkers(), timeline: &timeline{fleet: workerFleet}, report: &Report{ViolationCounts: map[Rule]int{}},
			byID: map[history.ID]*command{}, tasks: map[uint64]*task{},
		},
		t: t, orchestrator: orchestrator.New(store.New(drawOne[uint32](t, "feature level", 2, 1))), indexes: workerFleet.IndexWorkers(), pendingStatusUpdates: map[uint64]*statepb.TaskStatusUpdate{},
	}
	r.runBlock(func() {
		for _, worker := range r.workers {
			key := certificate.NewKeyFromSeed([certificate.SeedSize]byte{byte(worker.Index)}).Public()
			spec := &api.WorkerSpec{Name: worker.Name, Key: key[:], Region: worker.Region, CpuMillis: drawOne[uint32](t, "CPU", 4000, 300), MemoryMib: 1024}
			if _, err := r.orchestrator.AddWorker(certificate.Hash{}, spec); err != nil {
				t.Fatal(err)
			}
		}
	})
	return r
}

func (r *orchestratorRun) runBlock(apply func()) {
	r.timeMs += drawOne[int64](r.t, "elapsed ms", 1, 250, 1000)
	r.current = &block{Block: &history.Block{Height: uint64(len(r.blocks) + 1)}, committedAt: clock.Time(r.timeMs * 1000)}
	r.orchestrator.BeginBlock(r.current.Height, r.timeMs)
	apply()
	for _, change := range r.orchestrator.EndBlock(nil, io.Discard).TaskChanges {
		r.current.Changes = append(r.current.Changes, history.NewChange(change, r.indexes))
		r.pendingStatusUpdates[change.TaskID] = &statepb.TaskStatusUpdate{TaskId: change.TaskID, Started: change.Start, Healthy: change.Start, Exited: !change.Start}
	}
	r.blocks = append(r.blocks, r.current)
}

func (r *orchestratorRun) executeCommand(event trace.Event, execute func(id certificate.Hash) error) {
	var id certificate.Hash
	binary.BigEndian.PutUint64(id[:], uint64(len(r.executed)+1))
	sent := &command{request: request{event: &event}, Command: &history.Command{ID: history.NewID(id[:])}, block: r.current}
	if execute(id) == nil {
		sent.code = api.ResultCode_RESULT_CODE_APPLIED
	}
	r.byID[sent.ID], r.executed = sent, append(r.executed, sent)
}

func (r *orchestratorRun) addFault(action string, worker trace.Worker) {
	fault := trace.Fault{Action: action, Target: trace.Target("workers:" + worker.Name)}
	r.timeline.faults = append(r.timeline.faults, &timedFault{Fault: fault, interval: interval{start: r.current.committedAt, end: clock.Never}})
}

// executeStep executes one of kinds.
func (r *orchestratorRun) executeStep(kinds []string) {
	t, o := r.t, r.orchestrator
	name, worker, replicas := drawOne(t, "service", "web", "api"), drawOne(t, "worker", r.workers...), rapid.Uint32Range(0, 8).Draw(t, "replicas")
	switch kind := drawOne(t, "step", kinds...); kind {
	case trace.TypeDeploy:
		spec := &api.ServiceSpec{
			Name: name, Replicas: &replicas, Task: &api.TaskSpec{Image: fmt.Sprint("v", drawOne(t, "image", 1, 2, 3)), CpuMillis: 100},
			Update:    &api.UpdatePolicy{Parallelism: new(drawOne[uint32](t, "parallelism", 1, 0, 2))},
			Placement: &api.Placement{Constraints: drawOne(t, "constraints", nil, nil, []string{"node.region!=a"})},
		}
		r.executeCommand(trace.Event{Type: kind, Service: name}, func(id certificate.Hash) error {
			_, err := o.DeployService(id, &api.DeployService{Spec: spec}, nil)
			return err
		})
	case trace.TypeScale:
		r.executeCommand(trace.Event{Type: kind, Service: name}, func(id certificate.Hash) error {
			_, err := o.ScaleService(id, &api.ScaleService{Name: name, Replicas: replicas})
			return err
		})
	case trace.TypeRemove:
		r.executeCommand(trace.Event{Type: kind, Service: name}, func(id certificate.Hash) error { return o.RemoveService(id, &api.RemoveService{Name: name}) })
	case trace.TypeDrain, trace.TypeActivate:
		availability := map[string]api.Availability{trace.TypeDrain: api.Availability_AVAILABILITY_DRAIN, trace.TypeActivate: api.Availability_AVAILABILITY_ACTIVE}[kind]
		r.executeCommand(trace.Event{Type: kind, Worker: worker.Name}, func(id certificate.Hash) error {
			return o.UpdateWorker(id, &api.UpdateWorker{Name: worker.Name, Availability: &availability})
		})
	case "status updates":
		mask := ^rapid.Uint64().Draw(t, "delayed status updates")
		for index, id := range slices.Sorted(maps.Keys(r.pendingStatusUpdates)) {
			if mask>>(index%64)&1 != 0 {
				o.ApplyStatusUpdate(r.pendingStatusUpdates[id])
				delete(r.pendingStatusUpdates, id)
			}
		}
	case "down":
		r.addFault(trace.ActionPartition, worker)
		o.SetWorkerDown(uint32(worker.Index))
	case "up":
		o.SetWorkerUp(uint32(worker.Index))
	case "lease lost":
		r.addFault(trace.ActionPartition, worker)
		fallthrough
	case "lease regained":
		o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: query.NewReader(o.Store()).GetWorkerSpec(uint32(worker.Index)).Key, LacksLease: kind == "lease lost"})
	case "crash":
		if ids := query.NewReader(o.Store()).ListStartedTasks(uint32(worker.Index), 0); len(ids) > 0 {
			r.addFault(trace.ActionCrashTasks, worker)
			o.ApplyStatusUpdate(&statepb.TaskStatusUpdate{TaskId: drawOne(t, "task", ids...), Exited: true, ExitCode: 1})
		}
	}
}

func TestEveryStopOfTheOrchestratorHasACause(t *testing.T) {
	commands := []string{"status updates", trace.TypeDeploy, "status updates", trace.TypeDrain, trace.TypeActivate, trace.TypeScale, "status updates", trace.TypeActivate, trace.TypeRemove}
	for name, faults := range map[string][]string{
		"commands": nil, "evictions": {"down", "up"}, "leases": {"lease lost", "lease regained"}, "crashes": {"crash"},
		"all faults": {"down", "up", "lease lost", "lease regained", "crash"},
	} {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			r := newOrchestratorRun(t)
			for range 40 {
				r.runBlock(func() {
					for range rapid.IntRange(0, 3).Draw(t, "step count") {
						r.executeStep(slices.Concat(commands, faults))
					}
				})
			}
			if r.checkTasks(); len(r.report.Violations) > 0 {
				t.Fatalf("violations: %q", r.report.Violations)
			}
		}))
	}
}
