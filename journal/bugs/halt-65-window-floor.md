# HALT-65: an overloaded manager responded to 60 reads a second

Found by a developer (a model), with 100,000 synthetic workers, on managers that got 0.5 core each.

**Trigger.** The heartbeats of a large fleet queue up in front of a manager, so the echoes of its probes are late.

**Effect.** The send window fell to 64 KiB a second and stayed there. At that rate, the fleet needs half an hour for its leases.

**Cause.** The smallest window was the same for every fleet. Sending less does not shorten a queue of heartbeats.

**Fix.** The window has at least 16 bytes for each worker. That changes nothing up to 4,096 workers, and is 1.6 MB at 100,000.

**Test.** `TestUnresponsiveFleetGetsTheMinimumRate`.
