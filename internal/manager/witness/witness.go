// Package witness turns what one manager hears from workers into the content of its reports.
//
// Heartbeats only update a timestamp here. A report holds just what the committed state lacks, so a steady
// fleet adds nothing to consensus.
package witness

import (
	"fmt"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

// pendingFact is a fact that the committed state may still need.
type pendingFact struct {
	fact *api.TaskFact
	// changeCounter is the worker's when it sent the fact. Until the committed state has reached it, the state
	// may not know the task.
	changeCounter uint64
	reported      bool
	// isSigned means that the fact reaches the state in the worker's own statement, and needs no report.
	isSigned bool
}

// observation is what the manager has heard from one worker.
type observation struct {
	key     certificate.PublicKey
	heardAt time.Time
	// firstScanAt starts the silence of a worker that has never been heard.
	firstScanAt   time.Time
	changeCounter uint64
	liveTasks     map[uint64]struct{}
	facts         map[uint64]pendingFact
}

// Witness is safe for concurrent use.
type Witness struct {
	mutex        sync.Mutex
	observations map[certificate.PublicKey]*observation
	// unsettled holds the workers whose newest status is not yet fully in the committed state.
	unsettled map[*observation]struct{}

	scannedAt, graceStartedAt   time.Time
	silentWorkers, heardWorkers []uint32
}

// New returns a witness that has heard nothing.
func New() *Witness {
	return &Witness{observations: map[certificate.PublicKey]*observation{}, unsettled: map[*observation]struct{}{}}
}

func (w *Witness) getObservation(key certificate.PublicKey) *observation {
	observed := w.observations[key]
	if observed == nil {
		observed = &observation{key: key}
		w.observations[key] = observed
	}
	return observed
}

// RecordHeartbeat notes that the worker with key is up.
func (w *Witness) RecordHeartbeat(key certificate.PublicKey, now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.getObservation(key).heardAt = now
}

// RecordStatus stores the facts of the worker with key. A status past a limit changes nothing.
func (w *Witness) RecordStatus(key certificate.PublicKey, status *api.WorkerStatus) error {
	for _, fact := range status.Facts {
		if len(fact.Message) > api.MaxFactMessageBytes {
			return fmt.Errorf("fact of task %d has a message of %d bytes, limit %d", fact.TaskId, len(fact.Message), api.MaxFactMessageBytes)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	observed := w.getObservation(key)
	isFirst := status.Complete || observed.facts == nil
	taskCount := len(status.Facts)
	if !isFirst {
		taskCount += max(len(observed.facts), len(observed.liveTasks))
	}
	if taskCount > maxWorkerTasks {
		return fmt.Errorf("worker reports %d tasks, limit %d", taskCount, maxWorkerTasks)
	}
	if isFirst {
		observed.facts, observed.liveTasks = map[uint64]pendingFact{}, map[uint64]struct{}{}
	}
	observed.changeCounter = status.ChangeCounter
	for _, fact := range status.Facts {
		// The copy drops unknown fields, through which a worker could inflate the report.
		observed.facts[fact.TaskId] = pendingFact{changeCounter: status.ChangeCounter, isSigned: !status.Complete, fact: &api.TaskFact{
			TaskId: fact.TaskId, Started: fact.Started, Healthy: fact.Healthy,
			Exited: fact.Exited, ExitCode: fact.ExitCode, Message: fact.Message,
		}}
		if fact.Started && !fact.Exited {
			observed.liveTasks[fact.TaskId] = struct{}{}
		} else {
			delete(observed.liveTasks, fact.TaskId)
		}
	}
	w.unsettled[observed] = struct{}{}
	return nil
}

// HasUnsettledWorkers reports whether CollectFacts may have something to return.
func (w *Witness) HasUnsettledWorkers() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.unsettled) > 0
}

// CollectFacts returns the facts that committed needs from manager signer, up to the limits of one report, and
// whether any of them is returned for the first time.
func (w *Witness) CollectFacts(committed *state.State, signer int) (facts []*api.TaskFact, hasNewFact bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	byteCount := 0
	for observed := range w.unsettled {
		workerIndex, found := committed.Fleet().FindWorkerByKey(observed.key)
		if !found {
			delete(w.unsettled, observed)
			continue
		}
		committedCounter := committed.Fleet().GetChangeCounter(workerIndex)
		observed.inferExits(committed, signer, workerIndex)
		for taskID, pending := range observed.facts {
			if !committed.NeedsFact(signer, workerIndex, pending.fact) {
				if pending.changeCounter <= committedCounter {
					delete(observed.facts, taskID)
				}
				continue
			}
			if pending.isSigned {
				continue
			}
			if byteCount += pending.fact.SizeVT() + 3; byteCount > maxReportFactBytes || len(facts) == MaxReportFacts {
				return facts, hasNewFact
			}
			facts = append(facts, pending.fact)
			if !pending.reported {
				pending.reported, hasNewFact = true, true
				observed.facts[taskID] = pending
			}
		}
		if len(observed.facts) == 0 && observed.changeCounter <= committedCounter {
			delete(w.unsettled, observed)
		}
	}
	return facts, hasNewFact
}

// inferExits adds an exit for each stopping task that the worker knows to be removed and does not run. A worker
// that never saw the task, or has forgotten it, sends no fact of its own.
func (o *observation) inferExits(committed *state.State, signer int, workerIndex uint32) {
	for taskID, removedAtCounter := range committed.Fleet().ListStoppingTasks(workerIndex) {
		if _, isLive := o.liveTasks[taskID]; isLive || removedAtCounter > o.changeCounter || o.facts[taskID].fact.GetExited() {
			continue
		}
		if exit := (&api.TaskFact{TaskId: taskID, Exited: true}); committed.NeedsFact(signer, workerIndex, exit) {
			o.facts[taskID] = pendingFact{fact: exit, changeCounter: o.changeCounter}
		}
	}
}
