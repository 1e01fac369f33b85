# TOOL-11: no alert fired for a global service that was down (partly fixed)

Found by an independent tester of operations (a model). `QuorateServiceDown` stayed silent while all eligible workers of a global service were down. The
alert about a lying manager ended when another manager was replaced.

**Cause.** The desired count of a global service is its number of slots, which was 0, as for a stopped service. Evidence counted only in its own epoch.

**Fix.** The gateway exports `quorate_service_global`, and the rule uses it. Evidence counts as long as every reconfiguration since has replaced another manager.

**Test.** `packaging/prometheus/alerts_test.yml`, `TestMetricsTellAGlobalServiceWithoutWorkersFromAStoppedOne`, `TestManagerStaysProvenFaultyUntilItIsReplaced`.

**What remains.** All keys change in a reconfiguration. If the newcomer has the old name and address, the trust chain does not say who was replaced, and the
alert ends. Keeping it would make it permanent after the liar itself was replaced in place. `TestManagerStaysProvenFaultyAfterAnotherIsReplacedInPlace` is
expected to fail.
