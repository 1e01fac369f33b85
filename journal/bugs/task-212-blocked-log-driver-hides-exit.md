# TASK-212: a log server that did not read hid the exits of tasks

Found by an independent tester of outside contracts (a model).

**Symptom.** With `--log-driver syslog` and a stopped server, three tasks were still `running` 75 s after their last process had exited.

**Cause.** The engine locks a container while it closes its log driver, and an inspection needs that lock. The driver's inspection ended only when the engine failed its pings, which it did not. The request that begins the wait for an exit blocks on the same lock.

**Fix.** Each inspection has a timeout of 10 s, and the wait runs beside the checks of the container's processes. Once the main process has exited and the timeouts add up to more than the wait for the engine's report, the init's record or the absence of processes decides. A restarted agent takes the main process from its stored record. The inspection before the first health check has the timeout too.

**Test.** `TestExitOfALockedContainerIsReported`.

**Cost.** Such an exit is reported after about 15 s with an init, and otherwise after about 40 s as a failure. The container is removed, and an offline restart begins, only when the engine has released it.
