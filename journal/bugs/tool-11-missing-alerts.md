# TOOL-11: no alert fired for a global service that was down

Found by an independent tester of operations (a model). `QuorateServiceDown` stayed silent while all eligible workers of a global service were down. The
alert about a lying manager ended when another manager was replaced.

**Cause.** The desired count of a global service is its number of slots, which was 0, as for a stopped service. Evidence counted only in its own epoch.

**Fix.** The gateway exports `quorate_service_global`, and the rule uses it. Evidence counts as long as every reconfiguration since has replaced another manager.

**Test.** `packaging/prometheus/alerts_test.yml`, `TestMetricsTellAGlobalServiceWithoutWorkersFromAStoppedOne`, `TestManagerStaysProvenFaultyUntilItIsReplaced`.

**Replacement in place.** All keys change in a reconfiguration. If the newcomer has the old name and address, the trust chain does not say who was replaced, and the
alert ended. Keeping it would make it permanent after the liar itself was replaced in place. From feature level 4, the state records each replaced index, and the
metric uses that. Earlier levels cannot, because their state hashes are fixed. The tests are `TestManagerStaysProvenFaultyAfterAnotherIsReplacedInPlace` and
`TestStateRecordsWhichManagerWasReplacedInPlace`.
