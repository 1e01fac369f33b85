package orchestrator

import (
	"cmp"

	"github.com/quorate/quorate/internal/state/store"
)

// getDeployer returns "" if s is nil, or its current revision was made below feature level 5.
func getDeployer(s *store.Service) string {
	if s == nil {
		return ""
	}
	return s.Config.Deployer
}

// attributeEvents names the worker with workerIndex as the cause of the block's events from firstEventIndex on.
func (e *effectRecorder) attributeEvents(firstEventIndex int, workerIndex uint32) {
	for index := firstEventIndex; index < len(e.events); index++ {
		e.events[index].ReportingWorker = e.store.Workers.Get(workerIndex).Spec.GetName()
	}
}

// GetEventOwner returns the operator to which the change's event is charged: the signer of the command that caused it,
// or else the deployer of the service, such as for a crash.
func (c *TaskChange) GetEventOwner() string { return cmp.Or(c.origin.GetSigner(), c.deployer) }
