# TEST-3: some tests draw new seeds or depend on wall time (open)

Found by a reviewer of the code (a model).

**Trigger.** A CI run.

**Effect.** Some property tests draw a new seed, and tests of real processes depend on wall time.

**Cause.** Only `internal/state/orchestrator` fixes the seed of `rapid`. The floods, containers and upgrades run on wall time.

**Not fixed yet.** No fix was attempted.

**Test.** No script shows it: a gap in the tests, not a behavior of the programs.
