package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
)

func TestEarlierReaderFollowsTheFirstWriter(t *testing.T) {
	db := constrainSpec(makeNamedSpec("db", localMount), "worker-2")
	for name, writers := range map[string][]*api.ServiceSpec{
		"replicated": {db}, "global": {makeGlobalSpec("db", "worker-2", localMount)}, "after a job": {constrainSpec(makeJobSpec(localMount), "worker-2"), db},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLevel4Simulation(t, 3)
			s.deployAndSettle(makeNamedSpec("backup", readOnlyMount))
			for _, writer := range writers {
				s.deployAndSettle(writer)
			}
			s.requireWorker("backup", "worker-2")
		})
	}
}

func TestEarlierReaderIgnoresAWriterThatNeverStarts(t *testing.T) {
	s := newLevel4Simulation(t, 3)
	s.deployAndSettle(makeNamedSpec("backup", readOnlyMount))
	s.deployService(constrainSpec(makeDatabaseSpec("missing", 1, localMount), "worker-2"))
	s.runFor(30)
	s.requireWorker("backup", "worker-0")
	s.deployAndSettle(constrainSpec(makeDatabaseSpec("v1", 1, localMount), "worker-2"))
	s.requireWorker("backup", "worker-2")
}

func TestEarlierReaderThatMayHaveItsOwnDataKeepsRunning(t *testing.T) {
	external := readOnlyMount.CloneVT()
	external.External = true
	for _, mounts := range [][]*api.Mount{{external}, {readOnlyMount, secondMount}} {
		s := newDatabaseSimulation(t, mounts...)
		s.deployAndSettle(constrainSpec(makeNamedSpec("writer", localMount), "worker-2"))
		s.requireWorker("db", "worker-0")
	}
}
