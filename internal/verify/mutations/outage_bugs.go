package main

// outageBugs remove the rules of expiries, of offline restarts and of a region's return.
var outageBugs = []plantedBug{
	{
		name: "the leader's timestamp suffices for a command of an expiring key", file: "internal/manager/timestamp/timestamp.go",
		original:    "bits.OnesCount(covered.signerMask) < certificate.Witnesses",
		replacement: "bits.OnesCount(covered.signerMask) < 1",
		test:        "internal/manager TestCommandOfAnExpiringKeyNeedsTimelyTimestampsOfTwoManagers",
	},
	{
		name: "a timestamp after the expiry counts", file: "internal/manager/timestamp/timestamp.go",
		original:    " && signed.ClockMs < covered.deadlineAtMs",
		replacement: "",
		test:        "internal/manager TestCommandOfAnExpiringKeyNeedsTimelyTimestampsOfTwoManagers",
	},
	{
		name: "the signature of a timestamp covers no IDs", file: "internal/manager/timestamp/timestamp.go",
		original:    "root[:]...)",
		replacement: "root[:0]...)",
		test:        "internal/manager/timestamp TestChangedTimestampIsRejected",
	},
	{
		name: "a block's timestamps are not verified", file: "internal/manager/payload.go",
		original:    "verifyTimestamps(managers, payload.Timestamps)",
		replacement: "nil",
		test:        "internal/manager TestCommandOfAnExpiringKeyNeedsTimelyTimestampsOfTwoManagers",
	},
	{
		name: "a removal keeps its timestamp from before an outage", file: "internal/state/tombstone_outage.go",
		original:    "t.rows.Set(key, postponed)",
		replacement: "",
		test:        "internal/state TestTombstoneOfTheFirstBlockAfterAnOutageLasts24Hours",
	},
	{
		name: "an offline restart happens under a lease", file: "internal/worker/guard/offline_restart.go",
		original:    "case g.CheckLease(now) == nil:",
		replacement: "case false:",
		test:        "internal/worker TestExitUnderALeaseIsReportedAndNotRestarted",
	},
	{
		name: "an offline restart ignores a newer manager set", file: "internal/worker/guard/offline_restart.go",
		original:    "case !g.hasHeldLease || g.epochEnded:",
		replacement: "case false:",
		test:        "internal/worker TestNewerManagerSetSuspendsOfflineRestarts",
	},
	{
		name: "an offline restart ignores refusals", file: "internal/worker/guard/offline_restart.go",
		original:    "refusalCount >= certificate.Witnesses",
		replacement: "refusalCount > certificate.ManagerCount",
		test:        "internal/worker TestRefusalsOfTwoManagersSuspendOfflineRestarts",
	},
	{
		name: "an offline restart ignores the newest assignment", file: "internal/worker/guard/offline_restart.go",
		original:    "ordered.EqualVT):",
		replacement: "ordered.EqualVT) && false:",
		test:        "internal/worker TestTasksThatStayDownWithoutALease",
	},
	{
		name: "a writer gets an offline restart after its exit was sent", file: "internal/worker/offline_restart.go",
		original:    "t.Status.Failing || plan.hasExclusiveResources()",
		replacement: "t.Status.Failing",
		test:        "internal/worker TestWriterNeverRestartsOnceItsExitWasSent",
	},
	{
		name: "an exit is sent before heartbeats rule out an offline restart", file: "internal/worker/offline_restart.go",
		original:    " && a.guard.IsConfirmedSince(plan.withheldAt)",
		replacement: "",
		test:        "internal/worker TestTaskRestartsWithoutQuorumAndTheManagersNeverLearnOfItsExit",
	},
	{
		name: "a task starts beside an offline restart whose exit was sent", file: "internal/worker/offline_restart.go",
		original:    "if t.isOmitted && t.isReleased() {",
		replacement: "if t.isOmitted && t.isReleased() && false {",
		test:        "internal/worker TestTaskWhoseExitWasSentRestartsAndStopsBeforeAnyOtherStarts",
	},
	{
		name: "a returning region gets more replicas than it lost", file: "internal/state/orchestrator/region_return.go",
		original:    "= loss.GetReplicaCount()-1,",
		replacement: "= loss.GetReplicaCount(),",
		test:        "internal/state/orchestrator TestRegionGetsNoMoreReplicasThanItLost",
	},
	{
		name: "a returning region gets replicas before its workers are stable", file: "internal/state/orchestrator/region_return.go",
		original:    "target.ReturnClockMs + returnDelayMs",
		replacement: "target.ReturnClockMs",
		test:        "internal/state/orchestrator TestRandomOutagesKeepTheRulesOfReturns",
	},
}
