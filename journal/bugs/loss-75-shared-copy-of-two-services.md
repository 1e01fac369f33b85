# LOSS-75: two services write one copy as different instances

**Found by** a tester, on real processes, before the release of feature level 5.

**How it showed.** A removed service with `instance: worker` had left the instances 1 and 2 on one copy. Two services of one stack then stated `instance: 1` and `instance: 2`, and both wrote that directory.

**Cause.** The check of rule 2 compared only the slots of one service, and skipped mounts that state a number.

**Fix.** `checkOwnCopies` compares a slot with all current mounts of the volume, also those that state a number, and rejects the command (1a86e9611e).

**Test.** The last case of `TestReplicasWriteOneCopyOnlyIfTheirMountStatesIt`.
