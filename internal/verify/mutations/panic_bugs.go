package main

// panicBugs remove the rules that contain panics in the execution of blocks.
var panicBugs = []plantedBug{
	{
		name: "a block that panics counts as invalid", file: "internal/consensus/execute.go",
		original:    "c.postponeBlock(target)",
		replacement: "c.rejectBlock(target, err)",
		test:        "internal/consensus TestPanicEndsTheViewWithoutAVoteOrAnAccusation",
	},
	{
		name: "a block that panics is never executed again", file: "internal/consensus/execute.go",
		original:    "c.now.Add(panicRetryDelay)",
		replacement: "c.now.Add(1000 * panicRetryDelay)",
		test:        "internal/consensus TestLockedBlockIsExecutedAgainAfterAPanic",
	},
	{
		name: "a panic returns the buffers of the state hash to their pool", file: "internal/state/seal.go",
		original:    "defer jobs.Cancel()",
		replacement: "defer sealBufferPool.Put(buffers)",
		test:        "internal/state TestPanicInSealingChangesNoLaterHash",
	},
	{
		name: "a follower expects commands and reports that panic", file: "internal/manager/application.go",
		original:    "a.screenAsFollower(parent, now)",
		replacement: "",
		test:        "internal/manager TestPanickingCommandsDelayNoOtherClientAndExpire",
	},
	{
		name: "the orchestration clock runs during a pause", file: "internal/state/orchestrator/orchestrator.go",
		original:    "o.store.TimeMs = max(o.store.TimeMs, clusterTimeMs)",
		replacement: "o.store.TimeMs, o.store.ClockMs = clusterTimeMs, o.store.ClockMs+clusterTimeMs-o.store.TimeMs",
		test:        "internal/state TestNoDeadlineExpiresDuringAPause",
	},
	{
		name: "a pause forgets the services that its commands change", file: "internal/state/orchestrator/pause.go",
		original:    "o.store.Queues.Enqueue(o.store.EditService(changed.index))",
		replacement: "_ = changed",
		test:        "internal/state TestPauseAppliesCommandsAndClocksOnly",
	},
}
