# TOOL-19: a salvage fails before a new epoch has a certificate (open)

Found by a developer (a model), by reading the code.

**Trigger.** A salvage before a new epoch's first certificate.

**Effect.** The salvage fails.

**Cause.** The proof of the salvage's header must be of the current epoch.

**Not fixed yet.** No fix was attempted.

**Test.** No script shows it: found by reading the code, and not reproduced.
