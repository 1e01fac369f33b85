# TEST-3: the test of kept connections depended on the machine's load

**Found by** one run of CI.

**How it showed.** `TestReboundConnectionsCarryLeasesAndReceiptsOfTheNewEpoch` counted no receipt. With 20 or more copies on 8 cores, it failed 6 runs of 407.

**Cause.** In four traced failures, the replaced manager was the first to end its epoch, and the client then reconnected to all three survivors. It does so by design
if a survivor's `EpochEnd` is 250 ms late, which a lack of CPU time causes. [CLIENT-38](client-38-kept-connection-closed.md) accounts for three of the twelve
connections.

**Fix.** The test runs on virtual time, with the same workload and assertions. `scripts/test` runs it without the race detector, which has no virtual time.

**Test.** With both fixes and 24 copies on 8 cores, it passed 1,241 runs of 1,241.

**Cost.** The test uses pipes instead of TCP sockets, and no longer has the race detector. The link's own tests of rebinding, and the other tests of a replacement,
still have it.
