# CLIENT-34: the check for renames refuses an unrelated service (open below level 5)

Found by an independent tester of the clients (a model).

**Trigger.** Two files are deployed into one stack, one after the other. A service of each writes the same host path, in the tester's case on different workers.

**Effect.** The second deploy is refused, and changes nothing. Release 0.3.0 accepts it.

**Cause.** The guard against LOSS-25 compared only mounts, since a rename can change everything else.

**Fix.** Before it refuses, `stack deploy` reads the stack's tasks and the workers. It accepts a new service whose constraints admit a worker, and none with a task of the
old service. Such a service could not get that data with `--prune` either. Comparing only the two lists of constraints was rejected: a rename can also rename the worker's label, and
the new service would then start beside the pinned old task. `/etc/localtime` and `/etc/timezone` no longer count as data.

**Tests.** `TestSecondStackFileMayUseAHostPathOnOtherWorkers` and `TestApparentRenameIsAcceptedOnlyIfItsConstraintsExcludeTheData`.

**Cost.** Two more reads, only for an apparent rename.

**Still open.** If the new service may run on a worker of the old one, or the old one has a replica without a worker, the deploy is still refused. The same holds for two services of one
image with generated volumes. The client's input is then that of a rename in a stack with one service, so accepting it would reopen LOSS-25.
`TestSecondStackFileMayUseAHostPathOnAnyWorker` is expected to fail.

**A regression.** An independent tester of the clients (a model) moved a label to another worker, and then renamed the service without changing its constraint. The pinned task had
stayed behind, so the exception above applied, and the new service started empty. The exception no longer applies if the old service has a task on a worker that its constraints exclude,
and both services admit a common worker. The test is `TestRenameIsRefusedAfterTheLabelOfItsConstraintHasMoved`.

**At feature level 5** the client makes no such check. The input still equals a rename, so the managers reject it at once, and the file can now say what it means: `sharing: all` for the
same data, or `volume: NAME` for other data. The test is `TestSecondStackFileStatesWhetherItSharesAHostPath`.
