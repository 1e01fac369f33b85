# TASK-68: a dead task stays running after a restart of its agent

Found by an independent tester of the agent (a model), in 2 of 2 runs. 0.3.0 has it too.

**Trigger.** A task exits during an outage of containerd, so that the engine misses the exit as in [TASK-67](task-67-containerd-outage-repeats-job.md). The agent restarts within 30 s.

**Effect.** The task counts as running, and is not replaced until `service update --force`.

**Cause.** `observeContainer` set `pid` only for a live process, and `disconnectIfExited` returns false without one.

**Fix.** The task's record now holds the PID of the main process, with the boot ID and the PID namespace in which an agent saw it. The next agent adopts that PID if all three
match and signal 0 returns `ESRCH`. The task then fails after the usual 30 s.

**Rejected.** The absence of processes in `/proc` proves nothing under `hidepid` or in another PID namespace, where a live task would fail and run twice.
A visible engine is no proof of a shared namespace either, because the socket's process may be a proxy.

**Result.** With Docker 20.10.24 and an outage of 18 s, four dead tasks still counted as running after 74 s. With the fix all four were replaced, whether the agent restarted
during or after the outage (one run each). A fifth, live task was untouched.

**Cost.** The record has the optional field `main_process`. It is written once more if the start did not yield that PID, as without a gate.
A completed job among such tasks now runs again, which is TASK-67.

**Second fix.** The task still stayed running if no agent had recorded its process, or if its PID had been reused. For a task with an init, the lock of [the gate's record](../gate-as-init.md) now shows the exit.
For any other, an agent that sees the process `dockerd` itself, and so no proxy, trusts an empty control group if the PID is either recorded or unused. Without one of the two, the runtime may
merely name its control groups differently. So a task without a record whose PID is also reused still stays running.

**Tests.** `TestNextAgentDetectsAnExitThatTheEngineHasMissed`, `TestInvisibleProcessDoesNotCountAsExited` and `TestCompletionIsReportedIfTheEngineMissesTheExit`.
