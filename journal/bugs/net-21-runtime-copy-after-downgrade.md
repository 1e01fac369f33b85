# NET-21: the runtime copy of the endpoints outlives a downgrade

Found by an independent tester of the service networks (a model).

**Trigger.** A worker returns to 0.3.0 and is upgraded again without a reboot.

**Effect.** It applies outdated endpoints until it reaches a quorum.

**Cause.** The agent prefers its runtime copy without comparing it with the durable file, which is the only one that 0.3.0 updates.

**Fix.** The agent loads both files, and uses the one with the higher position. A file of the current cluster is newer than one of the cluster before a restore.

**Test.** `TestRestartPrefersADurableFileThatAnEarlierReleaseHasUpdated`.

**Cost.** A start verifies two files instead of one.
