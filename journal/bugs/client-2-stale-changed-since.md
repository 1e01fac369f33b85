# CLIENT-2: a read with `changed_since` missed an acknowledged command

Found by an independent tester of the clients (a model). After two scale requests, the same gateway returned the count of the first.

**Cause.** `WaitForChange` returned the state of the first two managers that reported a change, which can be behind a receipt from a third.

**Fix.** `WaitForChange` only waits, and then makes an ordinary read. `Watch` promises order and not freshness, and is unchanged.

**Test.** `TestWaitForChangeReflectsEveryAcknowledgedCommand`.

**Cost.** Up to two more round trips after a change, in the gateway and the dashboard.
