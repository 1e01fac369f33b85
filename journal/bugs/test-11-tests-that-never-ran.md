# TEST-11: eleven tests never ran in CI

**Found by** an independent reviewer (a model).

**How it showed.** It did not. Three tests of a delayed replacement, seven of waits and one of slow uplinks skipped under the race detector.

**Cause.** They need virtual time, which a build with the detector lacked. `scripts/test` repeated such tests by name, and lacked these names.

**Fix.** Virtual time [works under the detector](../test-stages.md), and the script lists no test. If `CI` is set, a test or subtest that skips in every stage
fails the run, unless it is an expected failure.

**Tests.** `TestSummaryListsFailuresAndTestsThatNeverRan` and `TestStagesFollowFromTheCodeThatATestRefersTo`.
