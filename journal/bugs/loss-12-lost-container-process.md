# LOSS-12: an engine restart during a start left a second writer

**Found by:** an independent tester of containers (a model).

**How it showed:** The task was reported as `cannot start`, and its successor started on the same volume. The first process ran on, outlasted `service
rm`, and no list showed it.

**Cause:** The gate was released while the start request was in progress, so the command ran before the engine had stored that state. The restarted
engine said that the container did not run, and the driver believed it.

**Fix:** The gate is released only after the engine has confirmed the start. That does not cover the host's network, which has no gate, so every exit,
also at adoption, is reported only when no process is left in the container's control group. The driver kills those that it finds.

**Test:** `TestGateIsReleasedOnlyAfterTheEngineHasConfirmedTheStart` and `TestExitIsReportedOnlyAfterAProcessThatTheEngineHasLost`.

**Cost and limits:** Each exit reads the control group of every process of the machine. An agent without `CAP_KILL` cannot kill a lost process: it
logs that, and holds the slot. One in another PID namespace sees no process, and still has to believe the engine.
