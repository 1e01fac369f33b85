# TOOL-11: no alert fires for a global service that is down (open)

Found by an independent tester of operations (a model).

**Trigger.** All eligible workers of a global service are down, or a manager is replaced while another is proven faulty.

**Effect.** `QuorateServiceDown` does not fire, or the faulty manager's alert ends.

**Cause.** The desired count is the number of slots, which is 0, and the rule needs it above 0. [true-outcomes.md](true-outcomes.md) describes the
alert for a faulty manager.

**Not fixed yet.** No fix was attempted.

**Test.** `TestKnownIssues` expects `operations/global-service-down-no-alert.py` in `internal/e2e/knownissues/testdata` to fail.
