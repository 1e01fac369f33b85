# HALT-64: a reconnecting fleet's reads competed with the commits that they waited for

Found by a developer (a model), in the first run with 100,000 synthetic workers, on managers that got 0.6 core each.

**Trigger.** A large fleet lacks leases, as after a start of the managers, and commits are slow. Each worker repeats its read with every heartbeat.

**Effect.** The reads took 28% of a manager's CPU time, and after 5 minutes no manager had the whole fleet connected.

**Cause.** Each read had a goroutine, a timer and a context until its read wait ended, for up to 10 s. Every change of the replica's status woke all of them. A stream
that had 64 such reads dropped its newest one.

**Fix.** One goroutine performs one read wait for all reads that have arrived, and another responds as the pacer allows. A worker has one read in each of the two queues. In the
same run, the reads then took 5%, and the fleet was connected after 30 s. It still got no leases, because of [HALT-65](halt-65-window-floor.md).

**Test.** `TestReadsOfOneWorkerCoalesceWhileNothingCommits`.
