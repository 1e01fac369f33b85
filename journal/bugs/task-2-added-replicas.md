# TASK-2: replicas that a deploy added ran the old spec

Found by an independent tester of the orchestrator (a model). An update of a job from 1 to 3 replicas ran the superseded spec twice more. A crashing
update from 0 to 2 replicas was not rolled back.

**Cause.** The rollout recorded the replica count from before the deploy, so it took the added replicas for those of a later scale command. Without
any slot, it also completed before the scheduler had added the first one.

**Fix.** From feature level 4, the rollout has the deploy's count, and does not complete before the scheduler has tried each of those replicas.

**Test.** `TestReplicasThatAnUpdateAddsGetItsRevision` and `TestUpdateFromZeroReplicasIsRolledBack`.

**Cost.** None.
