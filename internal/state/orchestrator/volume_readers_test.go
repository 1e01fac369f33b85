package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
)

func makeExternalMount(mount *api.Mount) *api.Mount {
	external := mount.CloneVT()
	external.External = true
	return external
}

func TestEarlierReaderWithASecondVolumeWaitsForAMove(t *testing.T) {
	s := newContainerSimulation(t, 3)
	s.deployAndSettle(makeNamedSpec("backup", readOnlyMount, secondMount))
	s.deployAndSettle(constrainSpec(makeNamedSpec("db", localMount), "worker-2"))
	s.requirePending("backup", "on two workers")
	s.moveService("backup", "worker-2")
	s.requireWorker("backup", "worker-2")
}

func TestEarlierReaderFollowsTheFirstWriter(t *testing.T) {
	external := makeExternalMount(localMount)
	db := constrainSpec(makeNamedSpec("db", external), "worker-2")
	for name, writers := range map[string][]*api.ServiceSpec{
		"replicated": {db}, "global": {makeGlobalSpec("db", "worker-2", external)}, "after a job": {constrainSpec(makeJobSpec(external), "worker-2"), db},
	} {
		t.Run(name, func(t *testing.T) {
			s := newContainerSimulation(t, 3)
			s.deployAndSettle(makeNamedSpec("backup", makeExternalMount(readOnlyMount)))
			for _, writer := range writers {
				s.deployAndSettle(writer)
			}
			s.requireWorker("backup", "worker-2")
		})
	}
}

func TestEarlierReaderIgnoresAWriterThatNeverStarts(t *testing.T) {
	s := newContainerSimulation(t, 3)
	s.deployAndSettle(makeNamedSpec("backup", readOnlyMount))
	s.deployService(constrainSpec(makeDatabaseSpec("missing", 1, localMount), "worker-2"))
	s.runFor(30)
	s.requireWorker("backup", "worker-0")
	s.deployAndSettle(constrainSpec(makeDatabaseSpec("v1", 1, localMount), "worker-2"))
	s.requireWorker("backup", "worker-2")
}
