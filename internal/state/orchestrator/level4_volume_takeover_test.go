package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
)

func TestTakeoverByAJobKeepsTheSlotNumber(t *testing.T) {
	s := newLevel4Simulation(t, 3)
	for _, replicas := range []uint32{1, 2, 1} {
		s.deployAndSettle(makeDatabaseSpec("v1", replicas))
	}
	s.deployAndSettle(constrainSpec(makeRenamedSpec("other", secondMount, bindMount), "worker-1"))
	s.deployAndSettle(makeDatabaseSpec("v1", 1, &api.Mount{Source: "db-{{.Task.Slot}}", Target: "/slot"}, bindMount))
	before := s.listAssignedTasks("db")[0]
	s.require(before.GetSlot() == 2, "db has the task {%v}, expected slot 2", before)
	s.scaleService("db", 0)
	s.runUntilSettled()
	job := makeJobSpec(&api.Mount{Source: "db-2", Target: "/slot"})
	job.Task.Container.Mounts = append(job.Task.Container.Mounts, bindMount)
	s.deployAndSettle(job)
	s.exitTask(s.requireWorker("job", before.GetWorker()), 0)
	s.scaleService("db", 1)
	after := s.requireWorker("db", before.GetWorker())
	s.require(after.Slot == 2, "db has slot %d, expected 2", after.Slot)
}

func TestTakeoverWaitsDespiteAServiceThatWasRemovedEarlier(t *testing.T) {
	for _, mount := range []*api.Mount{localMount, bindMount} {
		for _, worker := range []string{"worker-0", "worker-1"} {
			s := newLevel4Simulation(t, 3)
			s.deployServices(constrainSpec(makeRenamedSpec("old", mount), "worker-0"), constrainSpec(makeRenamedSpec("db", mount), worker))
			s.runUntilSettled()
			s.removeServiceAndSettle("old")
			s.deployAndSettle(makeRenamedSpec("postgres", mount))
			s.requirePending("postgres", "another service writes volume")
		}
	}
}

func TestTakeoverOfAHostPathIgnoresVolumesNamedAfterTheService(t *testing.T) {
	for _, formatSource := range []func(string, string) string{
		api.FormatImageVolumeName, func(string, string) string { return "{{.Service.Name}}-logs" },
	} {
		s := newDatabaseSimulation(t, bindMount, &api.Mount{Source: formatSource("db", "/logs"), Target: "/logs"})
		s.deployAndSettle(makeRenamedSpec("mongo", bindMount, &api.Mount{Source: formatSource("mongo", "/logs"), Target: "/logs"}))
		s.requirePending("mongo", "another service writes volume")
		s.removeServiceAndSettle("db")
		s.requireWorker("mongo", "worker-0")
	}
}

func TestTakeoverOfAHostPathByAnEarlierNameWaitsForASelection(t *testing.T) {
	s, logMount := newLevel4Simulation(t, 3), &api.Mount{Source: "{{.Service.Name}}-logs", Target: "/logs"}
	s.deployAndSettle(constrainSpec(makeRenamedSpec("db", bindMount, logMount), "worker-0"))
	s.deployAndSettle(constrainSpec(makeRenamedSpec("next", bindMount, logMount), "worker-1"))
	s.removeServiceAndSettle("db")
	s.removeServiceAndSettle("next")
	s.deployAndSettle(makeRenamedSpec("db", bindMount, logMount))
	s.requirePending("db", "different copies")
	s.moveService("db", "worker-1")
	s.requireWorker("db", "worker-1")
}

// requireWaitForGreen scales blue up, and checks that it starts only after the removal of green.
func (s *simulation) requireWaitForGreen(replicas uint32) {
	s.t.Helper()
	s.scaleService("blue", replicas)
	s.runFor(30)
	s.requirePending("blue", "another service writes volume")
	s.requireWorker("green", "worker-0")
	s.removeServiceAndSettle("green")
	s.require(s.getService("blue").GetRunningTasks() == replicas, "blue has the tasks %v, expected %d running", s.listTasks("blue"), replicas)
}

func TestTakeoverByFewerReplicasDelaysAllSlots(t *testing.T) {
	for _, mount := range []*api.Mount{localMount, sharedMount} {
		t.Run(mount.Source, func(t *testing.T) {
			s, blue, green := newLevel4Simulation(t, 1), makeDatabaseSpec("v1", 2, mount), makeDatabaseSpec("v1", 0, mount)
			blue.Name, green.Name = "blue", "green"
			s.deployAndSettle(blue)
			s.deployAndSettle(green)
			s.scaleService("blue", 0)
			s.runUntilSettled()
			s.scaleService("green", 1)
			s.runUntilSettled()
			s.requireWaitForGreen(3)
		})
	}
}

func TestTakeoverByAServiceOfTheSameDeployDelaysAScaleUp(t *testing.T) {
	s, green := newLevel4Simulation(t, 1), makeDatabaseSpec("v1", 0, localMount)
	green.Name = "green"
	s.deployServices(makeRenamedSpec("blue", localMount), green)
	s.runUntilSettled()
	s.scaleService("blue", 0)
	s.scaleService("green", 1)
	s.runUntilSettled()
	s.requireWaitForGreen(1)
}

func TestTakeoverWithReorderedVariablesDelaysAScaleUp(t *testing.T) {
	s, blue, green := newLevel4Simulation(t, 1), makeRenamedSpec("blue", sharedMount), makeRenamedSpec("green", sharedMount)
	blue.Task.Env, green.Task.Env = []string{"A=1", "B=2"}, []string{"B=2", "A=1"}
	s.deployAndSettle(blue)
	s.scaleService("blue", 0)
	s.deployAndSettle(green)
	s.requireWaitForGreen(1)
}

func TestTakeoverOutlastsTheFirstSlotOfTheReceiver(t *testing.T) {
	s := newDatabaseSimulation(t, sharedMount)
	s.scaleService("db", 0)
	s.deployAndSettle(makeRenamedSpec("green", sharedMount))
	for _, replicas := range []uint32{2, 1} {
		s.scaleService("green", replicas)
		s.runUntilSettled()
	}
	s.requireOnlySlot("green", 2)
	s.scaleService("db", 1)
	s.requirePending("db", "another service writes volume")
}

func TestTakeoverOfAHostPathByAGlobalServiceWaitsForTheRemoval(t *testing.T) {
	s, service := newLevel4Simulation(t, 1), makeGlobalSpec("agent", "worker-0", bindMount)
	s.deployAndSettle(service)
	sibling := service.CloneVT()
	sibling.Name, sibling.Task.Env = "sibling", []string{"TENANT=second"}
	s.deployAndSettle(sibling)
	s.requireWorker("sibling", "worker-0")
	service.Name = "renamed"
	s.deployAndSettle(service)
	s.requirePending("renamed", "another service writes volume")
	s.removeServiceAndSettle("agent")
	s.requireWorker("renamed", "worker-0")
}

func TestTakeoverWithANewArgumentDelaysAScaleUp(t *testing.T) {
	s, blue, green := newLevel4Simulation(t, 1), makeRenamedSpec("blue", localMount), makeRenamedSpec("green", localMount)
	green.Replicas = new(uint32(0))
	s.deployServices(blue, green)
	s.runUntilSettled()
	blue.Replicas, green.Replicas = green.Replicas, blue.Replicas
	s.deployServices(addArgument(blue), addArgument(green))
	s.runUntilSettled()
	s.requireWaitForGreen(1)
}
