package knownissues

import "github.com/quorate/quorate/internal/verify/release"

// knownIssue is one row of the README's table of known issues. Without scripts and a test, it has a noScriptReason.
type knownIssue struct {
	id      string
	scripts []script
	// test is FILE:FUNCTION of a Go test that calls knownissue.ExpectFailure. FILE is relative to the repository's root.
	test           string
	noScriptReason string
}

func (i knownIssue) isReproduced() bool { return len(i.scripts) > 0 || i.test != "" }

// script reproduces a bug on the real programs. Its argument is the directory of the programs. It exits with 1 while
// the bug exists, with 0 without it, and with 2 if its setup fails.
type script struct {
	// path is relative to testdata.
	path string
	// variable is an optional NAME=VALUE for the script's environment.
	variable string
	// oldCommit is the earlier release that the script expects in $OLD_BIN_DIR, if any.
	oldCommit string
	// dependsOnTiming marks a race, which can exit with 0 although the bug exists.
	dependsOnTiming bool
	// isExtended marks a script that takes over 100 s, or needs QEMU or a loop device.
	isExtended bool
}

const (
	foundByReading = "found by reading the code, and not reproduced"
	remainderOfFix = "the remainder of a fixed bug, and not reproduced"
	gapInTests     = "a gap in the tests, not a behavior of the programs"
)

