# HALT-120: the workers of a site that lost its links to two others were evicted (partly fixed)

Found by an independent tester of the core (a model), in release 0.5.0.

**Trigger.** A site with a manager and workers loses its links to two other sites. The fourth site still reaches all.

**Effect.** Commits continued, and every worker of that site was evicted.

**Cause.** A worker asked for forwarding only if exactly two managers confirmed its heartbeats. Its own site's manager has one peer, is not ready, and confirms none.

**Fix.** A worker that has streams to two managers and may not act asks those that confirm its heartbeats.

**Test.** `TestWorkerOfASiteThatIsCutFromTwoOthersAsksTheRemainingOneToForward`.

**Larger sites.** Each such worker needs two forwarded connections. A manager carried 1,024 and opened 40 a second, so a site with more than about 100 workers did not get them all within the heartbeat timeout.
It now carries 4,096 and opens 200 a second. While it refuses workers for that rate, it reports none that it hears until its lease has been missing for a minute ([TASK-241](task-241-flapping-worker-stays-up.md) has the exact rule). Its report is one of the three that an eviction needs there.
`TestForwarderAdmitsTheWorkersOfALargeSite` and `TestForwardingBacklogPostponesOnlyTheTimeoutOfWorkersThatAreHeard` check those two parts, without a cluster. In one run in virtual time, 4,000 real dialers with their backoffs passed that rate within 40 s.

**Cost.** With 1,024 compromised workers' keys, a forwarder can be made to buffer 1.1 GiB instead of 272 MiB. Tasks that are placed on a waiting worker start up to a minute late.

**What remains.** Beyond 2,047 workers, a site's workers get no connections, and are evicted if the cut lasts over a minute. `TestForwarderAdmitsTheWorkersOfAVeryLargeSite` is expected to fail. More connections would exceed
the forwarder's rate of bytes, and soon the 10,000 that the target accepts. Postponing the evictions for good was rejected: only one manager hears those workers, so the missing lease has no second witness, and they would keep
getting tasks that they cannot start. A fix needs forwarding between concentrators, or a rule that excludes such workers from placement.

**Verdict of a second reader (a model) on the minute without a lease: a necessary cost.** At a bounded rate, a large site cannot get its connections within 10 s, and the 10 s remain without a refusal. The longer time does not
hide the remainder, which is listed as open.
