# TASK-67: a job that completes during an outage of containerd runs again

Found by an independent tester of the agent (a model), in 4 of 4 runs with Docker 20.10.

**Trigger.** A job exits with 0 while containerd, a separate service, is stopped for 8 s or more. An outage of 3 s had no effect.

**Effect.** The task fails with `the container exited while the engine was unavailable`, and the job runs again. In 0.3.0 it ran once, but still counted as running after 50 s.

**Cause.** The engine misses the exit event, and says that the container runs. `observeAfterWait` reports a container without a process as failed after 30 s, since it has no exit code.

**Fix.** From 10 s after the last process has exited, `requestExitCode` asks the engine to send SIGURG, until it accepts. If a signal finds no process, the engine waits for the
container's stop timeout, and then reads the exit code from containerd (`killWithSignal` and `handleContainerExit` in Docker 20.10.24 and 28.3.3).
SIGKILL would do that too, but the engine may then also signal the stale PID.

The request alone would count failed jobs as complete, so the driver has three checks:

- If the read fails, the source of 28.3.3 stores the exit code 0 with the current time. Code 0 therefore counts only with an exit time before the first request.
  A marker precedes the request, so that the next agent and the watcher, which lack that time, reject the 0.
- The engine's exit event is now late, so an exit after `docker stop` would seem to be outside the grace period. The exit time from containerd decides instead.
- An agent that started after the exit makes no request, because it may have missed a stop signal.

**Result.** One run each with Docker 20.10.24 and containerd 1.6.20; no later engine was run. In all of them, a job that exited with 7 and one that exited with 0 at SIGTERM counted as failed.

| Fault of containerd | Runs of the completed job |
|---|---|
| None, without the fix | 1 |
| Stopped for 18 s, without the fix | 2 |
| Stopped for 8 s or 18 s, killed for 27 s, or paused for 22 s | 1 |
| Stopped for 18 s, with a grace period of 0 | 1 |
| Stopped for 45 s, or for 18 s with a restart of the agent | 2 |

**Cost.** The timeout starts again when the engine accepts the request, so a dead replica can hold its slot for about 60 s instead of 30 s. After the outage of 27 s, the replacements ran 44 s after the exits,
against 38 s without the fix after one of 18 s. An engine whose exit events are late by more than 10 s plus the grace period may process an exit twice and lose its code, so that a job runs again. No run showed that.
A completed job also runs again if the agent restarts between the request and the late exit event: in 4 of 4 runs of an independent tester of exits (a model), against 0 of 3 without the fix.
The marker lacks the time of the request. Without the fix, an interrupted job counted as complete in that case.

**Second fix.** The job still ran again if the outage lasted 30 s beyond its exit, its agent restarted, or its grace period was 30 s or more. From feature level 5, the lock of
[the gate's record](../gate-as-init.md) shows the exit, and the record has its code. The request for SIGURG and its tests are gone. The test is `TestCompletionIsReportedIfTheEngineMissesTheExit`.
