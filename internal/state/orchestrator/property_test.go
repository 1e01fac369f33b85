package orchestrator

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/scheduler"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
	"pgregory.net/rapid"
)

// tinyBudget makes small services span blocks, as large ones do under blockBudget.
var tinyBudget = budget{
	foreground: 2 * taskChangeCost, perCommand: store.SlotWriteCost, fullShareCount: 2, idleBacklog: 8 * taskChangeCost, busyBacklog: 1,
	firstQuantum: store.SlotWriteCost, backlogQuantum: taskChangeCost, workers: 1, eviction: 1, timerCount: 1, conversion: 1,
	idlePreemption: 2 * taskChangeCost, busyPreemption: 2, claims: 1,
}

func drawOne[T any](t *rapid.T, label string, values ...T) T {
	return rapid.SampledFrom(values).Draw(t, label)
}

// getRuntime returns the runtime of all workers and services of a test.
func getRuntime(t *rapid.T) api.Runtime {
	if strings.HasSuffix(t.Name(), "WithContainers") || hasVolumes(t) {
		return api.Runtime_RUNTIME_CONTAINER
	}
	return api.Runtime_RUNTIME_STAND_IN
}

func raisesLevel(t *rapid.T) bool { return strings.Contains(t.Name(), "AcrossARaise") }

func hasVolumes(t *rapid.T) bool { return strings.HasSuffix(t.Name(), "WithVolumes") }

// hasVolumeObjects reports whether a test has volumes at feature level 5.
func hasVolumeObjects(t *rapid.T) bool {
	return hasVolumes(t) && !raisesLevel(t) && !strings.Contains(t.Name(), "AtLevel4")
}

func drawWorkerSpec(t *rapid.T, number int) *api.WorkerSpec {
	worker := makeWorkerSpec(number)
	worker.Runtime = getRuntime(t)
	if hasWorkloadControls(t) {
		worker.Gpus = drawOne[uint32](t, "GPUs", 4, 0, 2)
	}
	worker.Region = drawOne(t, "region", "north", "east", "south", "")
	worker.CpuMillis, worker.MemoryMib = drawOne[uint32](t, "cpu", 4000, 1000, 300), drawOne[uint32](t, "memory", 4096, 512)
	for _, key := range []string{"disk", "rack"} {
		if value := drawOne(t, key, "", "a", "b"); value != "" {
			worker.Labels = append(worker.Labels, &api.Label{Key: key, Value: value})
		}
	}
	return worker
}

func drawUpdatePolicy(t *rapid.T, lastAction api.FailureAction) *api.UpdatePolicy {
	return &api.UpdatePolicy{
		Parallelism: new(drawOne[uint32](t, "parallelism", 1, 0, 3)), DelayMs: drawOne[uint32](t, "delay", 0, 700),
		StartFirst: rapid.Bool().Draw(t, "start first"), MonitorMs: new(drawOne[uint32](t, "monitor", 0, 2000)),
		MaxFailurePpm: drawOne[uint32](t, "failure ratio", 0, 500_000), ProgressDeadlineMs: drawOne[uint32](t, "deadline", 60_000, 3000),
		FailureAction: api.FailureAction(rapid.IntRange(0, int(lastAction)).Draw(t, "failure action")),
	}
}

