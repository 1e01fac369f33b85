# LOSS-133: a power loss soon after replacements lost the cluster's state

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Managers were replaced, and all lost power before the kernel had written back their logs. They returned at an old height, below their own
votes, and stayed `starting`. A salvage failed with `the state has not reached epoch N`.

**Cause.** A manager journaled only the blocks for which it voted. Those from a catch-up, and all of a learner's, went to the log, which was synced only for a
snapshot or a rotation of the journal. The manager then voted on top of them. That is safe only while the journals of their signers exist, and a replacement
retires those. A rotation of the journal also dropped the blocks of its own record that had committed meanwhile.

**Fix.** A signature leaves only when the manager's own disk has every block below it (`replica/node/final_blocks.go`). It needs no feature level.

| option | verdict |
| --- | --- |
| Sync the log when an epoch begins. | It leaves managers that are wiped in turn, and still rests on other managers' disks. |
| Sync the log before the vote that follows any missed block. | The slowest follower often misses a block, and would pay a second sync for each. |
| Journal every missed block. | A long catch-up would write everything twice. |
| Journal missed blocks while the next record stays below 128 KiB, and otherwise sync the log. | Chosen. The first three were rejected by reasoning, and were not built. |

**Tests.** `TestClusterResumesAfterReplacementsAndAPowerLoss`, `TestVoterHasAllBlocksBelowItsVoteAfterAPowerLoss` and
`TestJournalRotationKeepsFinalBlocksThatTheLogHasNotSynced` in `internal/verify/simulation`, each with a planted bug.

**Cost.** The first signature after a start, a long catch-up or a missed block above 128 KiB waits for one sync of the log. If that hangs, the manager is `stalled`.
