package fleet

import (
	"cmp"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// applyCondition returns w after condition. It ignores a capacity and address that would make the spec invalid.
func (w workerStatus) applyCondition(condition *statepb.WorkerCondition) workerStatus {
	w.lacksLease, w.lacksEngine, w.hasDuplicateAgent = condition.GetLacksLease(), condition.GetLacksEngine(), condition.GetHasDuplicateAgent()
	current := w.spec
	cpuMillis, memoryMiB := cmp.Or(condition.GetCpuMillis(), current.GetCpuMillis()), cmp.Or(condition.GetMemoryMib(), current.GetMemoryMib())
	address, runtime := cmp.Or(condition.GetAddress(), current.GetAddress()), current.GetRuntime()
	if condition.Runtime != nil {
		runtime = condition.GetRuntime()
	}
	if cpuMillis == current.GetCpuMillis() && memoryMiB == current.GetMemoryMib() && address == current.GetAddress() && runtime == current.GetRuntime() {
		return w
	}
	stated := current.CloneVT()
	stated.CpuMillis, stated.MemoryMib, stated.Address, stated.Runtime = cpuMillis, memoryMiB, address, runtime
	if normalized, err := spec.NormalizeWorker(stated); err == nil {
		w.spec = normalized
	}
	return w
}

// NeedsCondition reports whether condition would change the worker with index.
func (f *Fleet) NeedsCondition(index uint32, condition *statepb.WorkerCondition) bool {
	w := f.workers.Get(index)
	return w != nil && w.applyCondition(condition) != w.workerStatus
}

// SetWorkerCondition applies a confirmed condition. It ignores an unknown worker. Tasks keep running on a worker whose
// capacity has fallen below their reservations.
func (f *Fleet) SetWorkerCondition(condition *statepb.WorkerCondition) {
	index, found := f.workersByKey.Get(string(condition.GetWorkerKey()))
	if !found || !f.NeedsCondition(index, condition) {
		return
	}
	w := f.editWorker(index)
	next, name := w.applyCondition(condition), w.spec.GetName()
	if next.spec != w.spec {
		next.relabeled = true
		f.emitEvent("worker.reconfigured", name, stable.Sprintf("cpu_millis %d, memory_mib %d, address %q",
			next.spec.GetCpuMillis(), next.spec.GetMemoryMib(), next.spec.GetAddress()))
	}
	if next.lacksLease && !w.lacksLease {
		f.emitEvent("worker.lease-lost", name, missingLeaseMessage)
	}
	if next.lacksEngine && !w.lacksEngine {
		f.emitEvent("worker.engine-lost", name, missingEngineMessage)
	}
	if next.hasDuplicateAgent && !w.hasDuplicateAgent {
		f.emitEvent("worker.duplicate-agent", name, duplicateAgentMessage)
	}
	if next.reviewCause == nil {
		next.reviewCause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_WORKER_UP, Worker: name}
	}
	f.setWorkerStatus(w, next)
	w.reserveResources(resources{}, 0)
	f.publishLoad(w)
}

// reserveResources adds count times demand to the reservations of w. A negative count releases it.
func (w *worker) reserveResources(demand resources, count int) {
	w.reserved.subtract(demand, -count)
	w.free = w.getCapacity()
	w.free.subtract(resources{min(w.reserved.cpuMillis, w.free.cpuMillis), min(w.reserved.memoryMiB, w.free.memoryMiB), w.reserved.specKiB}, 1)
}

const (
	missingLeaseMessage   = "the agent reaches fewer than three managers, so it starts and stops no task"
	missingEngineMessage  = "the container engine does not respond, so the agent starts and stops no task"
	duplicateAgentMessage = "the managers have refused a second agent with this worker's key: its data directory was copied"
)

// explainCondition returns what an operator must repair on the worker, or "".
func (w *worker) explainCondition() string {
	switch {
	case w.hasDuplicateAgent:
		return duplicateAgentMessage
	case w.lacksLease:
		return missingLeaseMessage
	case w.lacksEngine:
		return missingEngineMessage
	case !w.getCapacity().covers(w.reserved):
		return "the tasks reserve more CPU or memory than the worker now has"
	}
	return ""
}

// ListStartedTasks returns, in order, the IDs above afterID of the assigned tasks of a worker whose start is confirmed.
func (f *Fleet) ListStartedTasks(index uint32, afterID uint64) (ids []uint64) {
	for _, t := range f.workers.Get(index).tasks {
		if t.id > afterID && t.started && !t.isStopping() {
			ids = append(ids, t.id)
		}
	}
	return ids
}
