# TASK-62: an update that adopts the host path of a removed canary waits (open below level 5)

**Found by** an independent tester of workers (a model). 0.3.0 does not wait.

**How it showed.** One deploy removed a canary, and added its directory of logs to the main service, which had local data on other workers. The update waited
with "its local volumes are on two workers".

**Cause.** The fix of LOSS-49 takes that deploy for a transfer of the host path.

**Not fixed.** The same commands also transfer a database's directory, so no rule can tell the two apart, and the one that loses no data stays. The message now says
that a move to the slot's own worker keeps its volumes.

**Test.** `TestUpdateAdoptsTheLogDirectoryOfARemovedCanary` is expected to fail.

## From feature level 5

The input equals the transfer of a host path, so no rule can know whether the canary's data is meant. With [volume objects](../volume-objects.md) nothing waits: the
deploy is rejected at once, and a new name in `volume` makes it apply.

**Tests.** `TestUpdateWithAHostPathOfAnotherWorkerMustStateItsVolume`.
