# LOSS-64: a database that was starting at the backup restarted empty after the restore

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A backup was taken while a database's first task was assigned, but not yet confirmed as started. The database then wrote a row and was
updated. After the restore, the backup's task could not start, because its image was pruned or its secret was unreadable. Its successor ran on another
worker, with an empty volume.

**Cause.** A task that fails before it has a process withdraws its provisional claims. The restore kept them provisional, although the old cluster may have
run that task.

**Fix.** From level 4, `retainProvisionalClaims` clears `ProvisionalTaskId` during the restore. The claims stay unconfirmed, so the worker may still create
the volumes. Readers that preceded the task move to its worker then, as they would at its start.

**Test.** `TestRestoreKeepsTheClaimOfATaskThatWasStartingAtTheBackup` fails without the fix for a backup of level 4. Those of levels 2 and 3 passed before.
Both variants of the tester's script pass with it.

**Cost.** A slot whose task never ran is pinned too. If it cannot start on that worker, it needs `service move`.
