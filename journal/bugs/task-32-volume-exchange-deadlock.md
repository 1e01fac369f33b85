# TASK-32: two services that exchange their volumes deadlock

Found by an independent tester of the volumes (a model).

**Effect.** Each service waited for the other's old task, and no task was told to stop.

**Cause.** `pullsBeforeStop` kept an old task while its successor waited for another slot.

**Fix.** An old task stops first if its successor waits for it through a cycle of up to 16 slots. The cost is that this replica is down during the pull.

**Test.** `TestServicesExchangeTheirVolumes`.
