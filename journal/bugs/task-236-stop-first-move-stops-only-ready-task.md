# TASK-236: a stop-first drain or rebalance stopped the only ready task of a service (partly fixed)

**Found by** a reviewer of the orchestrator (a model), as a lead. A test confirmed it.

**How it showed.** A stop-first service had two replicas, one of them starting or restarting. A drain or a rebalance stopped the other, and the service had no ready task.
With `--max-disruptions` at the replica count, a drain stopped all replicas at once.

**Cause.** The disruption budget counts only the replicas that are moving. Rollouts and preemption each had their own rule about ready tasks, and moves had none.

**Fix.** `Store.FindStopObstacle` now decides every stop that the cluster chooses. From feature level 6, a move that stops first leaves the last ready task alone while another replica
can become ready without a command. It asks when the move begins, and again when the replacement is prepared. Preemption spares the unready replacement of such a move, as it does that of a restart.

The [workload histories](../workload-histories.md) then found the same stop when an update took the slot of a task on a draining worker. That now needs room in the update's parallelism.
They also showed that the first fix must not disregard pending replicas: one had got its room in the same turn as the move.

**Cost.** A drain waits for as long as all other replicas of such a service are in a crash loop, and the worker's message says so. A service with one replica moves as before.

**Tests.** `TestStopFirstDrainKeepsTheOnlyReadyTaskUntilAnotherIsReady`, `TestStopFirstRebalancePassesOverTheOnlyReadyTask` and `TestStopFirstDrainOfAllReplicasKeepsOneReady`.

**A later finding.** The histories found a stop-first update that fitted nowhere and still stopped the last ready task. It had first stopped an unready task, or superseded an update that awaited an exit.
That slot counted as pending for another reason, because the earlier revision did not fit either while its own task was stopping. At level 6 the rollout waits for such a slot. Two seeds in `TestWorkloadsThatHaveShownBugs` show it.
A third seed shows a held process that reserved the only room of a pending replica, so that this replica did not count as unready. The check now looks at the worker without the held task.

**What remains.** On full workers, a stop-first update can stop the only ready task in the block in which a pending replica gets room. A replica that fits nowhere does not count as unready. By reading, the check
asks that of the new revision although the replica has a smaller one, or before another service's turn frees the room. Two of 200,000 histories show it. The rule has had three corrections, and needs another design:
a stop should not take the last ready task for any excuse. That was not attempted. `TestUpdateKeepsTheLastReadyTaskBesidePendingReplicas` is expected to fail.
