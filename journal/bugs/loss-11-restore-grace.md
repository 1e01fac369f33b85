# LOSS-11: A command cancels the grace period of a restore

Found by an independent tester of operations (a model). An update, a secret update or a scale in the 5 minutes started a second writer of a shared
mount.

**Cause.** The wait was the slot's restart delay.

**Fix,** from feature level 4. The check of every placement refuses a writer of a shared volume during the grace period. An update keeps its running
task meanwhile.
A writer whose start the backup has not confirmed is stopped, because its worker would start it without a placement.

**Test.** `TestNoCommandEndsTheGraceOfARestore` and `TestUpdateKeepsItsTaskInTheGraceOfARestore`.

**Cost.** New services and global ones wait too, because the old cluster may have had them.
