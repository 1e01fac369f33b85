# HALT-58: a marked faulty manager bypassed the tolerance of honest leaders

**Found** by a reviewer (a model) of the fix of [HALT-48](halt-48-returned-marked-follower.md). No release has it.

**How it showed.** The faulty manager withheld its votes and disconnected for 200 ms every 2 s, so it stayed marked while it was available. One honest manager stalled for 200 ms every 2 s.
Honest leaders were excluded 30 times in a minute, against 3 times without the disconnections. These are four cores in virtual time, and latency was not measured.

**Cause.** The timeout of a marked block ignores the delays of a single manager, and each commit reset its doubling.

**Fix.** Its expiries count for a minute, separately for each marked manager. The same run has 6 exclusions, of which 2 follow that timeout.

**Test.** `TestTimeoutOfAMarkedBlockDoublesWithEachExpiryForAMinute` in `internal/consensus/leadership`.

**Cost.** If one honest manager returns several times in a minute beside a faulty one, each pause of the commits is twice as long as the previous one, up to 4 s.
