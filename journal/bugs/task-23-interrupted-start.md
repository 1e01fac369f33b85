# TASK-23: a task that never ran failed (partly fixed)

**Found by:** independent testers of containers and of networks (models).

**How it showed:** A prepared task failed, and paused its update, if the engine restarted, `docker system prune` ran, or the agent died before it had
released the gate.

**Cause:** `Start` knew only success and failure, and adoption took the gate's exit for the task's.

**Fix:** `Start` has a third result, for a command that is known not to have run. The agent then prepares the task again, and checks its certificate
again. A file in the gate's directory tells the next agent that the gate was not released. `Prepare` waits for the engine, and repeats after its
restart.

**Test:** `TestTaskThatNeverRanIsPreparedAgain`, `TestPrepareOutlastsARestartOfTheEngine` and `TestInterruptedStartIsRepeatedWithoutAFailure`.

**Cost and limits:** A new task no longer fails after 30 s without an engine, but waits.

**Second fix:** Containers on the host's network have a gate ([TASK-48](task-48-pending-host-start-runs-twice.md)). The file that shows an unreleased gate was also removed before
its container, so an agent that restarted in between took the gate's exit for the task's. It now exists from the container's creation until its removal.
`TestDockerInterruptedStartOnTheHostNetworkRunsNoCommand` shows both.

**Third fix:** An independent tester of workers (a model) found that a restart of containerd still failed such tasks, in 3 of 3 runs, because the engine stays up and responds with an error.
A start behind an unreleased gate is now repeated after that error, for up to 30 s. Later ones fail, so that tasks leave a worker whose containerd stays down.
`TestDockerStartIsRepeatedAfterARestartOfContainerd` fails without the fix. The tester's script passes with SIGKILL and SIGTERM.
These repetitions prolonged the outage in [TASK-66](task-66-stopped-containerd-holds-tasks.md).

**What remains:** A worker without nftables or the capabilities for a router has no directory that is known to allow the gate's execution. If its engine
exits during a start and then does not show the container as started, the command may have run, and the task fails.
`TestInterruptedStartOnTheHostNetworkIsNoFailure` is expected to fail.

An independent tester of the agent (a model) found two more cases, each in 2 of 2 runs. No fix was tried, because each further repetition can keep tasks on a broken worker, as the third fix did.

- A restart of containerd fails a task whose image must be pulled, because `Prepare` repeats only after a restart of the engine. 0.3.0 has that too.
  `TestPullIsRepeatedAfterARestartOfContainerd` is expected to fail.
- Only a successful start resets `runtimeFailedAt`. Without one between two outages over 30 s apart, a start in the second fails at once.
  `TestStartIsRepeatedInASecondOutageOfContainerd` is expected to fail.
