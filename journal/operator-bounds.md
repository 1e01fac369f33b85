# Bounds on an operator's key

## Problem

A scaler limited to one prefix scaled its services until the cluster's quota of 1,000,000 replicas was used, and the administrator's next
deploy was rejected. Keys also never expired, and a backup job needed an administrator's key.

## Where a quota lives

| option | why not |
| --- | --- |
| a table of quotas by prefix | A second object to list, approve and explain. It would also bind the administrator, who must be able to repair. |
| a count of what each key created | Ownership changes with every deploy, and a thief with a scaler's key creates nothing. |
| **on the key, measured over its prefix** | Chosen. The approver of a key sees all its bounds in one place. |

A quota that must be set does not fix the default, so a key with a prefix has one (1,000 replicas, half of the workers' capacity), and the
last tenth of every cluster quota is for administrators. The second rule covers keys without a prefix, and many keys together. The
numbers are judgments, not measurements. The raise from level 1 stores twice the current usage where that is more, so that no autoscaler stops.

## How it is checked

Checks in each operation would have to predict rollbacks, secret rolls and the order within a stack. Instead the command runs on a fork,
and the usage before and after is compared. The sums are kept incrementally for each prefix that an operator has: a scan would cost one
step for each service with the prefix, in every scale command.

`BenchmarkScaleByRole`, 32 commands a block at 2,000 workers and 30,000 tasks, three runs each on a shared, loaded machine:

| µs per command | administrator | scaler |
| --- | --- | --- |
| every bounded command on a fork | 16.8 to 19.2 | 30.3 to 34.4 |
| a single scale that provably fits skips the fork | 15.2 to 19.2 | 16.2 to 17.1 |

The guess was that a fork is nearly free. It is O(1), but it gives up the ownership of every tree node that the block has already copied.
The shortcut only ever accepts, so each rejection has one implementation.

For an administrator, `BenchmarkScaleCommands` (32 commands, one task each) took 43.7 to 49.2 µs before and 41.4 to 47.2 µs after, in four
alternating runs, with 1.2% more bytes allocated. A first version passed the step as a function value, which moved each request to the heap:
one more allocation per command.

## Ways around a plain sum

| attempt | what counts instead |
| --- | --- |
| Deploy a failing update with 0 replicas, use the quota elsewhere, and let the rollback restore them. | The larger of the two counts until the update ends. |
| Update to a small reservation, pause, and scale up: new slots get the old spec. | The largest reservation of the specs that can still start. |
| Scale up and down, or remove and create, with a long stop grace period. | Stopping tasks have the replica quota too. Adding them to the replicas would reject an autoscaler that returns to its earlier count. |
| Create global services. | One replica for each worker. |
| Scale, rebalance or roll back a spec without the key's constraints, or write its secret. | Rejected. |

Constraints are added to the spec, and not demanded of it, so that a stack file works unchanged. The command line adds them to its plan
too; otherwise every deploy would list the service as changed.

The role `backup` is a field and not a value of `Role`, because level 1 must reject it byte for byte. Expired and suspended keys take the
path of removed ones, so no check of rights can forget them; only the text of the refusal differs.

## What remains

A quota counts reservations, not use. A key can occupy particular host ports or ingress ports, and on a small cluster the room for specs on
each worker. Workers that join later raise the usage of a global service above the quota. A scaler has one replica range for all its services.
