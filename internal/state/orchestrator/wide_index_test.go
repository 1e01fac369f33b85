package orchestrator

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/store"
)

// newFullNarrowSimulation has as many workers as the narrow layout has indexes. Its blocks are not checked.
func newFullNarrowSimulation(t reporter) *simulation {
	s := newSimulation(t)
	s.checked = false
	s.runBlock(func(o *Orchestrator) {
		for index := range uint32(store.MaxNarrowWorkers) {
			name := fmt.Sprint("filler-", index)
			key := sha256.Sum256([]byte(name))
			o.store.InsertWorker(index, store.WorkerStatus{Spec: &api.WorkerSpec{Name: name, Key: key[:], Region: "filler", CpuMillis: 1000, MemoryMib: 1024}})
		}
	})
	return s
}

func TestLevel4HasNoWideWorkerIndexes(t *testing.T) {
	t.Parallel()
	s := newFullNarrowSimulation(level4Reporter{t})
	s.runBlock(func(o *Orchestrator) {
		_, err := o.AddWorker(s.nextCommandID(), makeWorkerSpec(0))
		s.requireRejection(err, api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "its quota of 65536 workers")
	})
}

func TestWideLayoutKeepsTasksProofsAndSnapshots(t *testing.T) {
	t.Parallel()
	s := newFullNarrowSimulation(t)
	s.deployService(makeServiceSpec("narrow", "v1", 1))
	s.runUntilSettled()
	narrowID := s.listTasks("narrow")[0].Id
	s.require(narrowID < 1<<32, "the task ID %d is wide", narrowID)

	s.addWorkers(0, 2, nil)
	service := makeServiceSpec("wide", "v1", 1)
	service.Task.CpuMillis = 2000
	s.deployService(service)
	wideID := s.listTasks("wide")[0].Id
	s.require(wideID > narrowID && store.GetWorkerIndex(wideID) >= store.MaxNarrowWorkers, "the task ID is %d", wideID)
	s.require(store.GetTaskSequence(wideID) == store.GetTaskSequence(narrowID)+1, "the sequence of task %d has a gap", wideID)
	s.require(s.fleet.store.FindTask(narrowID).IsReady(), "the earlier task has changed")

	restored, err := decodeSnapshot(encodeSnapshot(s.fleet))
	s.requireNoError(err)
	for _, id := range []uint64{narrowID, wideID} {
		assignment, encoded, path := newReader(restored).GetAssignment(store.GetWorkerIndex(id))
		s.requireNoError(certificate.VerifyMerkleProof(s.fleet.store.Trees.AssignmentsRoot(), encoded, path))
		s.require(assignment.Tasks[0].Id == id, "the assignment lacks task %d", id)
	}

	// The worker with the wide index reports nothing, so the timeout must replace its task.
	for range 1800 {
		s.timeMs += 1000
		s.runBlock(nil)
	}
	s.require(s.fleet.store.FindTask(wideID).IsStopping(), "task %d has not timed out", wideID)
}
