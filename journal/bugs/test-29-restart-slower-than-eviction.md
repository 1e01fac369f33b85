# TEST-29: a test of moves assumes that a worker restarts within 13 s (inherent)

Found by a run of `internal/e2e/containers` at a load average of over 300 on 32 cores. `TestMoveLosesNoRowInACrashOfTheTargetWorker` timed out while it waited for the end of a move.

**Cause.** The target's engine and agent took 15 s to start again, and the worker counted as down after 13 s. A move whose tasks have stopped is then
[cancelled](../../docs/internals/volume-moves.md), and the log shows the database running on the source again. The test expects that every move resumes.

**What remains.** The test uses real engines and wall time, so it needs a machine that has time for them. It is unchanged. `.ci/run` runs nothing beside these tests ([TEST-25](test-25-shared-file-system.md)).