func drawServiceSpec(t *rapid.T, name string) *api.ServiceSpec {
	service := &api.ServiceSpec{
		Name: name, Global: name == "global", MaxDisruptions: drawOne[uint32](t, "disruptions", 0, 1),
		Task: &api.TaskSpec{
			Image: drawOne(t, "image", "v1", "v2"), CpuMillis: drawOne[uint32](t, "cpu", 100, 100, 0, 700), MemoryMib: drawOne[uint32](t, "memory", 64, 64, 400),
			Runtime: getRuntime(t).Enum(), UnresolvedImage: true,
			HealthCheck: drawOne(t, "health check", nil, &api.HealthCheck{TcpPort: 80}),
			Ports:       drawOne(t, "ports", nil, nil, nil, []*api.Port{{Target: 80, Published: 80}}),
			Secrets:     drawOne(t, "secrets", nil, nil, []*api.SecretReference{{Name: "key"}}),
		},
		Placement: &api.Placement{
			Constraints: drawOne(t, "constraints", nil, nil, []string{"node.labels.disk==a"}, []string{"node.region!=north", "node.labels.rack!=b"}),
			Spread:      drawOne(t, "spread", nil, []string{"node.labels.rack"}, []string{"node.region", "node.labels.disk"}),
		},
		Update: drawUpdatePolicy(t, api.FailureAction_FAILURE_ACTION_ROLLBACK), Rollback: drawUpdatePolicy(t, api.FailureAction_FAILURE_ACTION_CONTINUE),
		Restart: &api.RestartPolicy{
			Condition: api.RestartCondition(drawOne[int32](t, "condition", 0, 0, 1, 2)), DelayMs: new(drawOne[uint32](t, "restart delay", 0, 1500)),
			MaxAttempts: drawOne[uint32](t, "attempts", 0, 1),
		},
	}
	if hasVolumes(t) {
		service.Task.Container = &api.ContainerSpec{Mounts: drawOne(t, "mounts", mountChoices...)}
		if hasVolumeObjects(t) {
			service.Task.Container.Mounts = drawMounts(t)
		}
		service.Update.StopFirst = !service.Update.StartFirst && !raisesLevel(t) && rapid.Bool().Draw(t, "stop first")
	}
	if hasWorkloadControls(t) {
		drawWorkloadControls(t, service)
	}
	if !service.GetGlobal() {
		service.Replicas = new(rapid.Uint32Range(0, 12).Draw(t, "replicas"))
		service.Placement.MaxReplicasPerWorker = drawOne[uint32](t, "replica limit", 0, 0, 1, 2)
	}
	return service
}

// drawOperation returns an operation or a batch of status updates. Many are invalid, and the fleet rejects them.
func (s *simulation) drawOperation(t *rapid.T, workerCount int) func(*Orchestrator) {
	id, name := s.nextCommandID(), drawOne(t, "service", "a", "b", "c", "global")
	number := rapid.IntRange(0, workerCount).Draw(t, "worker")
	workerName := fmt.Sprintf("worker-%d", number)
	if hasVolumes(t) && !s.fleet.store.IsBelowLevel3() && rapid.IntRange(0, 15).Draw(t, "move") == 15 {
		operation := &api.MoveTask{Service: name, Slot: rapid.Uint32Range(0, 3).Draw(t, "slot"), Worker: drawOne(t, "target", "", workerName)}
		return func(o *Orchestrator) { _ = o.MoveTask(id, operation) }
	}
	if hasVolumeObjects(t) && rapid.IntRange(0, 7).Draw(t, "volume") == 7 {
		return s.drawVolumeOperation(t, workerName)
	}
	if hasWorkloadControls(t) && rapid.IntRange(0, 7).Draw(t, "control") == 7 {
		return s.drawWorkloadControl(t, name, workerName)
	}
	switch drawOne(t, "operation", "status updates", "deploy", "status updates", "deploy", "scale", "availability", "exit", "down", "up", "status updates",
		"rollback", "label", "remove", "rebalance", "add worker", "remove worker", "secret", "condition") {
	case "deploy":
		service := drawServiceSpec(t, name)
		return func(o *Orchestrator) { _ = s.runDeploy(o, id, service) }
	case "scale":
		replicas := rapid.Uint32Range(0, 20).Draw(t, "replicas")
		return func(o *Orchestrator) { _ = runScale(o, id, name, replicas) }
	case "rollback":
		return func(o *Orchestrator) { _ = s.runRollback(o, id, name) }
	case "remove":
		return func(o *Orchestrator) { _ = o.RemoveService(id, &api.RemoveService{Name: name}) }
	case "rebalance":
		return func(o *Orchestrator) { _ = o.RebalanceService(id, &api.RebalanceService{Name: name}) }
	case "availability":
		operation := &api.UpdateWorker{Name: workerName, Availability: new(drawOne(t, "availability", drain, active, pause))}
		return func(o *Orchestrator) { _ = o.UpdateWorker(id, operation) }
	case "label":
		operation := &api.UpdateWorker{Name: workerName, AddLabels: []*api.Label{{Key: drawOne(t, "key", "disk", "rack"), Value: drawOne(t, "value", "a", "b")}}}
		return func(o *Orchestrator) { _ = o.UpdateWorker(id, operation) }
	case "add worker":
		worker := drawWorkerSpec(t, number)
		return func(o *Orchestrator) {
			if _, err := o.AddWorker(id, worker); err == nil {
				reportStore(o, worker, worker.Name)
			}
		}
	case "remove worker":
		return func(o *Orchestrator) { _, _ = o.RemoveWorker(id, &api.RemoveWorker{Name: workerName, Force: true}) }
	case "condition":
		stated := drawWorkerSpec(t, number)
		condition := &statepb.WorkerCondition{WorkerKey: stated.Key, CpuMillis: stated.CpuMillis, LacksLease: rapid.Bool().Draw(t, "lacks lease")}
		if number%2 == 1 {
			condition.LacksLease, condition.LacksEngine = false, condition.LacksLease
		}
		return func(o *Orchestrator) { o.SetWorkerCondition(condition) }
	case "down":
		return func(o *Orchestrator) { o.SetWorkerDown(uint32(number)) }
	case "up":
		return func(o *Orchestrator) { o.SetWorkerUp(uint32(number)) }
	case "secret":
		s.secretVersions["key"]++
		version, digest, _ := s.resolveSecret("key")
		return func(o *Orchestrator) { o.RollSecret(id, "key", version, digest) }
	case "exit":
		exitCode := drawOne[int32](t, "exit code", 1, 0)
		return func(o *Orchestrator) {
			if w := o.store.Workers.Get(uint32(number)); w != nil && w.Tasks.Len() > 0 {
				o.ApplyStatusUpdate(&statepb.TaskStatusUpdate{TaskId: w.Tasks.Collect()[w.Tasks.Len()-1].ID, Exited: true, ExitCode: exitCode})
			}
		}
	}
	statusUpdates, mask := s.listStatusUpdates(), ^rapid.Uint64().Draw(t, "withheld status updates")
	volumeUpdates := s.listVolumeUpdates()
	return func(o *Orchestrator) {
		for position, update := range volumeUpdates {
			if mask>>(position%64)&1 != 0 {
				o.ApplyVolumeUpdate(update)
			}
		}
		for position, statusUpdate := range statusUpdates {
			if mask>>(position%64)&1 != 0 {
				o.ApplyStatusUpdate(statusUpdate)
			}
		}
	}
}

