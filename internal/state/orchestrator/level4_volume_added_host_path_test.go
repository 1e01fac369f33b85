package orchestrator

import (
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

// newHostPathSimulation has blue with bindMount and green with localMount, on two workers and with one program.
func newHostPathSimulation(t *testing.T) *simulation {
	s := newLevel4Simulation(t, 2)
	s.deployServices(makeRenamedSpec("blue", bindMount), makeRenamedSpec("green", localMount))
	s.runUntilSettled()
	s.requireWorker("blue", "worker-0")
	s.requireWorker("green", "worker-1")
	return s
}

func makeHostPathReceiverSpec() *api.ServiceSpec {
	mount := bindMount.CloneVT()
	mount.Target = "/received"
	return makeRenamedSpec("green", localMount, mount)
}

func TestWaitForAReceivedHostPathOutlastsTheRevisionHistory(t *testing.T) {
	s := newHostPathSimulation(t)
	s.replaceService("blue", makeHostPathReceiverSpec())
	for index := range 12 {
		green := makeHostPathReceiverSpec()
		green.Task.Env = []string{fmt.Sprint("INDEX=", index)}
		s.runFor(1)
		s.deployService(green)
	}
	s.runFor(60)
	s.require(s.getService("green").GetUpdatedTasks() == 0, "green has the tasks %v, expected no updated one", s.listTasks("green"))
}

func TestUpdateWaitsForTheHostPathOfAServiceThatWasScaledDown(t *testing.T) {
	for _, target := range []string{"worker-0", "worker-1"} {
		s := newHostPathSimulation(t)
		s.scaleService("blue", 0)
		s.runFor(30)
		s.replaceService("blue", makeHostPathReceiverSpec())
		s.runFor(60)
		s.require(s.getService("green").GetUpdatedTasks() == 0, "green has the tasks %v, expected no updated one", s.listTasks("green"))
		s.requireWorker("green", "worker-1")
		s.moveService("green", target)
		s.runFor(60)
		s.require(s.getService("green").GetUpdatedTasks() == 1, "green has the tasks %v, expected an updated one", s.listTasks("green"))
	}
}

func TestUpdateWaitsForTheHostPathOfAServiceWithoutReplicas(t *testing.T) {
	s := newHostPathSimulation(t)
	s.scaleService("blue", 0)
	s.runFor(30)
	s.deployService(makeHostPathReceiverSpec())
	s.runFor(60)
	knownissue.ExpectFailure(t, "LOSS-62", s.checkTasks(s.getService("green").GetUpdatedTasks() == 0, "no updated task of green"))
}

func TestUpdateAdoptsTheLogDirectoryOfARemovedCanary(t *testing.T) {
	s := newHostPathSimulation(t)
	s.replaceService("blue", makeHostPathReceiverSpec())
	s.runFor(60)
	knownissue.ExpectFailure(t, "TASK-62", s.checkTasks(s.getService("green").GetUpdatedTasks() == 1, "an updated task of green"))
}

func TestUpdateWaitsForTheHostPathOfAReplicaThatWasScaledDown(t *testing.T) {
	s := newLevel4Simulation(t, 3)
	blue, green, receiver := makeRenamedSpec("blue", bindMount), makeRenamedSpec("green", localMount), makeHostPathReceiverSpec()
	s.deployServices(constrainSpec(blue.CloneVT(), "worker-0"), constrainSpec(green.CloneVT(), "worker-0"))
	s.runUntilSettled()
	blue.Replicas, green.Replicas, receiver.Replicas = new(uint32(2)), new(uint32(2)), new(uint32(2))
	s.deployAndSettle(blue)
	s.deployAndSettle(green)
	s.requireSlotWorkers("blue", "worker-0", "worker-1")
	s.requireSlotWorkers("green", "worker-0", "worker-2")
	s.scaleService("blue", 1)
	s.runFor(30)
	s.replaceService("blue", receiver)
	s.runFor(120)
	s.require(s.getService("green").GetUpdatedTasks() == 1, "green has the tasks %v, expected 1 updated one", s.listTasks("green"))
	s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.MoveTask(s.nextCommandID(), &api.MoveTask{Service: "green", Slot: 2, Worker: "worker-2"}))
	})
	s.runFor(60)
	s.require(s.getService("green").GetUpdatedTasks() == 2, "green has the tasks %v, expected 2 updated ones", s.listTasks("green"))
}
