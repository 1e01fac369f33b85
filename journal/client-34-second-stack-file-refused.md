# CLIENT-34: the check for renames refuses an unrelated service (open)

Found by an independent tester of the clients (a model).

**Trigger.** Two files are deployed into one stack, one after the other. A service of each has the same writable host paths, and no other local mount.

**Effect.** The second deploy is refused, and changes nothing. Release 0.3.0 accepts it.

**Cause.** The guard against LOSS-25 compares only mounts, since a rename can change everything else.

**Not fixed.** No fix was attempted. Undoing the guard would let such a rename start without its data.

**Test.** `TestSecondStackFileMayUseAHostPathOnOtherWorkers` is expected to fail.
