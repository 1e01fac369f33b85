# TOOL-21: a killed `quorate init` does not resume (open)

Found by a developer (a model), by reading the code.

**Trigger.** `quorate init` is killed between its files.

**Effect.** It cannot be repeated in that directory.

**Cause.** The command refuses to overwrite the files of its own incomplete run.

**Not fixed yet.** No fix was attempted.

**Test.** No script shows it: found by reading the code, and not reproduced.
