# Undo of removals

## Problem

`stack rm` of the wrong stack lost its specs, its current replica counts and its secrets. The only way back was the restore of a backup, which makes a
new cluster and loses every later command of every other stack. A script that removes a stack with 6 replicas and one secret, whose files are not at hand,
got 0 tasks back.

## Options

These were compared by reading. Only the chosen ones were built.

| question | choice | rejected, and why |
| --- | --- | --- |
| What restores a service? | The client sends the tombstone's spec as a `DeployService` with `restored_removal_number`. | An operation that reads the spec from the state. Rights, constraints, grants, quotas, volume admission and the byte budget all look at the spec in the command, so each would have needed a second path. |
| Where does a removed secret stay? | In tables of its own. | A flag in the table of secrets. A reused name starts at version 1 again, so the keys of the payloads would collide, and every reader of shares would have to test the flag. |
| What does the reuse of a name do? | The tombstone stays, and rejects a restore. | Deleting it. `stack restore` would then succeed without that service, and say nothing. |
| What is a purge? | An operation that deletes only a tombstone. `rm --purge` sends a removal before it if the object exists. | A flag of the removal. The purge of a removed stack would then remove an unrelated service that has taken one of its names. For the same reason, `ls --removed` omits names that are in use. |
| What does `stack restore` include? | The services of the stack's newest removing command, and the secrets that it has lost since. The stack must have no services. | All tombstones of the stack, which brings back pruned services. Without the last condition, a repeated restore would do that too. |
| When is the limit of 64 MiB enforced? | At the end of a block, for at most 256 rows and two more for each added one. | In the removal. A dry run could then displace 65,000 small tombstones again and again, and be charged for none. |
| Whose tombstones go first? | The oldest of the remover's prefix with the most bytes. | The oldest of all, with which any deployer could flush another team's. |

A removal now hashes what it keeps, so it has a scan cost of one unit for each KiB.

`ReshareSecret` for a tombstone that is gone has no effect, and is not rejected. Tombstones expire and are displaced while a replacement runs, so a deployer
could otherwise make each batch fail.

A scheduled job returns with its schedule, which is suspended only if it was. Suspending it always would silently end a nightly backup.

## Limits

- A global job without a schedule cannot have 0 replicas, so it is restored only with `--run-jobs`.
- [Exact restores](exact-restores.md) has the changes of feature level 6.
- A purge deletes the secret from the state. Earlier blocks, snapshots and backups keep its ciphertext, as they always have.
