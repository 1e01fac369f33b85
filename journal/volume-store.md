# The worker's store of volumes

## The problem

Up to level 4, a worker's volumes were the engine's, known by name and by a label. A prune deleted some of them (LOSS-13), a plugin's error dropped the label
(TASK-77), and a worker's name was all that located data (LOSS-53). The cluster learned that a volume existed only from the start of a task.
[The store](../docs/internals/volume-store.md) replaces that.

## How a task mounts a copy

| Option | For | Against |
| --- | --- | --- |
| **An engine volume that binds the directory** | The engine seeds it from the image, relabels it for SELinux, mounts it for a remapped root, and refuses its removal while a container has it. | Each has a file of options (TASK-79), and depends on the engine's count of mounts. |
| A plain bind mount | No state in the engine. | The agent would have to seed and relabel, and a remapped root must be able to search the store. Not built. |
| One anonymous engine volume for each task | No shared count. | Every start writes a file of options. Not built. |

The first test that killed Docker 20.10.24 with live restore could not remove the volume afterwards: "volume has active mounts". The restarted engine
counts no mount for the containers that it restores, and subtracts one at each exit. So the count can also reach 0 while another container starts, which would then get
the empty mount point. That race was not observed; `TestDockerRunsNoTaskOnTheEmptyMountPointOfACopy` creates its state by unmounting the directory. The driver now reads the
container's mount table while the gate holds the command. A deletion accepts that refusal, because the engine has by then found no container. Docker 29 passed without either change.

A wrong guess: the engine's empty substitute for a pruned volume could be removed by its label. If any engine put that label on an existing volume, the removal would delete real
data, so the substitute only counted as absent. An invalid option now [prevents its creation](bugs/loss-83-engine-creates-removed-volume.md).

## What a status carries

Statuses are complete, not incremental, so a manager that restarts or misses one needs no acknowledgements. They stay small because an assignment lists only unconfirmed orders.
A manager charges about 50 ns for each byte, against a worker's share of 10 ms a second. A status after each of 256 orders would use up that share and delay the heartbeats,
so the agent waits 10 µs for each byte. The same pace rotates the pages of an inventory, which needs no cursor in the state.

## How two managers agree

| Option | Outcome |
| --- | --- |
| Compare the newest reports, as for conditions | No table, but both managers must select the same updates at the same time. A worker that tells each manager something else would keep its updates in every report. |
| **A table of hashes** | A manager reports each update once, whatever the others do. |

A faulty manager could add a row for any invented marker of an inventory, so markers share 256 rows for each worker. A claim expires, or a faulty manager could confirm
a statement that was true an hour ago. For the same reason a manager reports a missing copy only while the worker has acted on its newest assignment.

## When the store is created

Creating it at the first start of the new agent would fix the directory before the operator has chosen one, and `--volumes-dir` would then need `--new-store`. It is created at level 5.
The unit does not list it in `StateDirectory`, because systemd changes the owner of everything below such a directory if the top has another one.

## Exits without the store

An agent without its store might be a copy on another machine, so its exits release nothing. Dropping them would leave a database shown as running after a reboot with a dead disk.
The manager reports such a task as failing, and keeps the exit until the store returns.
