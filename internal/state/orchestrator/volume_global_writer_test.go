package orchestrator

import "testing"

func TestLostTaskOfAGlobalServiceDoesNotBlockItsSharedVolume(t *testing.T) {
	s, agent := newContainerSimulation(t, 3), makeGlobalSpec("agent", "", sharedMount)
	agent.Placement = nil
	s.deployAndSettle(agent)
	s.setWorkersDown(true, 2)
	s.passEvictionDelay()
	s.deployService(makeNamedSpec("web", sharedMount))
	s.require(len(s.listAssignedTasks("web")) == 1, "web is %v, expected one task", s.getService("web"))
}
