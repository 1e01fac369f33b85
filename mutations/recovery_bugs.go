package main

var recoveryBugs = []plantedBug{
	{
		name: "no fsync before a vote", file: "internal/replica/node/log.go",
		original:    "\treturn l.records.Sync()",
		replacement: "\treturn nil",
		test:        "internal/simulation TestPowerLossAtEveryWriteNeverCausesConflictingSignatures",
	},
	{
		name: "no fsync of a directory", file: "internal/storage/file.go",
		original:    "errors.Join(file.Sync(), file.Close())",
		replacement: "file.Close()",
		test:        "internal/storage TestFilesAreOldOrNewAfterPowerLossAtEveryWrite",
	},
	{
		name: "no high-water mark", file: "internal/replica/node/replay.go",
		original:    "mark.sequence > last.Sequence",
		replacement: "false",
		test:        "internal/simulation TestManagerThatLostAVoteDoesNotVoteInThatViewAgain",
	},
	{
		name: "a wiped manager votes without rejoining", file: "internal/replica/node/open.go",
		original:    "return n.beginRejoin(max(signedEpoch, mark.epoch), cause.Error())",
		replacement: "return n.writeSummary()",
		test:        "internal/simulation TestManagerThatLostAVoteDoesNotVoteInThatViewAgain",
	},
	{
		name: "a peer's proof of a stale log is ignored", file: "internal/replica/node/rejoin.go",
		original:    "!n.mustRejoin() && consensus.ProvesStaleLog",
		replacement: "false && consensus.ProvesStaleLog",
		test:        "internal/simulation TestPeerExposesARollbackOfBothDirectories",
	},
	{
		name: "no voting floor after a rejoin", file: "internal/replica/node/rejoin.go",
		original:    "\t\tn.core.SetFloor()\n",
		replacement: "",
		test:        "internal/simulation TestRejoinedManagerOnlySkipsTheViewAfterItsFloor",
	},
	{
		name: "a commit in a start-up reply is dropped", file: "internal/replica/node/rejoin.go",
		original:    "check.commit != nil && n.isCoreCurrent()",
		replacement: "false",
		test:        "internal/simulation TestCommitShownOnlyInAStartupReplyIsApplied",
	},
	{
		name: "one peer vouches for a snapshot", file: "internal/replica/node/download.go",
		original:    "voucherCount >= certificate.Witnesses",
		replacement: "voucherCount >= 1",
		test:        "internal/simulation TestCatchUpIgnoresAPeerThatWithholdsTricklesOrCorrupts",
	},
}
