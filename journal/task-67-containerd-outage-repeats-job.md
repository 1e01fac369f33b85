# TASK-67: a job that completes during an outage of containerd runs again (open)

Found by an independent tester of the agent (a model), in 4 of 4 runs with Docker 20.10.

**Trigger.** A job exits with 0 while containerd, a separate service, is stopped for 8 s or more. An outage of 3 s had no effect.

**Effect.** The task fails with `the container exited while the engine was unavailable`, and the job runs again. In 0.3.0 it ran once, but still counted as running after 50 s.

**Cause.** The engine misses the exit event, and says that the container runs. `observeAfterWait` reports a container without a process as failed after 30 s, since it has no exit code.

**Fix.** None was tried. Without that timeout, a dead replica would hold its slot indefinitely. The engine processes the exit 10 s after a request for SIGKILL, but
which exit code it then stores is unchecked, and a wrong 0 would count a failed job as complete.

**Test.** `TestExitCodeOutlastsAnOutageOfContainerd` is expected to fail.