// knownIssues has the order of the README: worst first.
var knownIssues = []knownIssue{
	{id: "LOSS-25", test: "internal/state/orchestrator/volume_known_issues_test.go:TestRenameWithAnotherProgramKeepsItsHostPathWithoutRemoval"},
	{id: "LOSS-27", test: "client/images/volumes_test.go:TestVolumesOfAnUnresolvedImageAreProtected"},
	{id: "LOSS-13", test: "internal/worker/driver/docker_volume_test.go:TestDockerPruneKeepsAVolumeOfAnEarlierRelease"},
	{id: "LOSS-31", test: "internal/state/orchestrator/volume_known_issues_test.go:TestBackupWithASecondVolumeThatPrecedesItsDatabase"},
	{id: "LOSS-62", test: "internal/state/orchestrator/volume_added_host_path_test.go:TestUpdateWaitsForTheHostPathOfAServiceWithoutReplicas"},
	{id: "LOSS-60", test: "internal/state/orchestrator/volume_global_copies_test.go:TestScaleUpAfterAChangeOfModeWaitsForTheRemainingCopy"},
	{id: "LOSS-64", test: "internal/state/provisional_claims_test.go:TestRestoreKeepsTheWorkerOfATaskThatWasHeldAtTheBackup"},
	{id: "LOSS-66", test: "internal/state/orchestrator/volume_renumbering_test.go:TestReturnToAHigherSlotFollowsTheMoveOfALowerOne"},
	{id: "LOSS-53", test: "internal/manager/witness/removed_worker_test.go:TestAnotherMachineUnderTheNameOfARemovedWorkerConfirmsNoStop"},
	{id: "LOSS-21", test: "internal/worker/copy_test.go:TestAgentThatACopyHasDisplacedLeavesNoTaskRunning"},
	{id: "LOSS-57", test: "internal/state/orchestrator/volume_per_worker_test.go:TestStoppedReplicaOfLevel3ReturnsToTheVolumeOfItsWorker"},
	{id: "LOSS-59", test: "internal/state/orchestrator/volume_raise_test.go:TestRaiseFromLevel2KeepsTheVolumesOfManyStoppedReplicas"},
	{id: "HALT-9", test: "internal/verify/simulation/rejoin_tie_test.go:TestCommitsResumeAfterAForkThatPrecedesTheLossOfAJournal"},
	{id: "HALT-7", test: "internal/state/level3_snapshot_issue_test.go:TestSnapshotOpensAfterTheRaiseHasSkippedSomeOfManyWorkers"},
	{id: "HALT-10", test: "internal/verify/simulation/rolled_back_image_test.go:TestRolledBackManagerSignsNothingWhileItsOnlyWitnessIsUnreachable"},
	{id: "HALT-14", test: "internal/consensus/leadership/known_issues_test.go:TestOneRetransmissionCausesNoComplaint"},
	{id: "HALT-23", test: "internal/manager/pool/known_issues_test.go:TestLeaderProposesAForwardedCommandWhoseRivalExpires"},
	{id: "HALT-17", test: "internal/manager/slow_uplink_test.go:TestBlockThatOutlastsTheViewTimeoutCommits"},
	{id: "HALT-36", test: "internal/replica/node/known_issues_test.go:TestShortGapIsFetchedOnce"},
	{id: "CLIENT-34", test: "internal/frontend/cli/commands/workload/retained_services_test.go:TestSecondStackFileMayUseAHostPathOnAnyWorker"},
	{id: "CLIENT-13", scripts: []script{{path: "operations/command-applies-past-deadline.py", dependsOnTiming: true}}},
	{id: "CLIENT-36", test: "internal/frontend/cli/progress/stability_reads_test.go:TestWaitFailsIfItsTaskExitsOnADisconnectedWorker"},
	{id: "TOOL-27", test: "client/delayed_replacement_test.go:TestDelayedReplacementWithoutAnEpochIsRejected"},
	{id: "TOOL-25", test: "internal/state/level2_charge_test.go:TestFirstBlockAfterAReplacementKeepsTheChargeAtLevel2"},
	{id: "TOOL-15", test: "internal/state/foreign_names_test.go:TestRaiseToLevel3ReportsANetworkThatLeavesAPrefix"},
	{id: "TOOL-9", test: "internal/state/rollout_test.go:TestTwoRestoresOfOneLevel3BackupUseOtherTaskIDs"},
	{id: "TOOL-8", scripts: []script{{path: "operations/level1-raise-reruns-job.py", dependsOnTiming: true, oldCommit: release.Level1Commit}}, test: "internal/state/orchestrator/rollout_outcome_test.go:TestRaiseFromLevel1ToLevel3KeepsCompletedReplicasComplete"},
	{id: "TASK-75", test: "internal/worker/driver/docker/known_issues_test.go:TestLostExitCodeIsDetectedAfterTwoRestartsOfTheEngine"},
	{id: "TASK-71", test: "internal/state/orchestrator/volume_known_issues_test.go:TestSecondReplicaOfABackupFindsItsDatabase"},
	{id: "TASK-72", test: "internal/state/orchestrator/volume_raise_test.go:TestTwoRaisesRequireNoVolumeThatWasAddedAfterAScaleDown"},
	{id: "TASK-70", test: "internal/state/orchestrator/volume_known_issues_test.go:TestMoveWithoutAWriterBesideAPausedUpdatePermitsItsRollback"},
	{id: "TASK-79", test: "internal/worker/driver/docker/volume_sync_test.go:TestOptionsOfANewVolumeAreSyncedOnAnInaccessibleFileSystem"},
	{id: "TASK-77", test: "internal/worker/driver/docker/volume_test.go:TestPluginVolumeOutlastsAFailedLookup"},
	{id: "TASK-76", test: "internal/worker/driver/docker/volume_test.go:TestSecondWorkerAcceptsANewSharedVolume"},
	{id: "TASK-78", test: "internal/worker/driver/docker/volume_test.go:TestIncompleteVolumeIsUsableAfterAnEngineCrash"},
	{id: "TASK-69", test: "internal/state/orchestrator/volume_raise_test.go:TestServiceThatSharedAVolumeScalesUpAfterTheRaise"},
	{id: "TASK-68", test: "internal/worker/driver/docker/known_issues_test.go:TestMissedExitIsDetectedWithoutARecordOfTheProcess"},
	{id: "TASK-67", test: "internal/worker/driver/docker/known_issues_test.go:TestMissedExitCodeOutlastsARestartOfTheAgent"},
	{id: "TASK-66", test: "internal/worker/driver/docker/known_issues_test.go:TestRuntimeCheckFailsIfContainerdStoppedBeforeTheAgentStarted"},
	{id: "TASK-64", test: "internal/worker/driver/docker/known_issues_test.go:TestUnstartedContainerWhoseRemovalEndsDuringAdoptionIsNoFailure"},
	{id: "TASK-62", test: "internal/state/orchestrator/volume_added_host_path_test.go:TestUpdateAdoptsTheLogDirectoryOfARemovedCanary"},
	{id: "TASK-58", test: "internal/worker/driver/docker/known_issues_test.go:TestJobStoppedWithoutAnAgentOrWatcherHasNotCompleted"},
	{id: "TASK-56", test: "internal/state/orchestrator/volume_known_issues_test.go:TestRenameStartsBesideTheHostPathOfARemovedSibling"},
	{id: "TASK-55", test: "internal/state/orchestrator/credentials_test.go:TestRollbackKeepsARotationThatCameWithItsUpdate"},
	{id: "TASK-7", scripts: []script{{path: "operations/eviction-after-outage.py", dependsOnTiming: true, isExtended: true}}},
	{id: "TASK-42", test: "internal/state/orchestrator/volume_known_issues_test.go:TestHostPathOnARemovedWorkerBlocksNoSecondDatabase"},
	{id: "TASK-37", test: "internal/state/orchestrator/volume_exchange_test.go:TestExchangeOfVolumesWithANewImage"},
	{id: "TASK-15", test: "internal/worker/driver/docker/known_issues_test.go:TestCompletionWithoutAnAgentOrWatcherOutlastsARestartOfTheEngine"},
	{id: "SEC-7", test: "internal/state/revocation_test.go:TestJoinTokenEndsWithACreatorThatLevel3HasRemoved"},
	{id: "SEC-2", test: "internal/worker/driver/docker_masks_test.go:TestDockerReadOnlyBindOfProcGivesNoAccessToOtherContainers"},
	{id: "NET-32", test: "internal/worker/network/overlay/known_issues_test.go:TestWorkerKeepsWireGuardForAPeerWhoseAgentIsStopped"},
	{id: "NET-3", test: "internal/worker/network/overlay/known_issues_test.go:TestFragmentedDatagramDoesNotReachATaskWithTheSameTagTTL"},
	{id: "TASK-25", scripts: []script{{path: "operations/worker-gets-unstartable-tasks.py", dependsOnTiming: true}}},
	{id: "TASK-23", test: "internal/worker/driver/docker/known_issues_test.go:TestInterruptedStartOnTheHostNetworkIsNoFailure"},
	{id: "NET-19", scripts: []script{{path: "networks/blocked-tunnel-stays-ready.sh", dependsOnTiming: true}}},
	{id: "SEC-14", test: "internal/state/event_budget_issue_test.go:TestDeployerNeedsADayToFillTheStreamOfScaleDowns"},
	{id: "SEC-15", test: "internal/worker/guard/replacement_test.go:TestWorkerThatMissesAReplacementActsOnNoOrderOfTheOldSet"},
	{id: "CLIENT-19", scripts: []script{{path: "operations/verify-accepts-moved-events.py"}}},
	{id: "CLIENT-21", test: "client/late_outcomes_test.go:TestAppliedCommandHasAReceiptAfterAllManagersHaveLostTheirs"},
	{id: "TEST-5", test: "internal/consensus/leaders_test.go:TestHonestLeadersThatAllStallKeepTheirViews"},
	{id: "TEST-3", noScriptReason: gapInTests},
	{id: "TEST-6", test: "internal/e2e/flood/observer_test.go:TestDelayedTimersExcuseNoSlowOperation"},
}
