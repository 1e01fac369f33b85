package oracle

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

// Each of these open bugs occurs in about 1 of 50,000 generated histories with a raise, which do not exempt them.

// expectViolationAfterRaise runs prepare at level 4, raises the level, and expects that proceed or the liveness check ends with kind.
func expectViolationAfterRaise(t *testing.T, id string, kind Kind, workerCount int, prepare, proceed func(scenario)) {
	t.Helper()
	var transcript bytes.Buffer
	violation := runGuarded(profile{level: 4, raisesLevel: true, workerCount: workerCount}, NewStatistics(), &transcript, func(w *world) {
		prepare(scenario{w})
		require.True(t, w.raiseLevel().isApplied(), &transcript)
		proceed(scenario{w})
		w.checkLiveness()
	})
	var err error
	if violation != nil {
		require.Equal(t, kind, violation.Kind, "%s%v", &transcript, violation)
		err = violation
	}
	knownissue.ExpectFailure(t, id, err)
}

func TestReaderOnARemovedWorkerWaitsForItsDataAfterTheRaise(t *testing.T) {
	expectViolationAfterRaise(t, "LOSS-73", EmptyStart, 2, func(s scenario) {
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
	expectViolationAfterRaise(t, "TASK-92", StuckSlot, 3, func(s scenario) {
		job, global := buildSpec("a", namedTarget), buildSpec("c", namedTarget)
		setMode(job, false, true, 3)
		setReadOnly(listMounts(job)[0])
		s.deploy(job)
		s.deploy(global.CloneVT())
		setMode(global, true, false, 0)
		s.deploy(global)
	}, func(s scenario) {
		s.wait()
		unnumbered := findFirst(s.cluster.listInstances(), func(instance *api.VolumeInstanceInfo) bool { return instance.Number == 0 })
		s.submitSelect("data", 2, unnumbered.GetCopyId())
	})
}

func TestSlotThatTheRaiseJoinsToAnotherStacksHostPathHasARemedy(t *testing.T) {
	expectViolationAfterRaise(t, "TASK-93", StuckSlot, 2, func(s scenario) {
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
