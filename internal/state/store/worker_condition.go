package store

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// ApplyCondition returns the status of worker after condition. It ignores a capacity and address that would make the
// spec invalid, and a tunnel that is invalid or has the key of another worker.
func (st *Store) ApplyCondition(worker *Worker, condition *statepb.WorkerCondition) WorkerStatus {
	w := worker.WorkerStatus
	var runtimeProblem *api.WorkerProblem
	if st.causesKeyCollision(worker, condition) {
		runtimeProblem = keyCollisionProblem
	} else if st.getRules().needsRuntimeApproval(worker, condition) {
		runtimeProblem = unapprovedRuntimeProblem
	}
	problem := cmp.Or(runtimeProblem, st.findRouteProblem(worker, condition), spec.NormalizeProblem(condition.GetProblem()))
	if !problem.EqualVT(w.Problem) {
		w.Problem = problem
	}
	if tunnel := st.getRules().resolveAppliedTunnel(worker, condition.GetTunnel()); tunnel != nil && !tunnel.EqualVT(w.Tunnel) && st.isTunnelUsable(worker, tunnel) {
		w.Tunnel = tunnel
	}
	w.LacksLease, w.LacksEngine, w.HasDuplicateAgent = condition.GetLacksLease(), condition.GetLacksEngine(), condition.GetHasDuplicateAgent()
	w.StoreStatus = st.getRules().resolveStoreStatus(worker, condition.GetVolumeStore())
	if ids := condition.GetUnreadyTaskIds(); len(ids) == 0 {
		w.UnreadyTasks = nil
	} else if !slices.Equal(ids, w.UnreadyTasks.GetIds()) {
		w.UnreadyTasks = &statepb.TaskIDList{Ids: slices.Clone(ids)}
	}
	current := w.Spec
	cpuMillis, memoryMiB := cmp.Or(condition.GetCpuMillis(), current.GetCpuMillis()), cmp.Or(condition.GetMemoryMib(), current.GetMemoryMib())
	address, runtime := cmp.Or(condition.GetAddress(), current.GetAddress()), current.GetRuntime()
	if condition.Runtime != nil && runtimeProblem == nil {
		runtime = condition.GetRuntime()
	}
	architecture := current.GetArchitecture()
	if spec.IsKnownArchitecture(condition.GetArchitecture()) {
		architecture = condition.GetArchitecture()
	}
	if cpuMillis == current.GetCpuMillis() && memoryMiB == current.GetMemoryMib() && address == current.GetAddress() && runtime == current.GetRuntime() &&
		architecture == current.GetArchitecture() {
		return w
	}
	stated := current.CloneVT()
	stated.CpuMillis, stated.MemoryMib, stated.Address, stated.Runtime = cpuMillis, memoryMiB, address, runtime
	stated.Architecture = architecture
	if normalized, err := spec.NormalizeWorker(stated); err == nil {
		if w.Spec = normalized; runtime != current.GetRuntime() {
			w.HasIndexMAC = st.NeedsIndexMAC(normalized)
		}
	}
	return w
}

// runtimeLabel is the label with whose value "container" an administrator lets a worker become the first container worker.
const runtimeLabel = "quorate.runtime"

var unapprovedRuntimeProblem = &api.WorkerProblem{
	Message: "it would be the first worker to run containers, and so make every deploy select them; " +
		"'node update --label-add " + runtimeLabel + "=container' approves that",
}

// needsRuntimeApproval reports whether condition would make w the first container worker of a fleet that runs simulated tasks,
// without an administrator's approval. Each later deploy would turn its service into containers, for good.
func (st currentRules) needsRuntimeApproval(w *Worker, condition *statepb.WorkerCondition) bool {
	isFirst := condition.GetRuntime() == api.Runtime_RUNTIME_CONTAINER && st.Workers.Len() > 1 && st.WorkerSets.CountContainerWorkers() == 0
	return isFirst && api.GetLabel(w.Spec.GetLabels(), runtimeLabel) != "container"
}

// AwaitsRuntimeApproval reports whether the agent of w has another runtime than the cluster has accepted, and so gets no task.
func (st *Store) AwaitsRuntimeApproval(w *Worker) bool {
	message := w.Problem.GetMessage()
	return (message == unapprovedRuntimeProblem.Message || message == keyCollisionProblem.Message) && !st.IsBelowLevel4()
}

// NeedsCondition reports whether condition would change the worker with index.
func (st *Store) NeedsCondition(index uint32, condition *statepb.WorkerCondition) bool {
	w := st.Workers.Get(index)
	return w != nil && st.ApplyCondition(w, condition) != w.WorkerStatus
}

// IsBypassed reports whether the condition of w moves its unstarted tasks, and ends every wait for its stops.
//
// From feature level 4, a missing lease only excludes w from placement, which is reversible. Two unrenewed reports
// establish it, so it can commit after w has regained the lease and started tasks. If it lasts, w is evicted.
func (st *Store) IsBypassed(w *Worker) bool {
	return w.LacksEngine || (w.LacksLease && st.IsBelowLevel4())
}

// IsEvictedOrBypassed reports whether no slot waits any longer for w to start or stop a task.
func (st *Store) IsEvictedOrBypassed(w *Worker) bool { return w.Evicted || st.IsBypassed(w) }

// isTunnelUsable keeps a compromised worker from redirecting the traffic of another one by stating that one's key.
func (st *Store) isTunnelUsable(w *Worker, tunnel *api.WorkerTunnel) bool {
	if spec.ValidateTunnel(tunnel) != nil {
		return false
	}
	index, found := st.WorkerSets.byTunnelKey.Get(string(tunnel.PublicKey))
	return !found || index == w.Index
}

// IsBlockedByProblem reports whether the problem of w, if it has one, keeps new tasks of template away.
func (w *WorkerStatus) IsBlockedByProblem(template *Template) bool {
	if w.Problem == nil {
		return false
	}
	if w.Problem.BlocksStandIns && !template.IsContainer || w.Problem.BlocksSecretFiles && template.Spec.HasSecretFiles() {
		return true
	}
	scope := spec.GetBlockingScope(template.Spec)
	return scope != api.ProblemScope_PROBLEM_SCOPE_UNSPECIFIED && w.Problem.Scope >= scope
}

// The descriptions of the conditions, for events and queries.
const (
	MissingLeaseMessage   = "the agent reaches fewer than three managers, so it starts and stops no task"
	MissingEngineMessage  = "the container engine does not respond, so the agent starts and stops no task"
	DuplicateAgentMessage = "the managers have refused a second agent with this worker's key: its data directory was copied"
)
