# TEST-3: property tests drew a new seed in each run of CI

**Found by** an independent reviewer (a model).

**How it showed.** It had not failed yet. But the property tests of eight packages checked other cases in each run, so a commit that had passed could fail later.

**Cause.** The library rapid draws a random seed by default, and only the orchestrator's tests set one.

**Fix.** `scripts/test`, through which CI runs these tests, sets the library's variable `RAPID_SEED` to 1. That also covers tests that are added later.
`-rapid.seed` overrides it. A plain `go test` still draws new seeds, except in the orchestrator, whose `TestMain` sets the same seed with its count of checks.

**Test.** `TestTestScriptFixesTheSeedOfPropertyTests`.

**Cost.** CI no longer explores new cases by chance.

**What remains.** `TestPromisesHoldUnderEachBehavior`, the demonstration, the tests of `internal/e2e` that start processes, and each user of `RunOnVirtualTime` under the
race detector still run on wall time.