// runRandomBlocks builds a fleet and runs random blocks on it. It calls runBlock to execute each.
func runRandomBlocks(t *rapid.T, workerCount int, runBlock func(s *simulation, operations []func(*Orchestrator))) *simulation {
	s := newSimulation(t)
	if raisesLevel(t) {
		s = newSimulation(level2Reporter{t})
	} else if strings.Contains(t.Name(), "AtLevel4") {
		s = newSimulation(level4Reporter{t})
	}
	s.budget, s.secretVersions["key"] = drawOne(t, "budget", &blockBudget, &tinyBudget), 1
	s.runBlock(func(o *Orchestrator) {
		for number := range workerCount {
			worker := drawWorkerSpec(t, number)
			_, err := o.AddWorker(s.nextCommandID(), worker)
			s.requireNoError(err)
			reportStore(o, worker, worker.Name)
		}
		// The volume rules reject some specs.
		err := s.runDeploy(o, s.nextCommandID(), drawServiceSpec(t, "a"))
		s.require(err == nil || hasVolumeObjects(t), "the first deploy is rejected: %v", err)
	})
	for index := range 40 {
		if raisesLevel(t) && index == 25 {
			s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(3) })
		}
		s.timeMs += drawOne[int64](t, "elapsed", 0, 250, 1000)
		if hasWorkloadControls(t) {
			// A replica preempts only after several seconds.
			s.timeMs += maxClockStepMs
		}
		var operations []func(*Orchestrator)
		for range rapid.IntRange(1, 4).Draw(t, "operation count") {
			operations = append(operations, s.drawOperation(t, workerCount))
		}
		runBlock(s, operations)
	}
	return s
}

func applyOperations(s *simulation, operations []func(*Orchestrator)) {
	s.runBlock(func(o *Orchestrator) {
		for _, operation := range operations {
			operation(o)
		}
	})
}

