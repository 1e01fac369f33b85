# TASK-50: a restarted agent forgot why a start had failed

**Found by:** a developer (a model), when the containers of the conformance tests got a gate.

**How it showed:** A task with a missing executable was reported as started, with `exit status 125`, by an agent that had restarted before its removal.

**Cause:** The engine stores only the gate's exit code, and the driver kept the cause in memory.

**Fix:** The driver stores the cause in the same file as that of a failed health check.

**Test:** `TestMissingExecutableFailsTheTask`.
