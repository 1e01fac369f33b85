package store

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

var outdatedAgentProblem = &api.WorkerProblem{
	Scope:   api.ProblemScope_PROBLEM_SCOPE_SERVICE_NETWORKS,
	Message: "the agent's release cannot read this worker's route; upgrade the agent",
}

var unisolatedGuestsProblem = &api.WorkerProblem{
	Scope:   api.ProblemScope_PROBLEM_SCOPE_SERVICE_NETWORKS,
	Message: "the agent's release cannot isolate the guests of shared networks; upgrade the agent",
}

var copiedTunnelKeyProblem = &api.WorkerProblem{
	Scope:   api.ProblemScope_PROBLEM_SCOPE_SERVICE_NETWORKS,
	Message: "delete containers/wireguard.key and restart the agent: another worker has the same key",
}

// isOfOutdatedAgent reports whether tunnel, which may be nil, was stated by a release before feature level 5.
func isOfOutdatedAgent(tunnel *api.WorkerTunnel) bool {
	return tunnel != nil && !tunnel.SendsTaskNumbers
}

// HasOutdatedAgent reports whether w is a container worker whose agent cannot read routes on demand.
func (w *WorkerStatus) HasOutdatedAgent() bool {
	return runsContainers(w.Spec) && isOfOutdatedAgent(w.Tunnel)
}

// findRouteProblem returns why w has no route that the agent with condition can use, or nil.
func (st *Store) findRouteProblem(w *Worker, condition *statepb.WorkerCondition) *api.WorkerProblem {
	tunnel := condition.GetTunnel()
	if (w.HasIndexMAC || st.HasChosenRoutesOnDemand()) && isOfOutdatedAgent(tunnel) {
		return outdatedAgentProblem
	}
	if st.HasNetworkShares && isOfOutdatedAgent(tunnel) {
		return unisolatedGuestsProblem
	}
	// In a full mesh, the agent finds the other worker among its peers.
	if owner, found := st.WorkerSets.byTunnelKey.Get(string(tunnel.GetPublicKey())); found && owner != w.Index && st.HasChosenRoutesOnDemand() {
		return copiedTunnelKeyProblem
	}
	return nil
}