func TestRandomHistoriesKeepInvariantsAndConvergeWithContainers(t *testing.T) {
	TestRandomHistoriesKeepInvariantsAndConverge(t)
}

func TestRandomHistoriesKeepInvariantsAndConvergeWithVolumes(t *testing.T) {
	TestRandomHistoriesKeepInvariantsAndConverge(t)
}

func TestRandomHistoriesConvergeAcrossARaiseWithVolumes(t *testing.T) {
	TestRandomHistoriesKeepInvariantsAndConverge(t)
}

func TestRandomHistoriesKeepInvariantsAndConverge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := runRandomBlocks(t, rapid.IntRange(1, 8).Draw(t, "worker count"), applyOperations)
		s.runBlock(func(o *Orchestrator) {
			for index, workerSpec := range newReader(s.fleet).ListWorkers() {
				o.SetWorkerUp(index)
				o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: workerSpec.GetKey()})
			}
		})
		s.runUntilSettled()
		if hasWorkloadControls(t) {
			s.finishWorkloadControls()
		}
		s.require(!s.fleet.HasWork(), "the settled fleet has work")
		for _, current := range s.fleet.store.Services.Ascend(0) {
			s.checkConverged(current)
			s.checkUnplacedSlots(current)
		}

		s.runBlock(func(o *Orchestrator) {
			for name := range s.fleet.store.ServicesByName.All() {
				s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: name}))
			}
		})
		s.runUntilSettled()
		o := s.fleet
		s.require(o.store.Totals == store.Totals{} && o.store.Services.Len()+o.store.Queues.Timers.Len()+o.store.WaitGroups.Len()+o.store.SecretUses.Len() == 0,
			"state is left after all services are removed: %+v", o.store.Totals)
	})
}

// checkConverged checks that a settled service is in its desired state, or shows why not.
func (s *simulation) checkConverged(current *store.Service) {
	info := s.getService(current.GetName())
	s.require((info.GetPendingTasks() > 0) == (info.GetPendingReason() != ""), "pending tasks and reason disagree: %v", info)
	canaryCount := uint32(countCanaries(current))
	s.require(current.PhaseCounts[store.PhaseSteady]+current.PhaseCounts[store.PhaseDisplaced]+current.PhaseCounts[store.PhaseFinished]+info.GetPendingTasks() ==
		info.GetDesiredTasks()+canaryCount, "slots by phase %v do not add up: %v", current.PhaseCounts, info)
	if info.GetPendingTasks() > 0 || current.Rollout.IsPaused() || current.PhaseCounts[store.PhaseFinished] > 0 {
		return
	}
	s.require(!current.Rollout.IsActive() && info.GetUpdatedTasks() == info.GetDesiredTasks() && info.GetRunningTasks() == info.GetDesiredTasks(),
		"service has not converged: %v", info)
	for _, assigned := range s.listAssignedTasks(current.GetName()) {
		w, limit := s.getWorker(assigned.GetWorker()), info.GetSpec().GetPlacement().GetMaxReplicasPerWorker()
		if isPinned(s.fleet.store, s.fleet.store.FindTask(assigned.GetId())) {
			continue
		}
		awaitsOthers := current.IsGlobal() && slices.ContainsFunc(s.fleet.store.Workers.Get(w.GetIndex()).Tasks.Collect(), func(t *store.Task) bool { return !t.Template.Global })
		s.require((w.GetAvailability() != drain || awaitsOthers) && satisfiesConstraints(w.GetSpec(), info.GetSpec()), "task %v must not stay on %v", assigned, w)
		s.require(limit == 0 || s.fleet.store.Workers.Get(w.GetIndex()).CountAssignedTasks(current.ID) <= limit, "%v has too many replicas", w)
	}
}

func TestRestoredAndForkedFleetsContinueIdenticallyWithVolumes(t *testing.T) {
	TestRestoredAndForkedFleetsContinueIdentically(t)
}

