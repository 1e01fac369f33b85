package orchestrator

import (
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

const codeConflict = api.ResultCode_RESULT_CODE_CONFLICT

func (s *simulation) attemptDeploy(service *api.ServiceSpec) (err error) {
	s.runBlock(func(o *Orchestrator) {
		_, err = o.DeployService(s.nextCommandID(), &api.DeployService{Spec: service}, s.resolveSecret)
	})
	return err
}

func makePublishingSpec(name string, replicas uint32, ports ...*api.Port) *api.ServiceSpec {
	service := makeDatabaseSpec("v1", replicas)
	service.Name, service.Task.Ports, service.Update = name, ports, &api.UpdatePolicy{FailureAction: actionRollback}
	return service
}

var ingressPort, hostPort = &api.Port{Target: 80, Ingress: 8080}, &api.Port{Target: 80, Published: 8080}

// newPortRemovalSimulation has begun an update of web that removes port.
func newPortRemovalSimulation(t reporter, port *api.Port) *simulation {
	s := newContainerSimulation(t, 2)
	s.deployService(makePublishingSpec("web", 1, port))
	s.runUntilSettled()
	s.deployService(makePublishingSpec("web", 1))
	s.runSteps(2)
	return s
}

func TestPortStaysReservedWhileARollbackCanRestoreIt(t *testing.T) {
	for _, ports := range [][2]*api.Port{{ingressPort, ingressPort}, {ingressPort, hostPort}, {hostPort, ingressPort}} {
		s, other := newPortRemovalSimulation(t, ports[0]), makePublishingSpec("other", 1, ports[1])
		s.requireRejection(s.attemptDeploy(other), codeConflict, `service "web"`)
		restored, err := decodeSnapshot(encodeSnapshot(s.fleet))
		s.requireNoError(err)
		s.fleet = restored
		s.requireRejection(s.attemptDeploy(other), codeConflict, `service "web"`)
		s.runUntilRolloutState(stateCompleted, 1)
		s.requireNoError(s.attemptDeploy(other))
	}
}

func TestHostPortOfAServiceWithoutTasksIsReserved(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployService(makePublishingSpec("web", 0, hostPort))
	s.requireRejection(s.attemptDeploy(makePublishingSpec("other", 1, ingressPort)), codeConflict,
		`ingress port 8080/tcp conflicts with host port 8080/tcp of service "web"`)
	s.requireNoError(s.attemptDeploy(makePublishingSpec("udp", 1, &api.Port{Target: 80, Ingress: 8080, Protocol: "udp"})))
	s.requireNoError(s.attemptDeploy(makePublishingSpec("shared", 0, hostPort)))
	s.runBlock(func(o *Orchestrator) {
		for _, name := range []string{"web", "shared"} {
			s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: name}))
		}
		s.submitDeploy(o, makePublishingSpec("other", 1, ingressPort))
	})
}

func TestAutomaticRollbackPausesIfItsPortWasTakenAtLevel3(t *testing.T) {
	s := newPortRemovalSimulation(level3Reporter{t}, ingressPort)
	s.deployService(makePublishingSpec("other", 1, ingressPort))
	s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(4) })
	s.failTask(s.listAssignedTasks("web")[0].GetId())
	s.requireRolloutState(statePaused)
	s.requireContains(s.getService("web").GetRolloutMessage(), "8080/tcp belongs to another service")
}

func TestHostPortsCountAgainstTheBudgetOfABlock(t *testing.T) {
	const serviceCount, portCount = 200, 128
	s := newContainerSimulation(t, 2)
	s.checked = false
	effects := s.runBlock(func(o *Orchestrator) {
		for index := range uint32(serviceCount) {
			var ports []*api.Port
			for number := range uint32(portCount) {
				ports = append(ports, &api.Port{Target: number + 1, Published: 1024 + index*portCount + number})
			}
			s.submitDeploy(o, makePublishingSpec(fmt.Sprintf("team-%d", index), 2, ports...))
		}
	})
	// Each port costs at least half as much as the write of a slot.
	available := blockBudget.foreground + serviceCount*blockBudget.perCommand + blockBudget.idleBacklog
	limit := available / (portCount * store.SlotWriteCost / 2)
	s.require(len(effects.TaskChanges) < min(limit, 2*serviceCount), "one block started %d tasks, expected fewer than %d", len(effects.TaskChanges), limit)
	s.runUntilSettled()
	s.require(s.fleet.store.Totals.Tasks.Running == 2*serviceCount, "the tasks are %+v", s.fleet.store.Totals.Tasks)
}
