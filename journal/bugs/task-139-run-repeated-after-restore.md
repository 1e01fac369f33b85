# TASK-139: a faulty manager could repeat a scheduled run after a restore

Found by an independent tester (a model) by reading the code, and shown in the state machine only.

**How it showed.** The restored cluster started a run for an instant between the backup and the restore, which the old cluster may have run.

**Cause.** The first cluster time after the restore was the lower bound for instants. A restored cluster has no reports, so a faulty leader can pair one honest report with its own, and
set that time to 1 ms after the backup's.

**Fix.** The bound is the cluster time once three managers have reported. Two of them are honest, so it is no earlier than an honest clock.

**Test.** `TestFaultyManagerRepeatsNoRunAfterARestore`.
