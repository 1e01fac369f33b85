# Converting claims to volume objects

## The problem

Level 4 infers where a replica's data is from claims. Level 5 names it. The raise must give each replica the directory that it has, restart nothing, and fit in blocks of
bounded work. [The manual](../docs/internals/volume-raise.md) has the result.

## Two sets of rules

Level 4's rules stay for the replay of logs and for rolling upgrades. Checks of the level in each function would have mixed two models throughout. They are instead
frozen in `level4_volume*.go`, behind one interface in each of the orchestrator, the scheduler and the store. Their tests are pinned to level 4.

## Gaps in the slots

Level 5 ties slot N to instance N, and level 4 can have slots 1 and 3.

| Option | Outcome |
| --- | --- |
| Renumber the slots | Rejected. The agent orders the tasks of one slot by that number, so a renumbered task and its successor could write together. A running task also has the number in its environment. |
| Refuse, and advise a scale-up | The design's remedy. It does not work, because a scale-up at level 4 takes numbers above the highest. |
| **Refuse, and advise a scale-down** | It stops replicas, but at a time that the operator chooses, and keeps all data. |

## Claims without a service

A claim has a hash of its volume's name, so the raise cannot name the volume of a removed service. Dropping those claims would start a redeployed database empty on another
worker. They stay instead, and the first command that mounts the name converts them. That is the only use of claims after the raise.

## The IDs of copies

A restore of a backup of level 4 converts it again, while the workers hold the markers of the first conversion. With IDs from a counter, every instance would then be lost.
A converted copy's ID is therefore a hash of its worker's key and its source.

## Restoring an older backup

Keeping the backup's level would leave its volumes without the comparison of markers. So a restore raises it, under a new genesis format that earlier releases refuse.
A backup cannot follow a remedy, so one with an obstacle ends at level 4 instead of failing.

## What the earlier levels have lost

The raises to levels 2 to 4 are replayed, and cannot begin to reject. The managers compute a plan outside the replicated state, and the client refuses. A query could not
carry it, because the responses of released levels are fixed. Two managers must agree, so one cannot hide an entry.

## What testing found

- An independent checker of volumes (a model) restored a backup whose copy had since gained an instance. The comparison dropped that name from the marker. The instance is now lost
  (`TestInstanceThatHasJoinedACopySinceTheBackupIsLost`).
- The same checker found that a global reader waits on a worker that was down during the raise. Nothing in the state tells its volume from a foreign one, so the plan warns of it.
- In 1 of 15,000 generated raises, the replicas of one revision preempted each other forever. The cause was in rule 7, and is fixed there.
- A faster path for scaling let such commands apply during the conversion (`TestCommandWithVolumesWaitsForTheConversionAndOthersDoNot`).
- An independent tester of volumes (a model) finished a restore without a worker, and deployed its newer volume again after its return. It started empty, and nothing listed the old copy.
  Such a store now reports late (`TestStoreThatHasMissedTheRestoreReportsItsCopiesBeforeItCreatesOne`). Making a ready instance lost then was rejected, because any new worker could stop any replica.
- The checker of volumes found five more. The end of an inventory was refused after a marker had vanished. A marker dropped the name of a lost instance, so a second restore used the older copy.
  The raise stopped a task that a completed update had left running. A read-only mount drew a pending replica to a worker that could not take it. Unused claims became ready on a directory
  that another volume had taken. Each has a test in `volume_restore_test.go` or `level4_migration_test.go`.
- It also found a second writer beside a stopping task whose host path had no copy, and an instance that stayed ready on a shared copy that it had left. Both are fixed.
- A marker is active or not as a whole. Writing a lost instance back into the marker of a shared copy that it had left let a second restore make it ready there. `left_copy_id` prevents that.
- A store without a known key let a global task start empty ([LOSS-71](bugs/loss-71-store-without-a-key.md)).
