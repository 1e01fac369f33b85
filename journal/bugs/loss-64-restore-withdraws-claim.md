# LOSS-64: a database that was starting at the backup restarted empty after the restore (open below level 5)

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

**Still open.** An independent tester of restores (a model) showed both cases in 2 of 2 runs. No fix was tried for either.

- The backup's task fails, and the old cluster runs its successor on another worker. The restored cluster pins the slot to the first worker, where it starts empty.
  Without the fix and in 0.3.0 it reached its data, because that was on the only other worker. The backup does not say where the data is, and this case has no test.
- The backup is taken during the update that adds the volume. The held successor has no claim yet, so nothing keeps its slot on that worker.
  `TestRestoreKeepsTheWorkerOfATaskThatWasHeldAtTheBackup` is expected to fail.
