# HALT-117: a worker that needed many secrets was throttled until it was evicted

Found by an independent tester of limits (a model), in release 0.5.0.

**Trigger.** A worker gets tasks with 4,000 to 10,000 secrets at once.

**Effect.** It lost its lease, or was evicted.

**Cause.** The agent sent every request at once, and repeated the refused ones with each heartbeat. A manager reads a worker's messages in order, at the rate of its share.

**Fix.** The agent has at most 32 requests outstanding at each manager, so a heartbeat waits behind at most that many.

**Test.** `TestManySecretsAreRequestedWithinTheManagersLimitAndDoNotTimeOut`.
