# Do the tests of the first release's faults fail on it?

Thirteen faults could stop or exhaust a cluster of release 0.1.0 (741d9ee). Most of their tests use interfaces that the release lacks, so they had never run
against it. We therefore ran a reproduction of each on the release, with additional faulty behaviors patched into its lab, and today's test on today's code.
Each figure is one run on a shared machine. The lab runs used `--preset small` and the same trace for both.

| fault | today's test | on 0.1.0 | now |
| --- | --- | --- | --- |
| One certificate over more than 4,096 blocks | `TestCommitsResumeAfterOneCertificateCoversALongChain` | On real managers, the returning one stayed at height 76 of 4,276, and no command applied, even after a restart of all. | passes |
| A long chain is fetched one block at a time | `TestReturningManagerFetchesALongUncommittedChainInFewRoundTrips` | `extend-chain` with a manager killed for 60 s: a commit gap of 31.4 s | passes; 0.3 s |
| Long receipts make a client drop all managers | `TestCommandsThatCommitThroughDistantDescendantsApply`, `TestCommandWithAnOverlongProofIsNamedAsExecuted` | The client applied 0 of 10 further commands, and 52 of 98 had no outcome. | pass |
| Tiny catch-up entries exhaust memory | `TestQueueIsChargedForDecodedFields`, `TestManagerHoldsOnlyVerifiedEntriesThatItLacks` | `fill-sync-queue`: 3,330 MiB | pass; 151 MiB |
| Catch-up requests are amplified | `TestRequestFloodsAtMostDoubleWhatAManagerSends` | `sync-request-flood`: each honest manager sent 22 MB/s to its peers. | passes; 0.7 MB/s |
| Attached locks bypass the quota | `TestAttachedLocksAreBounded` | The same messages: 5,002 blocks held | passes, with at most 8 |
| A leader's vote for a false state hash goes unpunished | `TestVoteWithAFalseOutcomeCountsForNothingAndIsAccused` | A port of it: nobody is suspected. | passes |
| Large secrets stall a slow link | `TestLargeSecretsDoNotTravelBetweenManagers`, `TestVotesOvertakeBlocksAndBlocksOvertakeBulkData` | Twelve secrets at 10 Mbit/s: a commit gap of 49.7 s, and 1,093 MiB sent | pass; 0.6 s and 24 MiB |
| The state hash depends on the Go release | `TestOtherBuildsComputeTheSameHashes` with `-toolchain`, `TestBuildThatReplaysTheLogDifferentlyStopsAndKeepsTheData` | With two managers built by Go 1.27.3, one rejected name stopped commits. | pass; commits continue |
| A new field changes results unnoticed | `TestCompiledSchemaIsPinned`, `TestLevel1TreatsEveryLaterFieldAsUnknown` | With a field added to `TaskSpec`, all tests of `api` and `internal/state` pass. | With that field, the first fails. |
| Replay after a restart is slow | `TestSmallCommandThatPlacesManyTasksLeadsToASnapshot` | The same test fails. After a kill of all four while they place 300,000 tasks, the first commit took 37 s, and 28 to 30 CPU seconds each. | passes; 4.5 s and 4 CPU seconds |
| Closed clients lock their key out | `TestExitedClientsDoNotLockTheirKeyOut` | After the clients had closed, a drain failed. | passes; the drain applies |
| Lost data directories stop the cluster | `TestLostDataDirectoriesHealWhileOneHonestManagerHasTheData` | A port of it: no commit within 10 s after two wipes, or one beside an absent manager. One wipe alone heals. | passes |

One test was missing. `TestSnapshotsFollowTheWorkOfReplay` runs in the simulator with an invented weight, so nothing tested that the real state machine reports its work.
The first try at the new field used the number 99, and a test failed on both versions, because it uses that number as an unknown field.
