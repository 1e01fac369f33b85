# TEST-40: an interrupted job without an init counted as complete again (open below level 5)

**Found by** an independent reviewer (a model), among [the removed tests](../removed-tests.md). No release has it.

**How it showed.** On a fake engine, a job exits with 0 after `docker stop`, and the engine has dropped the `kill` event by then. The driver reported a completion. Release 0.4.0 reports a failure.

**Cause.** [The gate's record](../gate-as-init.md) replaced two fixes of [TASK-58](task-58-stopped-job-counts-as-complete.md), and their tests were deleted with them. But a task that was created below
feature level 5 has no init, and the driver read the engine's last 256 events only at the exit.

**Fix.** The driver follows the `kill` events again, and stores each stop signal in the file that it already kept for an interruption. That costs one request to the engine each second.

**What remains.** If the signal is sent and its event dropped while no agent runs, nothing records it. The exit watcher of 0.4.0 did, unless it was killed with the agent. Taking every exit
without events for a failure would repeat the jobs that complete during an agent's outage on a busy machine.

**Tests.** `TestStopSignalCountsAfterTheEngineHasDroppedItsEvent` fails without the fix. `TestJobStoppedWithoutAnInitOrAgentHasNotCompleted` is expected to fail.
