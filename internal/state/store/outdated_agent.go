package store

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

var outdatedAgentProblem = &api.WorkerProblem{
	Scope:   api.ProblemScope_PROBLEM_SCOPE_SERVICE_NETWORKS,
	Message: "the agent's release cannot read this worker's route; upgrade the agent",
}

// isOfOutdatedAgent reports whether tunnel, which may be nil, was stated by a release before feature level 5.
func isOfOutdatedAgent(tunnel *api.WorkerTunnel) bool {
	return tunnel != nil && !tunnel.SendsTaskNumbers
}

// HasOutdatedAgent reports whether w is a container worker whose agent cannot read routes on demand.
func (w *WorkerStatus) HasOutdatedAgent() bool {
	return runsContainers(w.Spec) && isOfOutdatedAgent(w.Tunnel)
}

// findOutdatedAgentProblem returns a problem if the agent that has stated condition would not find the route of w, or nil.
func (st *Store) findOutdatedAgentProblem(w *Worker, condition *statepb.WorkerCondition) *api.WorkerProblem {
	if (w.HasIndexMAC || st.HasRoutesOnDemand()) && isOfOutdatedAgent(condition.GetTunnel()) {
		return outdatedAgentProblem
	}
	return nil
}
