# TEST-3: the test of a deploy on slow links depended on the machine's load

**Found by** CI, on a machine with 32 cores and a load average of about 300.

**How it showed.** `TestLargeDeployOnSlowLinksLosesNoLeaseAndMovesNoTask` took 134 s instead of about 17, and its workers lost 11 leases.

**Cause.** Four managers and 96 workers ran in one process on the real clock, under the race detector. A lease lapses if that process lacks CPU time for a few
seconds. That is inferred from the duration: the same code passed three times without the race detector.

**Fix.** The test runs on virtual time, with the same workload and assertions. `scripts/test` runs it without the race detector, which has no virtual time.

**Test.** It passed 30 runs of 30 under load, and it fails if the pacer's window is unlimited.

**Cost.** The test uses pipes instead of TCP sockets, and no longer has the race detector.
