# LOSS-76: a restore without a worker starts replicas without that worker's data (inherent)

**Found by** the review of rule 9 at level 5, before any release had it.

**How it showed.** After `restore finish --without W`, a volume that was created on W since the backup was created again, empty. One that had moved to W started on its older copy. Neither stopped when W returned.

**Cause.** The cluster did not record which stores had missed the restore. It could thus not tell W from a new store, whose markers must stop no task, because a compromised worker can make any number of those.

**Fix.** `restore finish` marks those stores as absent. While a worker has one, no numbered instance is created without `service move --without-data` or `node rm W`. An absent store reports once, and its active markers make instances `lost`, as they would have in the restore. The mark outlasts `node rm`. `--without-newer` takes the name of a worker that is newer than the backup: the first store that joins under that name is absent too.

**What is inherent.** Let an instance move from X to W while X is unreachable, and let X stay so until the old cluster ends. Only W and the lost managers then know of the move. The backup and all reported markers equal those of a history without it, so a rule that holds this instance holds all instances, which is what happens until `restore finish`. `--without` is the administrator's choice to continue. The same holds for a worker that is newer than the backup and neither joins before the finish nor is named: nothing shows that it exists, so its copies are only listed, with the event `volume.copy-found`.

**Second reader** (a model, by reading). The proof holds. It needs a move without data or a selection, because a move with data makes the marker on X inactive before it commits. Both starts precede any report of W, so no rule prevents them.
That the tasks continue after a newer worker has joined is a choice and not inherent: its report could stop them, but so could that of anyone with a join token, and both copies remain either way.

**Tests.** `TestStoreThatHasMissedTheRestoreReportsItsCopiesBeforeItCreatesOne`, `TestInstanceThatHasMovedToAnAbsentStoreIsLostAtItsReturn`, `TestReplicaThatAnOperatorHasStartedEmptyStopsWhenTheAbsentStoreReturns`, `TestRestoreWaitsForAWorkerThatIsNewerThanTheBackupAndOff`, `TestStoreThatIsNewerThanTheRestoreStopsNoTask`.
