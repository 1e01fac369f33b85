# TASK-75: a job that fails during a restart of the engine counts as complete

Found by an independent tester of containers (a model), in 3 of 3 runs: 4 of 160 tasks that exited with 7 were `complete`. 0.3.0 has it too.

**Trigger.** Docker 20.10.24 with live restore gets SIGTERM while job tasks exit.

**Cause.** The engine deletes an exited container from containerd before it stores the exit (`handleContainerExit`). If it stops in between, `restore` in the next engine
stores the exit code 0 with the current time, and emits no event. The driver trusted every code 0 under live restore.
The source of 28.3.3 stores 255 there. The versions in between were not read, and only 20.10.24 was run.

**Fix.** `mayHaveLostExitCode` makes code 0 a failure if the engine is older than 28.3.3, has restarted since the container was last seen running, has no `die` event for it,
and gives an exit time within 2 minutes after its own start. An exit while the engine is down keeps containerd's earlier time, and one after the startup has an event.
A marker file keeps the result.

**Rejected.** Distrusting every code 0 after a restart would repeat all jobs that complete while the engine is down.

**Result.** With the tester's script, 0 of 360 tasks that exited with 7 were complete, in 18 restarts. In the last 10 restarts, whose messages were counted, the new check failed 9 of 200.

**Cost.** A job that really completes between 1 s before the engine's start and the loading of its container looks the same, and runs again. With exits aimed at the loading,
1 of 80 completed tasks counted as failed. So does a job that completes in those 2 minutes without an agent or watcher, if the engine then drops its event.
An independent tester of the driver (a model) aimed the exits at an immediate restart: 235 of 280 completed tasks ran again, against 0 of 40 without the fix and in 0.3.0.
The fix stays, because a false completion is worse.

**Second fix.** The false code still counted after a second restart, a slow one, or with an invisible engine, and a lost code repeated a completed job. From feature level 5, the exit code comes from
[the gate's record](../gate-as-init.md). Without an init, code 0 from a restarted engine needs its `die` event, so the version and the times are no longer read.

**Tests.** `TestRecordOfTheInitDecidesWhateverTheEngineReports` and `TestExitCodeZeroFromARestartedEngineNeedsAnEvent`.
