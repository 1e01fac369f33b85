# Exact restores

## Problem

A [tombstone](tombstones.md) held a spec, and a restore deployed it as a new service. Testers found four ways in which that silently returned something else: another
secret value, an empty volume, another virtual address, and a part of a stack. In four more, a removal could not be undone or finished. Their common cause is that
the tombstone knew nothing of what its spec depends on.

## Options

These were compared by reading. Only the chosen ones were built.

| question | choice | rejected, and why |
| --- | --- | --- |
| Where does an earlier secret version stay? | In its secret, for as long as a tombstone names it. | A copy in the service's tombstone. Each service would store the value again, and a replacement would have a third kind of record to reshare. |
| What if removed services name 16 versions? | The oldest goes, and its restore names it. | Counting them as in use. A pipeline that removes a service each hour would block the rotation of a leaked secret. |
| How is a deleted volume noticed? | `volume rm` finds the tombstones by an index of their mounts, and records it. | A check at the restore cannot tell a deleted instance from one that a pending replica never had, or from one that was created again. A list of instances in the tombstone makes a removal cost as much as all slots. Rejecting `volume rm` breaks the usual cleanup after `stack rm`. |
| How does the address return? | The directory has the new service under an ID with the old address. | Reusing the index of the old service, which keeps it until its last task has exited, and so for as long as one of its workers is down. Reusing its ID would let an outdated compare-and-set apply. |
| Is the address reserved? | No. A restore names it if it is taken, which needs the indexes to wrap around. | A reservation. Services and tombstones together can exceed the 131,072 addresses. |
| How is a lost member of a stack noticed? | A row of the stack lists it. | Deleting all members together loses the specs of a stack whose secrets exceed the 64 MiB. A count in each member cannot name what is missing, and a purge would look like a loss. |
| How does a large restore fit? | The client divides it, and checks all losses and names first. | Reading the specs from the state would keep it atomic up to 32 MiB, but the budget of volumes and the 4,096 operations need several commands anyway. |
| Which value does a service get whose secret was updated after the removal? | The one that it had, with a notice. | The newest. It has never run with that, and has no revision to roll back to. |
| Which spec returns if an update was unfinished? | The one that a new replica would have got. The restore is rejected until the loss of the update is accepted. | The newest, which gives a failed or unpromoted revision to all replicas ([LOSS-138](bugs/loss-138-restore-promotes-untried-revision.md)). Both with the rollout's state: a removal would cost as much as all slots, and a restore would start a release that has failed. |

## Limits

- The spec of an unfinished update is not kept. The client divides a large removal by the sizes of the newest specs, although the tombstones may get earlier ones.
- A `task move` of another service that has taken a volume over is not recorded in the tombstone of the first.
- A large restore is not atomic. A quota can reject a later command, and the error names the commands that complete it.
- A `stack rm` of over 4,096 services or 30 MiB of specs that fails midway and is repeated counts as two removals, and `stack restore` undoes the second.
- A secret whose name is in use again cannot be restored, and the removal of the new one replaces its tombstone.
