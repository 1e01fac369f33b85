package orchestrator

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
	"pgregory.net/rapid"
)

// drawFaultyWorkerOperation returns what the key of a worker can make two managers confirm: any status of its own
// tasks, and any condition.
func drawFaultyWorkerOperation(t *rapid.T, workerCount int) func(*Orchestrator) {
	number := rapid.IntRange(0, min(1, workerCount-1)).Draw(t, "faulty worker")
	if rapid.IntRange(0, 3).Draw(t, "kind") == 0 {
		condition := &statepb.WorkerCondition{
			WorkerKey: makeWorkerSpec(number).Key, LacksLease: drawOne(t, "lacks lease", false, false, true), LacksEngine: drawOne(t, "lacks engine", false, false, true),
			CpuMillis: drawOne[uint32](t, "cpu", 0, 1, 4000, math.MaxUint32), MemoryMib: drawOne[uint32](t, "memory", 0, 1, 4096, math.MaxUint32),
			Address: drawOne(t, "address", "", "a", "b.example", "\xff"), HasDuplicateAgent: rapid.Bool().Draw(t, "duplicate"),
			Runtime: drawOne(t, "runtime", nil, api.Runtime_RUNTIME_STAND_IN.Enum(), api.Runtime_RUNTIME_CONTAINER.Enum(), api.Runtime(7).Enum()),
		}
		return func(o *Orchestrator) { o.SetWorkerCondition(condition) }
	}
	position, flags := rapid.IntRange(0, 30).Draw(t, "task"), rapid.IntRange(0, 15).Draw(t, "flags")
	exitCode := drawOne[int32](t, "exit code", 0, 1, math.MinInt32)
	return func(o *Orchestrator) {
		if w := o.store.Workers.Get(uint32(number)); w != nil && w.Tasks.Len() > 0 {
			o.ApplyStatusUpdate(&statepb.TaskStatusUpdate{
				TaskId: w.Tasks.Collect()[position%w.Tasks.Len()].ID, Prepared: flags&1 != 0, Started: flags&2 != 0, Healthy: flags&4 != 0, Exited: flags&8 != 0, ExitCode: exitCode,
			})
		}
	}
}

func drawQuery(t *rapid.T) *api.Query {
	query := &api.Query{
		Kind: drawOne(t, "query kind", api.QueryKind_QUERY_KIND_SERVICES, api.QueryKind_QUERY_KIND_SERVICE, api.QueryKind_QUERY_KIND_TASKS,
			api.QueryKind_QUERY_KIND_WORKERS, api.QueryKind_QUERY_KIND_ENDPOINTS),
		Service: drawOne(t, "query service", "", "", "a", "global"), Worker: drawOne(t, "query worker", "", "", "worker-0"),
		IncludeStoppedTasks: true, MatchRollbackTarget: rapid.Bool().Draw(t, "rollback target"), Secret: drawOne(t, "query secret", "", "", "key"),
	}
	if rapid.Bool().Draw(t, "has page token") {
		key := drawOne[uint64](t, "page key", 0, 1, 7, math.MaxUint32, math.MaxUint32+1, math.MaxInt64, math.MaxUint64)
		query.PageToken = append(binary.BigEndian.AppendUint64([]byte{drawOne[byte](t, "section", 0, 1, 2, 3, 4, 255)}, key), drawOne(t, "page name", "a", "global", "z")...)
	}
	return query
}

func TestFaultyWorkerKeepsInvariantsAndSnapshotsWithContainers(t *testing.T) {
	TestFaultyWorkerKeepsInvariantsAndSnapshots(t)
}

func TestFaultyWorkerKeepsInvariantsAndSnapshots(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		workerCount := rapid.IntRange(1, 4).Draw(t, "worker count")
		runRandomBlocks(t, workerCount, func(s *simulation, operations []func(*Orchestrator)) {
			var faultyOperations []func(*Orchestrator)
			for range rapid.IntRange(0, 4).Draw(t, "faulty operation count") {
				faultyOperations = append(faultyOperations, drawFaultyWorkerOperation(t, workerCount))
			}
			if getRuntime(t) == api.Runtime_RUNTIME_CONTAINER && rapid.IntRange(0, 5).Draw(t, "networked deploy") == 0 {
				id, service := s.nextCommandID(), drawServiceSpec(t, drawOne(t, "networked service", "a", "global"))
				service.Task.Networks = []*api.NetworkAttachment{{Name: "backend", Aliases: []string{fmt.Sprint("alias", s.height%2)}}}
				operations = append(operations, func(o *Orchestrator) { _, _ = o.DeployService(id, &api.DeployService{Spec: service}, s.resolveSecret) })
			}
			// Reports execute before the commands of a block.
			operations = append(faultyOperations, operations...)
			replica, err := decodeSnapshot(encodeSnapshot(s.fleet))
			s.requireNoError(err)
			replica, _, hash := s.executeBlock(replica, func(o *Orchestrator) *Orchestrator {
				for _, operation := range operations {
					operation(o)
				}
				return o
			})
			applyOperations(s, operations)
			s.require(hash == s.hash, "a restored fleet has another hash at height %d", s.height)
			s.requireEqualFleets(replica)
			query := drawQuery(t)
			s.require(newReader(replica).Query(query, "").EqualVT(newReader(s.fleet).Query(query, "")), "the responses to %v differ", query)
		})
	})
}

func TestSilentWorkerCannotStallTheDrainOfAnotherWorker(t *testing.T) {
	const silentWorker = 2
	s := newRegionalSimulation(t, 2)
	s.deployService(makeServiceSpec("web", "v1", 6))
	s.runUntilSettled()
	s.addWorkers(silentWorker, 1, nil)
	s.setAvailability("worker-0", drain)
	// The third worker sends heartbeats, so it stays up, and reports no status. worker-1 has room for all tasks.
	for range time.Hour / time.Second {
		s.timeMs += 1000
		s.applyStatusUpdates(slices.DeleteFunc(s.listStatusUpdates(), func(statusUpdate *statepb.TaskStatusUpdate) bool {
			return store.GetWorkerIndex(statusUpdate.TaskId) == silentWorker
		})...)
	}
	drained := s.getWorker("worker-0")
	s.require(drained.TaskCount == 0, "worker-0 has %d tasks after one hour: %s", drained.TaskCount, drained.Message)
}
