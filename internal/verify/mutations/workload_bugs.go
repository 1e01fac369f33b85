package main

var workloadBugs = []plantedBug{
	{
		name: "a stop-first move stops the last ready task", file: "internal/state/store/stop_obstacles.go",
		original:    "countRecoveringReplicas(s, t) > 0",
		replacement: "countRecoveringReplicas(s, t) < -1",
		test:        "internal/state/orchestrator TestStopFirstDrainKeepsTheOnlyReadyTaskUntilAnotherIsReady",
	},
	{
		name: "preemption takes the last ready task", file: "internal/state/store/stop_obstacles.go",
		original:    "return remaining <= 1",
		replacement: "return remaining <= 0",
		test:        "internal/verify/oracle TestWorkloadsKeepTheirPromises",
	},
	{
		name: "new tasks do not wait for the quota", file: "internal/state/orchestrator/quota.go",
		original:    "return c.store.AwaitsQuota(s)",
		replacement: "return false",
		test:        "internal/state TestStartFirstUpdateWaitsForItsStoppingTasksAtTheQuota",
	},
	{
		name: "an unready offline restart counts as ready", file: "internal/state/store/task.go",
		original:    " && !t.HasUnreadyRun",
		replacement: "",
		test:        "internal/state TestScaleDownAndUpdateDoNotRelyOnAnUnreadyRun",
	},
	{
		name: "a rollback returns to an undone release", file: "internal/state/store/revision.go",
		original:    "if isUndone(candidate) {",
		replacement: "if false {",
		test:        "internal/state/orchestrator TestRollbackPassesOverAReleaseThatAnEarlierRollbackHasUndone",
	},
	{
		name: "an update stops the last ready task on a draining worker", file: "internal/state/orchestrator/hold.go",
		original:    "return isMove || !c.store.IsBelowLevel6() &&",
		replacement: "return isMove || false &&",
		test:        "internal/verify/oracle TestWorkloadsThatHaveShownBugs",
	},
	{
		name: "a late global run gets a task", file: "internal/state/orchestrator/global.go",
		original:    " && !isLate",
		replacement: " && (!isLate || isLate)",
		test:        "internal/verify/oracle TestWorkloadsThatHaveShownBugs",
	},
	{
		name: "the quota omits the second task of a restart", file: "internal/state/store/usage.go",
		original:    "sum.unplanned.addTo(&usage)",
		replacement: "",
		test:        "internal/verify/oracle TestWorkloadsThatHaveShownBugs",
	},
	{
		name: "a batch does not wait for earlier second tasks", file: "internal/state/orchestrator/quota.go",
		original:    "return c.store.LacksQuotaForSecondTask(s)",
		replacement: "return false",
		test:        "internal/state TestBatchOfAStartFirstUpdateWaitsForAnEarlierSecondTask",
	},
}
