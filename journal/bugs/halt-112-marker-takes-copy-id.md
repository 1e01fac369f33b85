# HALT-112: a worker's marker took the copy ID of a move, and no manager could restart (open below level 6)

Found by an independent tester with a faulty worker (a model), in release 0.5.0.

**Trigger.** In a cluster that was once restored, a faulty worker reports a marker with the ID that a move has allocated for its new copy.

**Effect.** Every later snapshot loaded with another assignments root than its checkpoint, and each manager that restarted exited.

**Cause.** A move allocates its IDs at its start, and writes their records at its end. The marker created a record in between, which the move overwrote. The faulty
worker's store kept that record's order in its derived fields.

**Fix.** There are five parts.

- At level 6 the state machine ignores a marker with a reserved ID.
- At level 5 the managers' witnesses do not report it. They also delay a marker whose ID a move could get within the next minute, until the cluster time has passed that ID. A worker could otherwise predict an ID.
- The reader derives the overwritten record from the worker's marker, which the state keeps until that worker ends its inventory. The certified root decides which markers count, so a wrong guess is never used.
- At level 5 the witnesses do not report the end of such an inventory. Without that, the worker could still make the snapshots unreadable after the upgrade of the managers.
- The raise to level 6 derives the indexes of the copies again. Before, the stale order outlasted the raise.

A manager that still cannot load a snapshot uses an [older one](../unreadable-snapshots.md).

**Tests.** `TestMarkerCannotTakeTheCopyIDOfAMove`, `TestMarkerWithACopyIDOfAMoveIsNotReportedAtLevel5`, `TestEndOfAnInventoryWithACopyIDOfAMoveIsNotReportedAtLevel5`, `TestSnapshotOfLevel5LoadsAfterAMarkerHasTakenTheCopyIDOfAMove` and
`TestRaiseToLevel6DiscardsACopyThatAMoveHasOverwritten`. The tester's case was also run on the programs of release 0.5.0, and all four managers then restarted with the fix from their newest snapshots.

**Cost.** In a cluster that was once restored, the raise reads every copy once. A level-5 snapshot that has really diverged is refused after up to 4,096 further trials.

**What remains.** If the faulty worker has ended its inventory under release 0.5.0, the snapshot does not load by itself, and no reader can rebuild its state. The stale order is a part of the certified root, and has a 32-bit
version that the worker chooses and that is then in no record. One such order needs 2^32 trials, and each further copy of the move multiplies that by 2^32. The search also misses an order that a later command has changed,
and a marker that names several instances of which the first was ignored. `TestSnapshotOfLevel5LoadsAfterTheInventoryWithTheCopyIDOfAMoveHasEnded` is expected to fail.

Accepting another root than the certified one was not built. It would need the same exception for every block of the log, and the restarted managers would vote for other checkpoints than the running ones,
so the second restart would stop commits. Each checkpoint also hashes its parent's, and the log has a certificate only for some blocks. A manager without the stale order therefore cannot compute the certified
checkpoints at all, and would have to replay the log without comparing its results with them. The stale indexes also affect later state hashes, for example at the raise. `ReadSnapshot` itself accepts the state, and only
the comparison of the root fails, so backups are not affected. A tester has restored a backup of that state, and has seen `node rm --force` of the faulty worker make the next snapshot readable.
