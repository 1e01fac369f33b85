# TASK-84: a stack's replicas starve its global service

Found by an independent tester (a model), in release 0.4.0.

**How it showed.** A global service got no task if its name sorted after that of a replicated one that filled the workers.

**Cause.** Services were placed in the order of the command. A queued service also took freed resources before a pending global task.

**Fix.** At feature level 5 replicas wait for the scan of each global service of their command, and a woken global slot reserves its resources. Sorting the services would
not do, because a scan spans several turns and blocks. A global task preempts nothing, so smaller replicas can still take resources that become free in parts that are too small for it.

The first version made `wakeWaiters` read a worker's record from before that reservation. Whether the record was outdated depended on the forks of the block, so two managers could
compute different hashes. New seeds of `TestRestoredAndForkedFleetsContinueIdentically` (`-rapid.seed 1030`) found it, and `TestTwoWokenGlobalSlotsDoNotReserveTheSameResources` covers it.

**Tests.** `TestGlobalServiceGetsItsResourcesBeforeTheReplicasOfTheSameCommand` and `TestPendingGlobalTaskGetsFreedResourcesBeforeAQueuedService`.
