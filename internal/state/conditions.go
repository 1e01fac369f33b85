package state

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// copyConditions returns the conditions of a report that are within the limits, without unknown fields.
func (c witnessController) copyConditions(conditions []*statepb.WorkerCondition) (copies []*statepb.WorkerCondition) {
	for _, condition := range statepb.LimitConditions(conditions, c.getSchemaLevel()) {
		if condition != nil && condition.SizeVT() <= c.getFormat().maxConditionBytes {
			copies = append(copies, c.getContextRules().copyCondition(condition))
		}
	}
	return copies
}

func (c currentContextRules) copyCondition(condition *statepb.WorkerCondition) *statepb.WorkerCondition {
	copied := &statepb.WorkerCondition{
		WorkerKey: condition.WorkerKey, LacksLease: condition.LacksLease, HasDuplicateAgent: condition.HasDuplicateAgent,
		CpuMillis: condition.CpuMillis, MemoryMib: condition.MemoryMib, Address: condition.Address, Runtime: condition.Runtime,
		LacksEngine: condition.LacksEngine, Tunnel: copyTunnel(condition.Tunnel), Problem: spec.NormalizeProblem(condition.Problem),
		HasStopped: condition.HasStopped, Architecture: condition.Architecture,
	}
	if !c.IsBelowLevel6() {
		copied.UnreadyTaskIds = statepb.LimitUnreadyTasks(condition.UnreadyTaskIds)
		if copied.Tunnel != nil {
			copied.Tunnel.IsSwitching = condition.Tunnel.IsSwitching
		}
	}
	if condition.VolumeStore != nil {
		copied.VolumeStore = spec.NormalizeStoreStatus(condition.VolumeStore)
	}
	return copied
}

func copyTunnel(tunnel *api.WorkerTunnel) *api.WorkerTunnel {
	if tunnel == nil {
		return nil
	}
	return &api.WorkerTunnel{PublicKey: tunnel.PublicKey, Port: tunnel.Port, SendsTaskNumbers: tunnel.SendsTaskNumbers, AppliedKind: tunnel.AppliedKind}
}

// applyConditions applies each condition that the recent reports of two managers hold. From feature level 6, it applies only the first
// for each worker: two pairs of managers that hold different ones would otherwise change the worker twice in every block.
func (c witnessController) applyConditions(reporters [certificate.ManagerCount]*statepb.Reporter) {
	isApplied := map[string]bool{}
	var byWorker [certificate.ManagerCount]map[string][]*statepb.WorkerCondition
	for index := 1; index < len(reporters); index++ {
		byWorker[index] = map[string][]*statepb.WorkerCondition{}
		for _, condition := range reporters[index].GetWorkerConditions() {
			byWorker[index][string(condition.WorkerKey)] = append(byWorker[index][string(condition.WorkerKey)], condition)
		}
	}
	for index, first := range reporters {
		for _, condition := range first.GetWorkerConditions() {
			if !isApplied[string(condition.WorkerKey)] && slices.ContainsFunc(byWorker[index+1:], func(second map[string][]*statepb.WorkerCondition) bool {
				return slices.ContainsFunc(second[string(condition.WorkerKey)], condition.EqualVT)
			}) {
				c.orchestrator.SetWorkerCondition(condition)
				isApplied[string(condition.WorkerKey)] = !c.IsBelowLevel6()
			}
		}
	}
}

// GetServingManagerMask returns a mask in which bit i is set if manager i has a recent report, and is not degraded.
func (s *State) GetServingManagerMask() (mask uint32) {
	for index := range certificate.ManagerCount {
		if reporter := s.witnesses.findRecentReporter(index); reporter != nil && !reporter.IsDegraded {
			mask |= 1 << index
		}
	}
	return mask
}
