# TOOL-27: a delayed `manager replace` began to replace the wrong manager (open below level 5)

Found by an independent tester of the clients (a model). Release 0.3.0 has it too.

**How it showed.** A proxy delayed the first command of `manager replace m1 m5` while `manager replace m1 m6` committed. The CLI printed
`began the replacement of "m1" by "m5"`, but `status` showed `m6 by m5, in progress`. The command timed out and could not be resumed. m6 was not retired.

**Cause.** `BeginReplacement` names an index, and a command stays valid in the next epoch, where that index can be another manager's.

**Fix.** From feature level 4, the client sends the new field `Preconditions.epoch`, and the managers reject the command in any other epoch.
A field in `BeginReplacement` would have been stored in proposals, which a client of 0.3.0 would then refuse to show and approve. A stored proposal
needs none, because the approval of another replacement discards it. The later steps were already bound to the epoch, by signed key offers and by the
hash of the staged set.

The released levels cannot reject the command. There the client reads the cluster after it, and if the epoch has changed, it fails at once, names the
manager that is being replaced, and advises a cancellation. A client of 0.3.0 has the bug at every level.

**Tests.** `TestDelayedReplacementDoesNotTargetTheSuccessor` fails without the fix. `TestReplacementDelayedPastTheReconfigurationIsRejected` covers
the state machine, and `TestReplacementThatBeganInALaterEpochNamesItsActualTarget` the check below level 4.

**Cost.** One field in the schema of level 4, and one more read below that level.

**Proposals.** An independent tester of waits (a model) found that the check below level 4 was skipped if the command became a proposal. At level 3
with a threshold of 2, the delayed command exited with 7, and its proposal read `replace manager m6 by m5`. The client now checks the epoch there too,
withdraws the proposal and fails, at the cost of one read. `TestDelayedProposalOfAReplacementIsWithdrawn` fails without that.

**What remains.** Below level 4, and with a client of 0.3.0, the command still applies: the wrong replacement begins, or its proposal is open until
it is withdrawn. `TestDelayedReplacementWithoutAnEpochIsRejected` is expected to fail.
