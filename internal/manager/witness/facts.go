package witness

import (
	"bytes"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state"
)

// A block holds only a manager's newest report, so the next report repeats a fact
// unless a block has proposed the first. If that block does not commit, every report repeats the fact until
// the committed state has it. A lying leader can therefore delay a fact only once.

// sentReport lists the facts of a report that has not committed.
type sentReport struct {
	sequence uint64
	facts    []factReference
}

type factReference struct {
	observed *observation
	taskID   uint64
}

// Draft describes the report for which CollectFacts selects facts.
type Draft struct {
	Committed *state.State
	Signer    int
	// Sequence exceeds that of every earlier report with facts.
	Sequence uint64
	// ProposedSequence is that of the signer's newest report that any block has held, committed or not.
	ProposedSequence uint64
	// IsSmall keeps the report within GetSmallReportBytes.
	IsSmall bool
	// ReducedFacts is subtracted from MaxReportFacts.
	ReducedFacts int
}

// GetSmallReportBytes returns the largest encoded size of a small report about workerCount workers.
func GetSmallReportBytes(workerCount int) int {
	const maxIndexBytes, maxScalarBytes = 3, 64
	return smallReportFactBytes + maxIndexBytes*min(workerCount, 2*MaxReportWorkers) + maxScalarBytes +
		api.MaxConditionBytes*min(workerCount, api.MaxReportConditions)
}

// factCollector accumulates the facts of one report.
type factCollector struct {
	Draft
	facts      []*api.TaskFact
	references []factReference
	// remainingBytes is the capacity left for facts.
	remainingBytes int
	isFull         bool
}

// HasUnsettledWorkers reports whether CollectFacts may have something to return, now or after a further commit.
func (w *Witness) HasUnsettledWorkers() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.queue)+len(w.reports) > 0
}

// CollectFacts returns the facts of the next report, up to its limits. If there are any, the caller must sign that
// report. Calls must not overlap.
func (w *Witness) CollectFacts(draft Draft) []*api.TaskFact {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.settleReports(draft)
	collector := factCollector{Draft: draft, remainingBytes: maxReportFactBytes}
	if draft.IsSmall {
		collector.remainingBytes = smallReportFactBytes
	}
	for remaining := len(w.queue); remaining > 0 && !collector.isFull; remaining-- {
		observed := w.queue[0]
		w.queue, observed.isQueued = w.queue[1:], false
		if !collector.examineWorker(observed) {
			w.enqueueWorker(observed)
		}
		w.yieldMutex()
	}
	if len(collector.references) > 0 {
		w.reports = append(w.reports, sentReport{draft.Sequence, collector.references})
	}
	return collector.facts
}

// settleReports forgets the reports that can no longer commit, or that draft supersedes before any block has held
// them, and queues those of their facts that the committed state still needs.
func (w *Witness) settleReports(draft Draft) {
	committedSequence := draft.Committed.GetReportSequence(draft.Signer)
	w.reports = slices.DeleteFunc(w.reports, func(report sentReport) bool {
		isOutdated := report.sequence <= committedSequence
		if !isOutdated && report.sequence <= draft.ProposedSequence {
			return false
		}
		for _, reference := range report.facts {
			observed := reference.observed
			switch pending := observed.facts[reference.taskID]; {
			case pending.sequence != report.sequence:
				// The worker has sent a newer fact.
			case !draft.Committed.NeedsFact(draft.Signer, observed.index, pending.fact):
				delete(observed.facts, reference.taskID)
			default:
				pending.isRepeated = isOutdated
				observed.enqueueFact(pending)
				w.enqueueWorker(observed)
			}
		}
		return true
	})
}

// examineWorker adds the queued facts of a worker that the committed state needs, and reports whether nothing is left
// to examine until the worker's next status.
func (c *factCollector) examineWorker(o *observation) (isFinished bool) {
	workers := c.Committed.Fleet()
	if !bytes.Equal(workers.GetWorkerSpec(o.index).GetKey(), o.key[:]) {
		var found bool
		if o.index, found = workers.FindWorkerByKey(o.key); !found {
			return true
		}
	}
	committedCounter := workers.GetChangeCounter(o.index)
	if committedCounter != o.examinedCounter {
		o.examinedCounter = committedCounter
		for _, pending := range o.facts {
			if pending.sequence == 0 {
				o.enqueueFact(pending)
			}
		}
	}
	o.inferExits(c.Committed, c.Signer)
	o.queuedTasks = slices.DeleteFunc(o.queuedTasks, func(taskID uint64) bool { return !c.isFull && c.examineFact(o, taskID) })
	return len(o.queuedTasks) == 0 && o.changeCounter <= committedCounter
}

// examineFact adds, defers or drops the queued fact of a task, and reports whether it leaves the queue.
func (c *factCollector) examineFact(o *observation, taskID uint64) (isDequeued bool) {
	pending := o.facts[taskID]
	if progress, _ := c.Committed.Fleet().GetTaskProgress(taskID); progress.Stopping && pending.fact.Exited {
		// The outcome of a task that was told to stop decides nothing, and is most of the fact's bytes.
		pending.fact = &api.TaskFact{TaskId: taskID, Exited: true}
	}
	if c.Committed.NeedsFact(c.Signer, o.index, pending.fact) {
		c.remainingBytes -= pending.fact.SizeVT() + factFramingBytes
		if c.isFull = c.remainingBytes < 0 || len(c.facts) == MaxReportFacts-c.ReducedFacts; c.isFull {
			return false
		}
		if c.facts = append(c.facts, pending.fact); pending.isRepeated {
			return false
		}
		pending.sequence, c.references = c.Sequence, append(c.references, factReference{o, taskID})
	} else if pending.changeCounter <= o.examinedCounter {
		delete(o.facts, taskID)
		return true
	}
	pending.isQueued = false
	o.facts[taskID] = pending
	return true
}

// inferExits adds an exit for each stopping task that the worker knows to be removed and does not run. A worker
// that never saw the task, or has forgotten it, sends no fact of its own.
func (o *observation) inferExits(committed *state.State, signer int) {
	for taskID, removedAtCounter := range committed.Fleet().ListStoppingTasks(o.index) {
		if _, isLive := o.liveTasks[taskID]; isLive || removedAtCounter > o.changeCounter || o.facts[taskID].fact.GetExited() {
			continue
		}
		if exit := (&api.TaskFact{TaskId: taskID, Exited: true}); committed.NeedsFact(signer, o.index, exit) {
			o.addFact(exit)
		}
	}
}
