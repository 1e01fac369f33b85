package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/stretchr/testify/require"
)

// The triggers of the issues in which feature level 4 guesses wrongly whether a service replaces another.

func TestRenameWithoutRemovalIsRejectedWhateverItsProgram(t *testing.T) {
	s, renamed := newContainerSimulation(t, 2), addToStack("shop", makeMountingSpec("app", 1, hostPathText))
	s.deployTogether(addToStack("shop", makeMountingSpec("php", 1, hostPathText)))
	copyID := s.getCopyOfSlot("php", 1)
	renamed.Task.Image, renamed.Task.Command = "other", []string{"other"}
	s.requireRejection(s.tryDeploy(renamed), api.ResultCode_RESULT_CODE_CONFLICT, `service "php" writes volume "shop:/srv/www"`)
	s.removeNamedService("php")
	s.deployTogether(renamed)
	require.Equal(t, copyID, s.getCopyOfSlot("app", 1))
}

func TestUpdateWithAHostPathOfAnotherWorkerMustStateItsVolume(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployTogether(constrainToWorker("worker-0", addToStack("shop", makeMountingSpec("canary", 1, hostPathText))),
		constrainToWorker("worker-1", addToStack("shop", makeMountingSpec("db", 1, namedText))))
	copyID := s.getCopyOfSlot("db", 1)
	s.removeNamedService("canary")
	s.requireRejection(s.tryDeploy(addToStack("shop", makeMountingSpec("db", 1, namedText, hostPathText))), api.ResultCode_RESULT_CODE_CONFLICT,
		"volumes data/1 and shop:/srv/www/1 are mounted together, but are on the workers worker-1 and worker-0")
	s.deployTogether(addToStack("shop", makeMountingSpec("db", 1, namedText, hostPathText+` volume: "www"`)))
	require.Equal(t, copyID, s.getCopyOfSlot("db", 1))
}

func TestHostPathOfARemovedWorkerWaitsOrGetsANewName(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployTogether(makeMountingSpec("old", 1, hostPathText))
	s.removeNamedService("old")
	s.removeNamedWorker("worker-0", true)
	s.requireRejection(s.tryDeploy(makeMountingSpec("new", 1, hostPathText)), api.ResultCode_RESULT_CODE_CONFLICT, `could mean volume "old:/srv/www"`)
	s.deployTogether(makeMountingSpec("new", 1, hostPathText+` volume: "old:/srv/www"`))
	s.requirePendingReason("new", "its store was last on worker worker-0")
	s.deployTogether(makeMountingSpec("new", 1, hostPathText+` volume: "new:/srv/www"`))
	require.NotZero(t, s.getCopyOfSlot("new", 1))
}

func TestEachReplicaAfterAChangeOfModeNeedsASelection(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployTogether(convertToGlobal(makeMountingSpec("db", 0, namedText)))
	copyIDs := []uint64{s.getCopyOfSlot("db", 2), s.getCopyOfSlot("db", 1)}
	s.removeNamedService("db")
	for index, copyID := range copyIDs {
		replicas := uint32(index + 1)
		s.requireRejection(s.tryDeploy(makeMountingSpec("db", replicas, namedText)), api.ResultCode_RESULT_CODE_CONFLICT, "has left an unnumbered one")
		require.NoError(t, s.trySelectVolume("data", replicas, copyID))
		s.deployTogether(makeMountingSpec("db", replicas, namedText))
		require.Equal(t, copyID, s.getCopyOfSlot("db", replicas))
	}
}

func TestMoveOfAReaderKeepsTheRollbackOfAPausedWriter(t *testing.T) {
	s, update := newContainerSimulation(t, 2), makeMountingSpec("db", 1)
	s.deployTogether(makeMountingSpec("db", 1, namedText), makeMountingSpec("backup", 1, readerText))
	update.Task.Image = "crash"
	require.NoError(t, s.tryDeploy(update))
	s.runUntil(100, func() bool { return s.fleet.store.LookUpService("db").Rollout.IsPaused() })
	require.NoError(t, s.runOperation(func(o *Orchestrator) error {
		return o.MoveTask(s.nextCommandID(), &api.MoveTask{Service: "backup", Slot: 1})
	}))
	require.NoError(t, s.runOperation(func(o *Orchestrator) error { return s.runRollback(o, s.nextCommandID(), "db") }))
	s.runUntilSettled()
	require.Equal(t, s.getCopyOfSlot("backup", 1), s.getCopyOfSlot("db", 1))
}

func TestEachFirstTaskMayAdoptASharedVolumeOfAPlugin(t *testing.T) {
	s := newContainerSimulation(t, 2)
	require.NoError(t, s.tryDeploy(makeMountingSpec("web", 2, `source: "plain" scope: MOUNT_SCOPE_SHARED`, networkText)))
	for slot := range uint32(2) {
		require.EqualValues(t, 0b10, s.getSlotTask("web", slot+1).AdoptedVolumeMask)
	}
}

