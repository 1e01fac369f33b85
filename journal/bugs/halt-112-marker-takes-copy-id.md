# HALT-112: a worker's marker took the copy ID of a move, and no manager could restart (open below level 6)

Found by an independent tester with a faulty worker (a model), in release 0.5.0.

**Trigger.** In a cluster that was once restored, a faulty worker reports a marker with the ID that a move has allocated for its new copy.

**Effect.** Every later snapshot loaded with another assignments root than its checkpoint, and each manager that restarted exited.

**Cause.** A move allocates its IDs at its start, and writes their records at its end. The marker created a record in between, which the move overwrote. The faulty
worker's store kept that record's order in its derived fields.

**Fix.** At level 6 the state machine ignores a marker with a reserved ID. At level 5 the managers' witnesses do not report it. A manager that meets such a snapshot
uses an [older one](../unreadable-snapshots.md).

**Test.** `TestMarkerCannotTakeTheCopyIDOfAMove`.

**What remains.** A snapshot that 0.5.0 has written in this state does not load by itself. The stale order is a part of the certified root, it is in no snapshot, and the
worker chooses its 64-bit version, so the reader cannot search for it as it does for HALT-7. Accepting another root than the certified one would need the same
exception for every block of the log, and was not built. A tester has restored a backup of that state, and has seen `node rm --force` of the faulty worker make the next snapshot readable. At level 5, a worker that predicts an ID can
still get its marker reported just before the move begins.
