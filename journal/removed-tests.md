# The tests that were removed or changed since release 0.4.0

## Since release 0.5.0

A second reader (a model) compared the test names of `1a39c0b6` with the current ones, and read the changes of its other tests. Four names are gone. The first column omits the prefix `Test`, and * marks a test that was seen
to fail with the code broken on purpose. The other verdicts rest on reading.

| Removed test | Commit | Verdict | Successor |
| --- | --- | --- | --- |
| ClosedConnectionsKeepOnlyTheRouteOfASender | `8fc996bb` | As strict. Its other half asserted [NET-96](bugs/net-96-route-in-use-is-dropped.md). | `TestRouteOfASenderOutlastsItsLastEndpoint`* fails if closed connections or an introduction keep no route, or if an unused one stays. |
| GCPercentFollowsTheLiveHeap | `90032219` | As strict, since `73631e86`. The first successor allowed a tolerance. | `TestGCPercentOfASteadyHeap` has exact values for the new curve. |
| MoveSaysThatItsSourceCannotWriteAMarker | `cf470edc` | As strict | `TestLevel5MoveSaysThatItsSourceCannotWriteAMarker`* has the same body. Level 6 cancels the move: `TestMoveIsCancelledIfItsSourceCannotWriteAMarker`.* |
| OnlyWorkersOfAnOverloadedServerBackOffBeyondASecond | `02b94a46` | Weaker. Two bounds rose from 1 to 10 s. That is the stated cost of [HALT-80](bugs/halt-80-dial-storm.md) for a new worker, but the successor also passed if a worker with tasks backed off. | `TestOnlyWorkersOfAnOverloadedServerBackOffBeyondTenSeconds`. New, with the old bounds: `TestWorkerWithTasksRedialsAnUnreachableServerWithinASecond`.* |
| GuardStopsTheProcessBeforeItsInputEnds<br>GuardOfThePackagedAgentStopsAProcessOfAnotherUser | `a2c7fb15` | Code deleted. No release has them. | `TestKillOfTheAgentAndTheRelayLeavesTheInputOpen`* was an expected failure in the release. It does not run as the packaged user, but the new mechanism needs no capability. |

| Changed test | Commit | Verdict |
| --- | --- | --- |
| The takeover's `enrol_a_node`* | `f16cc850` | Stricter. It still fails without the check of the command's signature, and also needs the refusal for missing timestamps. |
| OnlyRepeatedlyLateHeartbeatsExtendAWorkersTimeout | `159e7737` | Stricter. The gap of 20 s now expects the shorter timeout, and new cases test both sides of the 10 minutes. |
| WorkerReachesAThirdManagerThroughAnotherUntilItsPathReturns | `159e7737` | Stricter. It only gained assertions. `TestForwarderThatDelaysHeartbeatsExtendsNoTimeout`* covers the manager's side. |
| The synthetic workers' idle timeout, from 6 to 10 s | `02b94a46` | Correct. It mirrors the concentrator's, which changed in that commit, and is no limit of a check. |
| NetworksOfOneTenantDoNotDisplaceTheSubscriptionsOfAnother* | `c0257a00` | Stricter. It fails with the old limit, and with an unfair order. Nothing bounds the subscriptions now, which is [the fix](bugs/net-120-networks-above-the-limit.md). |
| StopIsHeldUntilAnIdleSenderHasLearnedOfIt | `123aa04e` | Its assertions are the same. But it now calls the deletion and the next update itself, and passed without the signal that links them. New: `TestFlowCleanerSignalsTheEndOfADeletion`.* |
| The orchestrator's invariants | `cf470edc` | Weaker by design. At level 6, a task may start on the draining source of its move, and against its constraints if that move is cancelled or has guaranteed its reservation. |
| RestoreNeedsCurrentRightsQuotasAndGrants | `e26ff499` | Level 6 lets a key restore its member of a stack. `TestKeyOfOneMemberCannotRestoreToItsStackAtLevel5` keeps the refusal. |
| DockerSettingsTakeEffect | `1d8feb98` | Its case of a DNS server moved to the host's network. `docker_bridge_test.go` has one on the bridge. |

