# TASK-50: a restarted agent forgot why a start had failed

**Found by:** a developer (a model), when the containers of the conformance tests got a gate.

**How it showed:** A task with a missing executable was reported as started, with `exit status 125`, by an agent that had restarted before its removal.

**Cause:** The engine stores only the gate's exit code, and the driver kept the cause in memory.

**Fix:** The driver stores the cause in the same file as that of a failed health check.

**Test:** `TestMissingExecutableFailsTheTask`.

**Second fix:** An independent tester of workers (a model) still saw that for 4 of 80 tasks whose agent got SIGKILL. Requests to the engine and a sync lay between the gate's error and
that file. The driver now marks the gate as unreleased at once, so that the next agent repeats the start. Only a crash during the exchange with the gate still loses the cause.
`TestGateThatCannotExecuteItsCommandHasNotRun` fails without it, and the tester's script passed in 2 of 2 runs.