func TestRestoredAndForkedFleetsContinueIdentically(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var replica *Orchestrator
		runRandomBlocks(t, rapid.IntRange(1, 8).Draw(t, "worker count"), func(s *simulation, operations []func(*Orchestrator)) {
			parent, snapshot := s.fleet, encodeSnapshot(s.fleet)
			if replica == nil || rapid.Bool().Draw(t, "restore") {
				var err error
				replica, err = decodeSnapshotAtLevel(snapshot, s.fleet.store.FeatureLevel)
				s.requireNoError(err)
				s.requireEqualFleets(replica)
			}
			// The replica runs each operation as an atomic command does: on a fork, after one that is discarded.
			var hash certificate.Hash
			replica, _, hash = s.executeBlock(replica, func(o *Orchestrator) *Orchestrator {
				for _, operation := range operations {
					discarded := o.Fork()
					for _, other := range slices.Backward(operations) {
						other(discarded)
					}
					o = o.Fork()
					operation(o)
				}
				return o
			})
			s.checked = false
			applyOperations(s, operations)
			s.require(hash == s.hash, "the hashes differ at height %d", s.height)
			s.requireEqualFleets(replica)
			s.require(bytes.Equal(snapshot, encodeSnapshot(parent)), "block %d modified its parent", s.height)
		})
	})
}

func (s *simulation) requireEqualFleets(replica *Orchestrator) {
	s.require(bytes.Equal(encodeSnapshot(replica), encodeSnapshot(s.fleet)), "the snapshots differ at height %d", s.height)
	s.require(replica.store.Trees.AssignmentsRoot() == s.fleet.store.Trees.AssignmentsRoot() && replica.HasWork() == s.fleet.HasWork(), "the roots or queues differ")
	s.require(replica.store.Totals == s.fleet.store.Totals, "totals %+v differ from %+v", replica.store.Totals, s.fleet.store.Totals)
	for _, kind := range []api.QueryKind{api.QueryKind_QUERY_KIND_SERVICES, api.QueryKind_QUERY_KIND_TASKS, api.QueryKind_QUERY_KIND_WORKERS} {
		query := &api.Query{Kind: kind}
		s.require(newReader(replica).Query(query, "").EqualVT(newReader(s.fleet).Query(query, "")), "the responses to %v differ", query)
	}
}

func TestSelectorAgreesWithNaiveScheduler(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := runRandomBlocks(t, drawOne(t, "worker count", 5, 70, 140), func(s *simulation, operations []func(*Orchestrator)) {
			s.checked = false
			applyOperations(s, operations)
		})
		o := s.fleet.Fork()
		for index, existing := range s.fleet.store.Services.Ascend(0) {
			if existing.IsGlobal() || existing.Removed {
				continue
			}
			current := o.store.EditService(index)
			requireAgreement := func(indexed *scheduler.Selector) *store.Worker {
				expected := selectNaively(o, current, current.Config.ParsedRevision, indexed.Removing)
				selected, found := indexed.Peek()
				s.require(found == (expected != nil) && (!found || selected == expected.Index),
					"removing: %t; the selector chose worker %d (found: %t), the naive scheduler %+v", indexed.Removing, selected, found, expected)
				if found {
					indexed.Advance()
				}
				return expected
			}
			targets := o.scheduler.NewTargetSelector(current, current.Config.ParsedRevision)
			for range rapid.IntRange(1, 250).Draw(t, "starts") {
				if w := requireAgreement(targets); w != nil {
					o.tasks.startTask(current, current.Slots.FindFreeIndex()+1, store.Slot{Revision: current.Config.Number}, w.Index)
				}
			}
			for key, found := current.UnsteadySlots.Min(); found; key, found = current.UnsteadySlots.Min() {
				o.tasks.removeSlot(current, store.GetSlotNumber(key), nil, reasonOfWorker)
			}
			crowded := o.scheduler.NewRemovalSelector(current)
			for range rapid.IntRange(1, 100).Draw(t, "stops") {
				if w := requireAgreement(crowded); w != nil {
					o.tasks.removeSlot(current, o.scheduler.SelectSlotOnWorker(current, w, 0), nil, reasonOfWorker)
				}
			}
		}
	})
}

func TestRandomHistoriesKeepInvariantsAndConvergeAtLevel4WithVolumes(t *testing.T) {
	TestRandomHistoriesKeepInvariantsAndConverge(t)
}

func TestRestoredAndForkedFleetsContinueIdenticallyAtLevel4WithVolumes(t *testing.T) {
	TestRestoredAndForkedFleetsContinueIdentically(t)
}
