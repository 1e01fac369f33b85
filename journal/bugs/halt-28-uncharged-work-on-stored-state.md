# HALT-28: one dry run of moves stopped all commits for 87 s

**Found by** an independent tester of the core (a model).

**How it showed.** 100 services of a deployer with a prefix mounted the same 64 volumes. One dry run moved their slots 4,000 times, and both workers lost their leases.

**Cause.** From feature level 4, a move rewrites the claim of every owner of every mount. No limit counted that work.

**Fix,** from feature level 4. Each command has a scan cost, which counts also if it is a dry run or is rejected. Above 32,768, the command's next such operation
is rejected, and a block postpones the next such command. Each unit takes 64 bytes from the signer's byte budget, and such a command waits while that is empty.

A review of all operations found this work on stored state, which now counts:

| Operation | Work |
| --- | --- |
| `service.move` | The claims on its volumes, and the workers. |
| `service.rollback` | The target's spec, also if it is rejected, and the search of all services for a transfer of its volumes. |
| `service.deploy` with `failure_action: rollback` | The fallback's spec, and the search for operators who may not use it. |
| `secret.put` | Its labels, the quota's scan of the prefix, and consumers that only used it earlier. |
| `secret.release` | Its labels. |
| Preconditions | The secrets, operators and workers that they hash ([HALT-29](halt-29-uncharged-preconditions.md)). |

**Tests.** `TestWorkOnStoredStateIsLimitedInABlockAndChargedToItsKey` and `TestCommandWithTooManyMovesIsRejected`.

**Cost.** A command with very many moves has to be split. A key's small secret writes, rollbacks and moves wait behind its own large uploads.

**Limits.** One operation is never divided. [HALT-34](halt-34-scans-for-new-deployers.md) covers the operations that only an administrator may run. Nothing changes below level 4.
