package main

// The first of these bugs are caught by the simulator's composer, which knows none of them.
const (
	composedSchedules = "internal/verify/simulation TestComposedSchedules"
	smallLimits       = "smalllimits"
)

var resourceBugs = []plantedBug{
	{
		name: "the vouchers share one budget", file: "internal/consensus/pending.go",
		original:    "p.exhausted |= voucher",
		replacement: "p.exhausted = voucherSet(AllManagers)",
		test:        composedSchedules, tags: smallLimits,
	},
	{
		name: "a spent budget is never renewed", file: "internal/consensus/pending.go",
		original:    "pendingBlocks{blocks: p.blocks,",
		replacement: "pendingBlocks{blocks: p.blocks, usage: p.usage, exhausted: p.exhausted,",
		test:        composedSchedules, tags: smallLimits,
	},
	{
		name: "a block is served before it is executed", file: "internal/consensus/block.go",
		original:    "b.isLocal || b.pinnedBy.isFinal()",
		replacement: "true",
		test:        composedSchedules, tags: smallLimits,
	},
	{
		name: "a chain is fetched one block at a time", file: "internal/consensus/fetch.go",
		original:    "c.countAncestorsToRequest(missing, header)+1",
		replacement: "uint64(1)",
		test:        composedSchedules, tags: smallLimits,
	},
	{
		name: "the proposals of a past view are dropped at once", file: "internal/consensus/pending.go",
		original:    "vouchers &^= p.pastOneWindow",
		replacement: "vouchers = 0",
		test:        composedSchedules, tags: smallLimits,
	},
	{
		name: "each received block costs an index of all held ones", file: "internal/consensus/receive_block.go",
		original: "\tvouchers := c.pending.filterSolvent(childVouchers)\n",
		replacement: "\tvouchers := c.pending.filterSolvent(childVouchers)\n\tindex := map[certificate.Hash]bool{}\n" +
			"\tfor hash := range c.blocks {\n\t\tindex[hash] = true\n\t}\n",
		test: "internal/verify/simulation TestWorkForEachPeerInComposedSchedules", tags: smallLimits,
	},
	{
		name: "a voucher has no budget", file: "internal/consensus/pending.go",
		original:    "vouchers &^ p.exhausted",
		replacement: "vouchers",
		test:        "internal/consensus TestFillerCostsOnlyTheBudgetOfItsVoucher",
	},
	{
		name: "a wrong guess of the missing ancestors is repeated", file: "internal/consensus/fetch.go",
		original:    "if missing.hasFetchedDescendant {",
		replacement: "if false {",
		test:        "internal/consensus TestWithheldBaseIsFetchedInTwoRoundTrips",
	},
	{
		name: "a block vote may repeat an index", file: "internal/consensus/own.go",
		original:    " || target.checkpoint.Index <= voted.Index",
		replacement: "",
		test:        "internal/consensus TestVotesAcrossACommittedForkAreNoEvidence",
	},
	{
		name: "no one checks a payload's hash", file: "internal/replica/inbox.go",
		original:    "\tconsensus.DropFalsePayloads(next.message)\n",
		replacement: "",
		test:        "internal/replica TestResponseIsQueuedInShortPartsWithoutFalsePayloads",
	},
	{
		name: "a peer may use all of the event loop", file: "internal/replica/inbox.go",
		original:    "if delay > 0 {",
		replacement: "if false {",
		test:        "internal/replica TestPeerGetsABoundedShareOfTheEventLoop",
	},
	{
		name: "concentrator: a worker accepts any key", file: "internal/wire/link/referral.go",
		original:    "connection.PeerKey() != target.key",
		replacement: "false",
		test:        "internal/manager/concentrator TestFalseReferralOpensNoStream",
	},
	{
		name: "concentrator: it serves the workers of any manager", file: "internal/wire/transport/concentrator.go",
		original:    "strconv.Itoa(index)",
		replacement: "strconv.Itoa(0*index)",
		test:        "internal/manager/concentrator TestFalseReferralOpensNoStream",
	},
	{
		name: "concentrator: a manager accepts any key", file: "internal/manager/dispatcher/concentrators.go",
		original:    "bytes.Equal(listed.Key, key[:])",
		replacement: "!bytes.Equal(listed.Key, nil)",
		test:        "internal/manager/concentrator TestOnlyTheOwnerAcceptsAndInstructsAConcentrator",
	},
	{
		name: "concentrator: its workers are not throttled", file: "internal/manager/dispatcher/concentrated_worker.go",
		original:    "return w.session.chargeTime()",
		replacement: "return false",
		test:        "internal/manager/concentrator TestWorkerAboveItsShareDelaysOnlyItself",
	},
}
