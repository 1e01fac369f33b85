# HALT-17: commits stall on very slow or lossy links (partly fixed)

Found by a developer (a model).

**Trigger.** A block outlasts the view timeout on a slow link, or links lose 30% of packets.

**Effect.** The block is sent again at each timeout, and almost nothing commits.

**Cause.** See [order-pacing.md](order-pacing.md) and [catch-up-under-attack-and-loss.md](catch-up-under-attack-and-loss.md). One commit gap of 3.3 s
is unexplained. The verification in `internal/manager/admission.go` also ran without `panics.Recover`.

**Fix.** A panic in a parallel verification now reaches the stream that caused it (`TestPanicInAParallelChunkReachesTheCaller`). No fix of the stalls was
attempted.

**Test.** `TestBlockThatOutlastsTheViewTimeoutCommits` is expected to fail, in virtual time. With uplinks of 8 KiB/s, a command of 64 KiB needs 24 s to reach all
managers, and has no receipt after 2 minutes. At 16 KiB/s, 19 of 20 runs stalled. In one more, a small command committed first, and the cluster recovered without the limit.
The simulator, which limits
only what a manager receives, showed no stall. Packet loss has no test.