## Between releases 0.4.0 and 0.5.0

An independent reviewer (a model) compared each test of `b72cdbf0` whose name is gone with its successor, and read the changes of fault tests that had had no second reader.

### Removed tests

Of 60 tests, 4 were renamed, 16 replaced by one as strict, 19 tested deleted code, 4 reproduced what is now a stated limit, and 17 had lost some coverage.
The usual cause of a loss was a fix that needs feature level 5: its test moved to that level, although the earlier levels keep the behavior. Once, the earlier fix was deleted too.

The first column omits the prefix `Test`. † marks a test that was expected to fail, and * a new test that was seen to fail with the code broken on purpose. The other verdicts rest on reading.

| Test | Commit | Verdict | Successor, or the deleted code |
| --- | --- | --- | --- |
| ChangeOfRuntimeDoesNotDuplicateAMACAddress | `b90c368b` | Renamed | `TestChangeOfRuntimeDoesNotDuplicateAMACAddressAtLevel4` |
| PostgresOnALocalVolumeLosesNoAcknowledgedRow | `069fa2cd` | Renamed | `TestPostgresOnALocalVolumeLosesNoAcknowledgedRowAtLevel4` |
| ReportWaitsForTheNextBlockOfCommandsFromLevel3 | `7b867c0c` | Renamed | `TestReportWaitsForTheNextBlockOfCommands`. The exception at level 2 was deleted. |
| TaskLookupAgreesWithAScan | `abcba5b3` | Lost in part | `TestTaskListAgreesWithASliceAndLeavesItsParentIntact` looked up no ID that never existed, and now does. |
| GCPercentFallsAsTheHeapGrows | `7b2819f1` | Replaced | Now `TestGCPercentOfASteadyHeap`, for the new curve |
| OneTermWithinTheOrdinaryLimitsEndsTheBackoff<br>BackoffEndsAfterAFewTermsHoweverManyHaveFailed | `cdfea130` | Lost | No test bounded the timeouts after failed terms. New: `TestRaisedTimeoutsFallInEachTermAndEndAfterAMinute`. |
| RaisedLimitsShelterNoSlowLeaderUnlessAnotherWasSlowToo | `cdfea130` | Lost in part | `TestStallsOfOthersShelterNoLeaderThatIsAlwaysLate` has late probes, but no failed terms. New: `TestRaisedTimeoutsShelterNoSlowLeader`, with 0.5 s instead of 2 s. |
| SecondedFalseAlarmsGiveTheFaultyManagerNoLongerTimeout | `cdfea130` | Lost in part | `TestSecondedFalseAlarmsGiveTheFaultyManagerOnlyWhatHonestLeadersNeeded` has another scenario. New, with the old one: `TestSecondedComplaintsWithoutADelayGiveTheFaultyManagerNoLongerTimeout`. |
| DelaysOfOthersExcuseOverdueTimeButNoStall | `cdfea130` | Replaced | `TestOneDelayOfAnotherManagerExcusesOverdueTimeButNoStall` |
| LimitsRiseFromTheSecondFailedTermUntilTermsComplete | `cdfea130` | Replaced | `TestTimeoutDoublesWithEachViewWithoutACommit` and `TestTimeoutsRiseWhileSeveralLeadersFailButNotForOne`. The count of failed terms was deleted. |
| LeaderThatFillsItsBlocksIsTimedForACensoredCommand | `408531c8` | Lost in part | `TestLimitsOfBlocksExcuseALeaderOnlyAsFarAsTheyBindAnHonestOne` tests only the pool. New, for the manager: `TestBlockOfAnotherSignerDoesNotRestartTheLeadersTimeForACensoredCommand`.* |
| OnlyTheFirstCommandOfEachSignerDisplacesOtherSigners | `408531c8` | Replaced | `TestOnlyTheFirstSmallCommandOfEachSignerDisplacesOtherSmallOnes` |
| IncompleteVolumeIsUsableAfterAnEngineCrash† | `c1ce3fd1` | Replaced | `TestIncompleteVolumeOfACopyIsUsableAfterAnEngineCrash`, and `TestDockerCrashDuringTheCreationOfADisposableVolumeLeavesItUsable` on a real engine |
| OptionsOfANewVolumeAreSyncedOnAnInaccessibleFileSystem† | `c1ce3fd1` | Limit | [TASK-79](bugs/task-79-unsynced-volume-options.md) states it, for an agent without the packaged capabilities. |
| DeployerNeedsADayToFillTheStreamOfScaleDowns† | `1637642a` | Lost below level 5 | `TestOneKeyNeedsADayToFillAnyStream`. Restored for level 4. |
| SharedCredentialsForOneRegistryReachNoRevisionInAnother† | `097dda72` | Lost below level 5 | `TestRollbackKeepsTheSharedCredentialsFromBeforeItsUpdate`. Restored for level 4. |
| FragmentedDatagramDoesNotReachATaskWithTheSameTagTTL† | `81c5fc3f` | Lost below level 5 | `TestOutdatedEndpointDoesNotLeadToATaskWithTheSameTag`. Restored for peers without task numbers. |
| DockerReadOnlyBindOfProcGivesNoAccessToOtherContainers† | `d19ecfcf` | Lost below level 5 | `TestReadOnlyGrantGivesNoControlOfTheHost`. Restored. |
| CommitsResumeAfterAForkThatPrecedesTheLossOfAJournal† | `df892695` | Limit | `TestForkThatPrecedesTheLossOfAJournalCommitsNeitherBlock` asserts it. |
| RolledBackManagerSignsNothingWhileItsOnlyWitnessIsUnreachable† | `df892695` | Limit | `TestRolledBackManagerCountsAsFaultyWhileItsOnlyWitnessIsUnreachable` asserts it. |
| WorkerThatMissesAReplacementActsOnNoOrderOfTheOldSet† | `df892695` | Limit | `TestWorkerThatMissesAReplacementActsOnOrdersOfTheOldSetForOneLease` asserts it, and its bound. |
| ReadmeListsTheIssuesOfTheTable<br>JournalAgreesWithTheTable<br>ListedGoTestsExpectTheirFailure | `0f2ed68b` | Replaced | `TestTablesJournalAndReproductionsAgree`, which also checks each status |
| RaiseFromLevel1MustSkipTheLevelsThatLoseCompletions<br>RaiseThatCanNarrowAPrefixMustSkipLevel3 | `3f69d29a` | Replaced | `TestRaiseIsSentOnlyIfItConvertsNothingByAGuess`. The checks moved to the client. |
| ListenerOfTheEngineDoesNotHoldAHostPort<br>OnlyAnUnusedRouterOfLevel2IsRemoved | `6ae1cd6a` | Code deleted | The adoption of networks from before 0.4.0 |
| UpgradeKeepsTheVXLANDevice | `6ae1cd6a` | Lost in part | The conversion of a device of 0.3.0 was deleted, but no test of a restart checked the device. New: `TestRestartKeepsTheVXLANDevice`.* |
| TTLOfAnUntaggedPacketIsNotTakenForATag | `4437110e` | Replaced | `TestUntaggedPacketOpensNoFlow`. Only 0.3.0 sends such packets, and they are now refused. |
| DelayedTimersExcuseNoSlowOperation† | `1215003c` | Code deleted | The limit that grew with the delay of timers |
| SalvageOfAVotedBlockNamesTheManagerToUpgrade | `64d989e6` | Code deleted | The message about a manager of 0.3.0 |
| LiveBlockAtLevel2HasTheStateHashOfASingleManagerOfThePreviousRelease†<br>PreviousReleaseReplaysALevel2BlockOfFourUpgradedManagers<br>FaultyManagerCannotSelectTheChargeAtLevel2<br>ReportsAtLevel1HaveNoAccidentalMark<br>TwoManagersRestoreTheChargeAtLevel2AfterAReplacement<br>FirstBlockAfterAReplacementKeepsTheChargeAtLevel2† | `64d989e6` | Code deleted | The marking of reports. `TestReportsSelectTheChargeAtLevel2` covers the reading of stored marks. |
| StopSignalCountsAfterTheEngineHasDroppedItsEvent | `7c83491a` | Lost, with its fix | Both are restored: [TEST-40](bugs/test-40-dropped-stop-signal.md).* |
| JobStoppedWithoutAnAgentOrWatcherHasNotCompleted†<br>WatcherRecordsAnExternalStop | `7c83491a` | Lost below level 5 | `TestRecordOfTheInitDecidesWhateverTheEngineReports`. Restored as `TestJobStoppedWithoutAnInitOrAgentHasNotCompleted`. |
| CompletionWithoutAnAgentOrWatcherOutlastsARestartOfTheEngine†<br>CompletionWithoutAnAgentOutlastsARestartOfTheEngine | `7c83491a` | Lost below level 5 | The same test. Restored as `TestCompletionWithoutAnInitOrAgentOutlastsARestartOfTheEngine`. |
| ExternalStopCountsIfTheExitEventIsLateOrMissing | `7c83491a` | Lost | The times no longer matter, but a missing event still can. New: `TestExternalStopCountsWithoutAnExitEvent`.* |
| ExitCodeZeroFromEngineStartupIsNoCompletion<br>LostExitCodeIsDetectedAfterTwoRestartsOfTheEngine† | `7c83491a` | Replaced | `TestExitCodeZeroFromARestartedEngineNeedsAnEvent` |
| InterruptedStartOnTheHostNetworkIsNoFailure† | `7c83491a` | Replaced | `TestInterruptedStartWithoutARouterIsNoFailure` and `TestDockerInterruptedStartOnTheHostNetworkRunsNoCommand` |
| MissedExitIsDetectedWithoutARecordOfTheProcess† | `7c83491a` | Replaced | `TestInvisibleProcessDoesNotCountAsExited`, in the case "visible engine, no record" |
| StartIsRepeatedInASecondOutageOfContainerd† | `7c83491a` | Replaced | `TestStartsAreRepeatedOnlyUntilAnOutageOfContainerdTimesOut` |
| GateThatCannotExecuteItsCommandCountsAsUnreleased | `7c83491a` | Renamed | `TestGateThatCannotExecuteItsCommandHasNotRun` |
| ExitCodeOutlastsAnOutageOfContainerd<br>ExitCodeIsRequestedOnlyIfItCanBeVerified<br>MissedExitCodeOutlastsARestartOfTheAgent† | `7c83491a` | Code deleted | The request for a missed exit code. With an init, `TestCompletionIsReportedIfTheEngineMissesTheExit` covers the outcome. Without one the job runs again, which `TestNextAgentDetectsAnExitThatTheEngineHasMissed` shows. |
| JobThatIgnoresAnExternalStopCompletes<br>ProcessInSigwaitAwaitsTheStopSignal<br>DispositionAtTheStopSignalDecides<br>JobThatRemovesItsHandlerBeforeAnAgentRestartHasNotCompleted† | `7c83491a` | Code deleted | The reading of signal handlers. Every stop signal now counts as an interruption. |
| WatcherTakesNoExitDuringAShutdownForACompletion<br>NextDriverEndsTheWatcher | `7c83491a` | Code deleted | The exit watcher |

