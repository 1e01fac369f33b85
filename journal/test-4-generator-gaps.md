# TEST-4: the generators lack the operations that broke (open)

Found by a reviewer of the code (a model).

**Trigger.** Generated histories of `internal/state`.

**Effect.** They lack runtime changes, mounts, ports and level-3 operations.

**Cause.** The generators were not extended with those features.

**Not fixed yet.** No fix was attempted.

**Test.** No script shows it: a gap in the tests, not a behavior of the programs.
