# Volumes as objects

## The problem

Up to level 4, the cluster guessed which copy of a volume a replica meant, from images, commands and times of creation. Nine testers in a row found a regression in the
fixes of those guesses, and 27 known issues concerned them. A design with nine rules and an executable model replaced the guesses with records and with rejections.
[Volume objects](../docs/internals/volume-objects.md) has the rules as they are built. This entry says where they left that design, and why. The model was not changed;
the oracle in `internal/verify/oracle` checks the code instead.

## Departures from the design

| Design | Built | Reason |
| --- | --- | --- |
| No task is assigned until its copies exist. | The task is assigned with the creation order, and its worker waits for the active marker. | The model has no capacity. An instance without a task reserves nothing and counts for no spread, so all creations of a block would have chosen one worker. The marker gives the same safety: it becomes active only after two managers have confirmed the copy. |
| A command places its groups. | The reconciliation does, within its budget. A command checks them, and completes up to 256 instances of groups that have a store. | 30,000 searches do not fit in one command. Without the second part, the oracle showed a group with a free choice taking the only store of another. |
| `instance: worker` was left open. | Slot N uses instance N, and the instances on one store name one copy. | The first idea was "the instance on the task's store", as for a global task. That pins no slot, so a drain would start a replica empty. The chosen form needed no new state, because the raise makes instances share copies anyway. |
| An update may not omit a stated `instance`. | It may not change a slot's instance without stating one. | A change to read-only or to a job has the same effect, and the wider rule is shorter. |
| An omitted `volume` is caught by its source. | It is rejected by itself. | A mount may state a volume with another source, which the model never does. |
| A move rejects a group that is partly on the target. | It keeps the usable instances there. | Otherwise one lost instance cost the data of its whole group, and a group that a selection had split could not be joined. |
| `node rm` confirms the exits of all workers of that name. | It confirms those of one machine. | The oracle started a second writer by removing a namesake. |
| A slot restarts any earlier revision that may write. | It does not create an instance that the current revision lacks. | The oracle left stray instances by scaling during a paused update, and those caused later rejections. |
| Global tasks are placed last. | They wait for pending replicas with the same source that admit their worker. | With lazy placement, an order within one block is not enough. The first version compared volumes, and a global service took each new worker from another volume of its source. |

## Other choices

**One volume for each slot, or one volume with an instance for each slot.** The model treats `db-{{.Task.Slot}}` as one volume. That makes a deploy O(1), but a backup
service that mounts `db-1` would then get another, empty volume. So each expanded name is a volume, which the command creates. Creating them lazily was rejected:
another command could take a name between the check and the creation. The cost is a limit of about 35,000 such volumes for one command.

**Orders or a list of copies in the assignment.** A list is simpler for the agent, but every change of an assignment would hash the definitions of all its volumes. Only
unconfirmed orders are listed. Each order is stored whole in its copy's record. Deriving it at encoding time would have let a write of an instance change an assignment
that the tree had not marked, and a manager that loads a snapshot would then compute another root.

**No index of the tasks on a local copy.** They are all on one worker, so a check reads that worker's tasks, and a start writes no index. Shared volumes have one.

**Keys outside the template.** The hash of a task spec omits the three keys, and a task records what it mounts. A rollout compares those records, so
`instance: 1` on a single replica restarts nothing, although it differs from the default in other slots.

## What the random histories found

The property tests of the orchestrator ran level 5 with stores, failed creations, moves, selections and removals.

- A blocked service with vacant slots never finished its turn, because the checks of those slots were charged although they made no progress.
- Two mounts of one volume, with `instance: worker` and `instance: 1`, made the replicas of one revision stop each other without end. Case 3 of rule 7 now needs two revisions.
- A global slot that waited for the stopping task of a service with 0 replicas missed that service's scale-up.

The oracle then applied the remedy that each pending slot names, and found slots that no command could start.

- A global task had left an unnumbered instance on the only admitted store. `volume select` now gives its copy to an existing instance.
- The raise had given two volumes one copy, and every move of their group was rejected, because a store holds one copy of a source. They now get one new copy.
- A worker got orders before it had reported its store's key, so a store that arrived later could not be told from the ordered one.

## Costs

All figures are from a shared 32-core machine with a load average between 50 and 120, so they are upper bounds.

`BenchmarkLongestVolumeBlock` runs deploys, renames, forced removals and `volume rm` with 30,000 replicas, and commands at each limit. The longest block took 170 ms. It was a
command that reached its budget and was rejected. Creating 30,000 volumes took 120 ms, and removing 30,000 instances 137 ms. The first run had a block of 484 ms: the checks of
waiting slots read 2,000 tasks on their copy each, and were charged only for their mounts.

**The goal of 10% above containers without volumes is missed.** `BenchmarkScaleContainers` gave these times for a command, in three alternating runs:

| Mount | Microseconds | Above tmpfs |
| --- | --- | --- |
| tmpfs | 27.5, 28.6, 28.8 | |
| A volume for each slot | 41.0, 43.4, 43.0 | 49% to 52% |
| An instance for each slot | 37.3, 39.4, 38.6 | 34% to 38% |

The first version cost 108% and 76% more, because each scale-up forked the state. It now runs in place if the new slots have uncontested volumes. In a profile, a third of
the rest is the first lookup of the volume, the instance and the copy, each a chain of cache misses in a B-tree. A quarter is the encoding of the copy IDs in assignments, and
most of the remainder the repeated checks of a slot. A cache of each slot's resolution would remove most lookups. It was not built: an entry that outlasts a write would
make managers diverge, and a cache that any write clears would help only the benchmark.