### Changed fault tests

| Change | Verdict | Action |
| --- | --- | --- |
| [TEST-18](bugs/test-18-missed-steps-of-a-move.md) | Stricter, since each fault hits its step. But the test now kills the stopping task itself, so a restarted agent that forgot the stop would pass. | New: `TestTaskThatWasStoppingBeforeARestartIsStoppedAgain` |
| [TEST-19](bugs/test-19-command-line-on-wall-time.md) | As strict. All four tests with a concurrent command fail without it. | None |
| `ecd7f7b2`, `d24d33a1` | As strict. Each repeats only a setup, a bounded number of times, and no assertion. | None |
| `TestPauseCommitsDuringAnEvictionPanic` | Weaker. To ignore the start-up, it counted only exclusions for a late block, and so none for blocks that do not commit or for a resignation. | It waits until the exclusions of the start-up have expired, and counts all later ones. It passed 12 runs, and failed 2 of 8 without the fix of `140264d8`. |
| Late starts, `cffca735` | The rule is that of the release, and also rejects a late check during a pause. No test covered that addition. | New case in `TestEachRuleFailsOnACorruptedHistory`* |
| [TEST-5](bugs/test-5-stalls-depose-leaders.md) | The bound, seed and stalls are the same. But the slow leader of a neighboring test had begun to delay its probes too, which is another attack. | `TestSlowLeaderLeadsLittleAmongLeadersThatStall` runs both. Honest leaders may have 19 terms instead of 39, and have 14. |
| [HALT-14](bugs/halt-14-raised-limits.md), `tolerance_test.go` | Weaker: see the rows of `cdfea130`, and below. | Three new tests |
| [HALT-48](bugs/halt-48-returned-marked-follower.md) | The limit of 400 ms was never committed. The gaps are 263 and 453 ms in every run, and the bug's are seconds. | The limit is 500 ms instead of 600. |
| [HALT-55](bugs/halt-55-lag-claimed-to-followers.md) | No claim circulates, and a false relay costs no more than a false claim. But a well-timed claim was not relayed. | [TEST-41](bugs/test-41-claim-withdrawn-between-pings.md)* |

