# TASK-68: a dead task stays running after a restart of its agent (open)

Found by an independent tester of the agent (a model), in 2 of 2 runs. 0.3.0 has it too.

**Trigger.** A task exits during an outage of containerd, so that the engine misses the exit as in [TASK-67](task-67-containerd-outage-repeats-job.md). The agent restarts within 30 s.

**Effect.** The task counts as running, and is not replaced until `service update --force`.

**Cause.** `observeContainer` sets `pid` only for a live process, and `disconnectIfExited` returns false without one.

**Fix.** None was tried. The absence of processes could decide instead, but `pid` is also 0 if the agent cannot see the processes of a live container.
Such a task would then fail while it runs, and run twice.

**Test.** `TestNextAgentDetectsAnExitThatTheEngineHasMissed` is expected to fail.
