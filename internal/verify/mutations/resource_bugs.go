package main

// The first of these bugs are caught by the simulator's composer, which knows none of them.
const (
	composedSchedules = "internal/verify/simulation TestComposedSchedules"
	smallLimits       = "smalllimits"
)

var resourceBugs = []plantedBug{
	{
		name: "the attesters share one budget", file: "internal/consensus/pending.go",
		original:    "p.exhausted |= attester",
		replacement: "p.exhausted = attesterSet(AllManagers)",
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
		test:        "internal/consensus TestReturningManagerFetchesALongUncommittedChainInFewRoundTrips",
	},
	{
		name: "the proposals of a past view are dropped at once", file: "internal/consensus/pending.go",
		original:    "attesters &^= p.pastOneWindow",
		replacement: "attesters = 0",
		test:        composedSchedules, tags: smallLimits,
	},
	{
		name: "each received block costs an index of all held ones", file: "internal/consensus/receive_block.go",
		original: "\tattesters := c.pending.filterSolvent(childAttesters)\n",
		replacement: "\tattesters := c.pending.filterSolvent(childAttesters)\n\tindex := map[certificate.Hash]bool{}\n" +
			"\tfor hash := range c.blocks {\n\t\tindex[hash] = true\n\t}\n",
		test: "internal/verify/simulation TestWorkForEachPeerInComposedSchedules", tags: smallLimits,
	},
	{
		name: "an attester has no budget", file: "internal/consensus/pending.go",
		original:    "attesters &^ p.exhausted",
		replacement: "attesters",
		test:        "internal/consensus TestFillerCostsOnlyTheBudgetOfItsAttester",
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
}
