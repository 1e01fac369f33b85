package oracle

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

// runAfterRaise runs prepare at level 4, raises the level, and returns the violation of proceed or of the liveness check, or nil.
func runAfterRaise(t *testing.T, workerCount int, prepare, proceed func(scenario)) (*Violation, *bytes.Buffer) {
	t.Helper()
	var transcript bytes.Buffer
	violation := runGuarded(profile{level: 4, raisesLevel: true, workerCount: workerCount}, NewStatistics(), &transcript, func(w *world) {
		prepare(scenario{w})
		require.True(t, w.raiseLevel().isApplied(), &transcript)
		proceed(scenario{w})
		w.checkLiveness()
	})
	return violation, &transcript
}

func requireNoViolationAfterRaise(t *testing.T, workerCount int, prepare, proceed func(scenario)) {
	t.Helper()
	violation, transcript := runAfterRaise(t, workerCount, prepare, proceed)
	require.Nil(t, violation, "%s", transcript)
}

func TestReaderOnARemovedWorkerWaitsForItsDataAfterTheRaise(t *testing.T) {
	requireNoViolationAfterRaise(t, 2, func(s scenario) {
		reader, global := buildSpec("a", pathTarget), buildSpec("c", pathTarget)
		s.deploy(reader.CloneVT())
		setReadOnly(listMounts(reader)[0])
		setMode(global, true, false, 0)
		s.submitDeployment(&deployment{specs: []*api.ServiceSpec{reader, global}})
		s.wait()
		s.submitAvailability("w2", api.Availability_AVAILABILITY_PAUSE)
		s.submitWorkerRemoval("w1", false)
	}, func(s scenario) {
		s.joinNewMachine()
		s.wait()
	})
}

func TestGlobalTaskDoesNotWaitForACompletedJobAfterTheRaise(t *testing.T) {
	requireNoViolationAfterRaise(t, 3, func(s scenario) {
		job, global := buildSpec("a", namedTarget), buildSpec("c", namedTarget)
		setMode(job, false, true, 3)
		setReadOnly(listMounts(job)[0])
		s.deploy(job)
		s.deploy(global.CloneVT())
		setMode(global, true, false, 0)
		s.deploy(global)
	}, scenario.wait)
}

func TestSlotThatTheRaiseJoinsToAnotherStacksHostPathHasARemedy(t *testing.T) {
	requireNoViolationAfterRaise(t, 2, func(s scenario) {
		job, reader, writer := buildSpec("b", namedTarget), buildSpec("x", pathTarget, sharedTarget, namedTarget), buildSpec("b", pathTarget, namedTarget)
		setMode(job, false, true, 1)
		setMode(reader, false, false, 3)
		setMode(writer, false, false, 3)
		setReadOnly(listMounts(reader)[0])
		reader.Task.Command = []string{workingProgram, "2"}
		writer.Task.Command = []string{workingProgram, "3"}
		s.deploy(job)
		s.deploy(reader)
		s.submitWorkerRemoval("w1", false)
		s.submitCommand(buildRemoveService("b"))
		s.deploy(writer)
	}, scenario.wait)
}

func TestGlobalTaskOnARenamedMachineDoesNotStartBesideTheVolumeOfItsEarlierName(t *testing.T) {
	requireNoViolationAfterRaise(t, 2, func(s scenario) {
		global := buildSpec("a", nodeTarget)
		setMode(global, true, false, 0)
		s.deploy(global)
		s.machines[0].isUnreachable = true
	}, func(s scenario) {
		s.submitWorkerRemoval("w1", false)
		s.joinMachine(s.machines[0], "w3")
		s.wait()
		require.Contains(t, s.listWaitingSlots()[0], "run that machine's agent as worker w1")
	})
}

func TestClaimThatIsConvertedLateJoinsTheCopyOfItsHostPath(t *testing.T) {
	requireNoViolationAfterRaise(t, 1, func(s scenario) {
		s.deploy(buildSpec("a", pathTarget))
		s.submitCommand(buildRemoveService("a"))
		s.wait()
	}, func(s scenario) {
		job := buildSpec("b", pathTarget)
		setMode(job, true, true, 0)
		listMounts(job)[0].Volume = "shop:" + hostPath
		s.deploy(job)
		s.deploy(buildSpec("a", pathTarget))
		instances := s.cluster.listInstances()
		require.Len(t, instances, 2)
		require.Equal(t, instances[0].CopyId, instances[1].CopyId)
	})
}