**Two bounds of the release no longer hold,** as a cost of [the tolerance](leader-tolerance.md), if honest leaders really stall. After 30 stalled terms of two of them, the first good term lowers the timeout
from 1.6 to 0.8 s, and the sixth to the ordinary 89 ms. The release needed one term. A faulty manager that has seconded those complaints may then stall for 3.1 s, where the release's test allowed twice the ordinary time.
Complaints without a real delay give it nothing.

### Unused test data

Five files with failing inputs of a property test had been committed with it. They are deleted, and Git ignores such files. Only one script remains in `internal/e2e/knownissues`, so the helpers of the others are
deleted too. That script had [stopped working](bugs/test-42-reproduction-refused-by-the-client.md).

## Tests that the later fixes of level 6 have changed

An independent reader (a model) compared the tests of 85f9ab9f with those of a7378988.

| Change | Verdict |
| --- | --- |
| The workload checker lets a job's replica count its restarts anew | It hid [TASK-246](bugs/task-246-return-resets-restart-count.md), and is undone except for the lost slots of global jobs. |
| The checker's other exemptions | None hides a bug that the reader could find. That of an administrator's rotation ends later than it needs to. |
| The planted bug "a lost stopping task hides a second task" | Its expression is deleted. Both successors are caught, and its seed stays. |
| `TestDockerContainersOutsideTheRouterCannotReachEachOther` | As strict. It also accepts "no route to host", because the bridge's ports are isolated. |
| `TestUpdateState`, `TestScheduledJobWithARestartWindowGetsAllItsAttempts`, `TestDeployOfAJobWaitsForItsContainer` | As strict. They follow CLIENT-96. |
| The oracle runs a job that a message names; the test of NET-117 | The first still reports a stuck slot, and the second is stricter. |
| `TestBlockEndsAfterTheRoundThatReachesItsOperationTarget`, and the commands of `TestFieldsOfAPayloadAreBoundedTogether`, which now have preconditions instead of operations | Another reader (a model) found the second as strict, and the first weaker but made up for by the new test of HALT-147. No test has a block with a command above the limit of operations any more. |
