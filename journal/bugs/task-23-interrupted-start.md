# TASK-23: a task that never ran failed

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

**Fourth fix:** Three cases remained, two of them found by an independent tester of the agent (a model).

- A worker without a router had no gate. It now keeps the gates in its data directory, and [the gate's record](../gate-as-init.md) replaces the file that showed an unreleased gate.
  The test is `TestInterruptedStartWithoutARouterIsNoFailure`.
- A restart of containerd failed a pull. `Prepare` now repeats after the same errors as `Start`, for the same 30 s. The test is `TestPullIsRepeatedAfterARestartOfContainerd`.
- Only a successful start ended an outage. So do 30 s without an error now, which `TestStartsAreRepeatedOnlyUntilAnOutageOfContainerdTimesOut` checks.

A worker that can run no gate at all, which the manual lists, still cannot know whether an interrupted start has run the command.
