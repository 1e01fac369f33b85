# NET-26: exited tasks got traffic for 30 s after their engine had stopped

Found by an independent tester of the containers (a model).

**Symptom.** After SIGTERM to one worker's engine, half of the requests to a service with two replicas failed for 30 s.

**Cause.** The router listed a task in its responses to probes until the driver removed it, and the driver waits for the engine to confirm an exit.

**Fix.** At each check, the router tests whether the task's main process still exists, and stops listing the task if not.

**Test.** `TestExitedTaskLosesItsTrafficBeforeTheDriverRemovesIt`.

**Cost.** One system call for each task every 0.4 s. A process counts as running until its shim has reaped it. An adopted task is watched only through the first process of its PID
namespace, because the driver may pass any of its processes.
