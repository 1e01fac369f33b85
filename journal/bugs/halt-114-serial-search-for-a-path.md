# HALT-114: a worker that could not reach the concentrators was evicted

Found by an independent tester of the core (a model), in release 0.5.0.

**Trigger.** A firewall drops the packets between a worker and the concentrators, or between it and two sites with concentrators.

**Effect.** The worker was evicted although it could reach the managers, directly or through a forwarder, and lost them again every 1 to 2 minutes.

**Cause.** It dialed each concentrator for 5 s before the manager, and only then began the 4 s before a forwarder. A timer closed the fallback before any other path worked.

**Fix.** The handshakes [overlap](../worker-paths.md), so the manager is dialed after 2 s and a forwarder asked after 4 s, for any number of concentrators. A worker leaves
its path only after a probe of another has succeeded.

**Test.** `TestWorkerThatReachesNoConcentratorIsNotMarkedDown`, `TestWorkerBehindConcentratorsAsksAForwarderInTime`, `TestWorkerKeepsItsFallbackUntilAConcentratorResponds`.

**Cost.** A handshake that takes over 1 s causes a second one, and a rebalancing takes two. The effect on a large fleet has not been measured.
