# HALT-25: services that share volumes delay the restarts of other services

Found by an independent tester of the clients' histories (a model).

**Trigger.** At level 4, 900 services that mount the same volumes are scaled from 0 to 1, and another service's task exits.

**Effect.** With 64 shared volumes, that task did not restart in 140 s. With 2 it took 8.4 s. This is a regression: 0.3.0 takes 1.1 s with 64.

**Cause.** Each placement reads every owner of every mount, and is charged for it. `reconcileBacklog` then serves one service in each
block, and a restart waits in the same queue.

**Fix.** After such a placement, `reconcileCheapBacklog` gives the queued services with cheap placements a budget of their own. It tells them apart by
an index of the owner count of each volume.

**Cost.** Such a block makes up to 256 more task changes. The services that share the volumes still wait for each other.

**Test.** `TestSharedVolumesDoNotDelayAnotherRestart`.