func TestServiceThatIsBlockedAtTheRaiseLeavesItsWaitGroup(t *testing.T) {
	s := newContainerSimulation(level4Reporter{t}, 1)
	s.deployTogether(constrainToWorker("worker-1", makeMountingSpec("db", 1, namedText)))
	s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(5) })
	s.runUntilSettled()
	s.removeNamedService("db")
	require.Zero(t, s.fleet.store.WaitGroups.Len())
}

func TestMoveKeepsTheVolumesOfAGroupOnOneCopy(t *testing.T) {
	s := newLevel4Simulation(t, 2)
	s.deployTogether(constrainToWorker("worker-0", makeMountingSpec("php", 1, namedText, hostPathText)),
		constrainToWorker("worker-0", setImage("nginx", makeMountingSpec("nginx", 1, namedText, hostPathText))))
	s.raiseWithoutChanges()
	require.Equal(t, "data/1@0 nginx:/srv/www/1@0 php:/srv/www/1@0", s.formatInstances())
	s.deployTogether(makeMountingSpec("php", 1, namedText, hostPathText), setImage("nginx", makeMountingSpec("nginx", 1, namedText, hostPathText)))
	require.NoError(t, s.tryMoveVolume("data", 1, "worker-1", false))
	s.runUntilSettled()
	require.Equal(t, "data/1@1 nginx:/srv/www/1@1 php:/srv/www/1@1", s.formatInstances())
	require.Equal(t, 4, s.fleet.store.Catalog.CountCopies())
	require.True(t, s.getSlotTask("php", 1).IsReady() && s.getSlotTask("nginx", 1).IsReady())
}

func TestCopyThatGotANumberAfterTheBackupGetsNoSecondOne(t *testing.T) {
	s := newRestoreSimulation(t)
	s.deployAndSettle(convertToGlobal(makeMountingSpec("old", 0, namedText)))
	copyID := s.getCopyOfSlot("old", 1)
	s.backup = s.fleet
	require.NoError(t, s.trySelectVolume("data", 1, copyID))
	s.settleStores()
	s.restoreBackup()
	s.finishRestore()
	s.requireRejection(s.trySelectVolume("data", 2, copyID), api.ResultCode_RESULT_CODE_CONFLICT, "belongs to data/1")
	require.NoError(t, s.trySelectVolume("data", 1, copyID))
}

func TestSlotOfAWorkerThatNeverReportedItsStoreNamesTheAdoption(t *testing.T) {
	s := newLevel4Simulation(t, 2)
	s.deployTogether(makeMountingSpec("db", 1, namedText))
	s.beginRaise()
	s.runUntilSettled()
	s.removeNamedWorker("worker-0", true)
	s.requirePendingReason("db", "worker worker-0 was removed before it reported its store; add a worker on that machine")
}

func TestGlobalTaskStopsWhenItsNumberedInstanceIsLost(t *testing.T) {
	s := newRestoreSimulation(t)
	s.deployAndSettle(convertToGlobal(makeMountingSpec("agent", 0, namedText)))
	copyID, workerName := s.locateSlot("agent", 1)
	taskID := s.getSlotTask("agent", 1).ID
	require.NoError(t, s.trySelectVolume("data", 1, copyID))
	s.settleStores()
	s.backup = s.fleet
	delete(s.markers[workerName], copyID)
	s.restoreBackup()
	s.finishRestore()
	s.settleStores()
	require.Nil(t, s.fleet.store.FindTask(taskID))
}

func TestWriterWaitsForATaskOnAnotherCopyOfItsHostPath(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployTogether(addToStack("shop", makeMountingSpec("old", 1, hostPathText)))
	copyID := s.getCopyOfSlot("old", 1)
	for _, workerName := range []string{"worker-1", "worker-0"} {
		require.NoError(t, s.tryMoveVolume("shop:/srv/www", 1, workerName, true))
		s.runUntilSettled()
	}
	writer, instance := s.getSlotTask("old", 1), s.fleet.store.Catalog.SeekInstance(0)
	require.NoError(t, s.trySelectVolume("shop:/srv/www", 1, copyID))
	r := s.fleet.store.LookUpService("old").Config.ParsedRevision
	var conflictIDs []uint64
	for task := range s.fleet.store.ListConflicts(r, &r.Bindings[0], 1, s.fleet.store.ResolveMount(r, &r.Bindings[0], 1), new(int)) {
		conflictIDs = append(conflictIDs, task.ID)
	}
	require.NotEqual(t, copyID, instance.CopyId)
	require.Contains(t, conflictIDs, writer.ID)
}
