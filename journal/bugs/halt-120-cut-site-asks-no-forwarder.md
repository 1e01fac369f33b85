# HALT-120: the workers of a site that lost its links to two others were evicted (partly fixed)

Found by an independent tester of the core (a model), in release 0.5.0.

**Trigger.** A site with a manager and workers loses its links to two other sites. The fourth site still reaches all.

**Effect.** Commits continued, and every worker of that site was evicted.

**Cause.** A worker asked for forwarding only if exactly two managers confirmed its heartbeats. Its own site's manager has one peer, is not ready, and confirms none.

**Fix.** A worker that has streams to two managers and may not act asks those that confirm its heartbeats.

**Test.** `TestWorkerOfASiteThatIsCutFromTwoOthersAsksTheRemainingOneToForward`.

**What remains.** Each such worker needs two forwarded connections, and a manager carries 1,024 and opens 40 a second. By calculation, a site with more than about
100 workers does not get them all within the heartbeat timeout.

**Test of the remainder.** `TestForwarderAdmitsTheWorkersOfALargeSite` is expected to fail. It checks the admission alone, without a cluster.
