# TASK-207: a stalled update kept its service from preempting

Found by an independent tester of orchestration (a model), in release 0.5.0.

**Trigger.** An update has a slot that fits on no worker, and the service needs a replica of the earlier revision.

**Effect.** That replica stayed pending beside tasks of a lower priority.

**Cause.** The search covered only the revision of the first pending replica, until that had a claim.

**Fix.** At level 6, the search continues with the next revision. A claim records its revision, because it would otherwise count for the stalled slot, and the other replica would preempt again in each sweep.

**Test.** `TestStalledUpdateDoesNotKeepOtherReplicasFromPreempting`.

**Cost.** A sweep visits the workers once for each revision with pending replicas. `service ps` still gives all pending replicas the reason of the first.
