package dispatcher

import (
	"errors"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// An agent before release 0.5.0 ignores the copies in its assignment, and would start their tasks on new, empty volumes. It may already
// have such an assignment on its disk, so it must get no lease once a later agent has given its worker a store.

var errOutdatedAgent = errors.New("the worker has a store of volumes, whose data an agent before release 0.5.0 would not find; upgrade the agent")

// predatesStores reports whether agent runs containers, and is of a release before 0.5.0, which states no architecture.
func predatesStores(agent *workerpb.AgentDescription) bool {
	return agent.GetRuntime() == api.Runtime_RUNTIME_CONTAINER && agent.GetArchitecture() == ""
}

// checkAgentRelease runs at the admission of worker and for each heartbeat, because the statement of the store may commit in between.
func (d *Dispatcher) checkAgentRelease(worker *workerStream) error {
	if !worker.predatesStores || !d.config.States.GetLatest().State.Fleet().RequiresStoreAgent(worker.index) {
		return nil
	}
	d.outdatedAgents.Store(worker.stream.PeerKey(), true)
	return errOutdatedAgent
}

// takeReleaseRefusal returns errOutdatedAgent once after checkAgentRelease has failed for the key of worker. Only the refusal of
// a greeting carries a reason to the agent's log, and a greeting does not show the release.
func (d *Dispatcher) takeReleaseRefusal(worker *workerStream) error {
	if _, found := d.outdatedAgents.LoadAndDelete(worker.stream.PeerKey()); found {
		return errOutdatedAgent
	}
	return nil
}
