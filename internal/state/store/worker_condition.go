package store

import (
	"cmp"

	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// ApplyCondition returns w after condition. It ignores a capacity and address that would make the spec invalid.
func (w WorkerStatus) ApplyCondition(condition *statepb.WorkerCondition) WorkerStatus {
	w.LacksLease, w.LacksEngine, w.HasDuplicateAgent = condition.GetLacksLease(), condition.GetLacksEngine(), condition.GetHasDuplicateAgent()
	current := w.Spec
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
		w.Spec = normalized
	}
	return w
}

// NeedsCondition reports whether condition would change the worker with index.
func (st *Store) NeedsCondition(index uint32, condition *statepb.WorkerCondition) bool {
	w := st.Workers.Get(index)
	return w != nil && w.ApplyCondition(condition) != w.WorkerStatus
}

// The descriptions of the conditions, for events and queries.
const (
	MissingLeaseMessage   = "the agent reaches fewer than three managers, so it starts and stops no task"
	MissingEngineMessage  = "the container engine does not respond, so the agent starts and stops no task"
	DuplicateAgentMessage = "the managers have refused a second agent with this worker's key: its data directory was copied"
)
