# HALT-115: concentrators without a trunk held their workers until those were evicted

Found by an independent tester of histories (a model), in release 0.5.0.

**Trigger.** A worker's concentrators at three managers lose their trunks, or the managers restart without them.

**Effect.** The worker was evicted after 13 s.

**Cause.** A concentrator keeps its connections for 20 s, so that a restart of its manager costs no handshakes. The heartbeat timeout is 10 s, and ran meanwhile.

**Fix.** A manager that loses a trunk suspends the timeouts of that trunk's workers for those 20 s, or until a heartbeat arrives. One that starts does so for the workers
that it has not heard from ([HALT-123](halt-123-retired-concentrators-that-are-cut-off.md)). A concentrator whose key is refused releases its workers at once. [Paths to a manager](../worker-paths.md) has the alternatives.

**Test.** `TestWorkerIsNotMarkedDownWhileThreeConcentratorsHoldItWithoutTrunks`, `TestRetiredConcentratorsReleaseTheirWorkersAtOnce`.

**Cost.** A worker that dies together with its trunks at two managers is evicted 20 s later. A worker whose trunks at two managers are cut still lacks its lease for up to 20 s.
Since [HALT-133](halt-133-saturated-concentrators.md), that is up to 25 s.

The tester's script later failed its setup, which expected one worker at each concentrator. Its spare worker now [leaves its fallback](../starting-a-fleet.md#the-real-programs) after seconds, as intended. With a check of the healthy
worker's own sockets instead, it shows the bug in release 0.5.0, and passes today.
