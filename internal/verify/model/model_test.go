package model

import (
	"flag"
	"fmt"
	"testing"
)

var deepFlag = flag.Bool("deep", false, "check the larger instance of each scenario")

var scenarios = []struct {
	name        string
	quick, deep Config
}{
	{"one view", Config{Views: 1, Blocks: 4}, Config{Views: 1, Blocks: 6}},
	{"two views", Config{Views: 2, Blocks: 3}, Config{Views: 2, Blocks: 4, Lookahead: 1}},
	{"many views", Config{Views: 3, Blocks: 2}, Config{Views: 3, Blocks: 3, Lookahead: 3}},
	{"early blocks", Config{Views: 2, Blocks: 3, Lookahead: 1}, Config{Views: 2, Blocks: 3, Lookahead: 1, Failures: 2, DataLoss: true}},
	{"window", Config{Views: 2, Blocks: 3, Window: 1}, Config{Views: 2, Blocks: 4, Window: 2}},
	{"restarts", Config{Views: 1, Blocks: 3, Failures: 2, DataLoss: true}, Config{Views: 2, Blocks: 3, Failures: 3, DataLoss: true}},
	{"rejoin", Config{Views: 2, Blocks: 1, Lookahead: 1, Failures: 1, JournalLoss: true}, Config{Views: 2, Blocks: 3, Lookahead: 1, Failures: 1, JournalLoss: true}},
	{"rejoin in one view", Config{Views: 1, Blocks: 3, Failures: 2, JournalLoss: true}, Config{Views: 1, Blocks: 4, Failures: 2, JournalLoss: true}},
	{"votes after a rejoin", Config{Views: 2, Blocks: 2, Failures: 1, JournalLoss: true}, Config{Views: 3, Blocks: 2, Lookahead: 1, Failures: 1, JournalLoss: true}},
	{"reconfigurations", Config{Views: 2, Blocks: 2, Reconfigurations: true}, Config{Views: 2, Blocks: 3, Failures: 1, Reconfigurations: true}},
}

type checker interface {
	Check(properties ...Property) (int, *Violation)
}

func requireNoViolation(t *testing.T, instance checker) {
	t.Helper()
	stateCount, violation := instance.Check()
	t.Logf("%d states", stateCount)
	if violation != nil {
		t.Fatal(violation)
	}
}

func requireViolation(t *testing.T, instance checker, expected Property) {
	t.Helper()
	stateCount, violation := instance.Check(expected)
	if violation == nil {
		t.Fatalf("found no violation of %s in %d states", expected, stateCount)
	}
	t.Log(violation)
}

func TestProtocolHasAllProperties(t *testing.T) {
	for faulty := range managerCount {
		for _, scenario := range scenarios {
			t.Run(fmt.Sprintf("%s/faulty=%d", scenario.name, faulty), func(t *testing.T) {
				t.Parallel()
				config := scenario.quick
				if *deepFlag {
					config = scenario.deep
				}
				config.Faulty = faulty
				requireNoViolation(t, config)
			})
		}
		t.Run(fmt.Sprint("complaints/faulty=", faulty), func(t *testing.T) { requireNoViolation(t, ComplaintConfig{Faulty: faulty}) })
	}
}

func TestEachRuleIsNecessary(t *testing.T) {
	faultyLeader, honestLeader := Config{Faulty: 1, Views: 1, Blocks: 3}, Config{Views: 1, Blocks: 3}
	twoViews, window := Config{Views: 2, Blocks: 3}, Config{Views: 2, Blocks: 2, Window: 1}
	restart := Config{Views: 1, Blocks: 3, Failures: 1, DataLoss: true}
	rejoin := Config{Views: 2, Blocks: 2, Lookahead: 1, Failures: 1, JournalLoss: true}
	reconfiguration := Config{Views: 2, Blocks: 2, Reconfigurations: true}
	type expectations map[Property][]Variant
	for config, expected := range map[Config]expectations{
		faultyLeader: {
			Agreement: {CommitWithTwoVotes, AlwaysHighestBlock, ForkResolvedWithLeader, SkipAfterFork, LeaderCountsInLock, ViewChangeCountsInLock, VoteForSecondFirst},
			Progress:  {ForkNeverResolved},
		},
		honestLeader: {
			Agreement:    {AlwaysSharedBlock, LockOnOpenHeader, UnlinkedVoteNormalized, UnlinkedVoteIsFork, VoteAfterClosing, VoteForBaseAgain},
			TimelyCommit: {NoLateVotes},
			FreshReads:   {CompareViewsOnly},
		},
		{Faulty: 1, Views: 2, Blocks: 3, Lookahead: 1}: {Agreement: {EarlyBlockNeedsNoLock}, TimelyCommit: {EarlyBlockNeverWithdrawn}},
		twoViews: {ReadCompletion: {CompareHeightsOnly}, FreshReads: {BarrierAtLatestVote}},
		window:   {TimelyCommit: {WindowLimitsAllVotes}, Progress: {WindowLimitsAllBases}},
		restart:  {Agreement: {ProposeAfterRestart, FirstProposalUnsynced}, Progress: {LostHeaderProvesStale, BlocksInDataDirectory}},
		rejoin: {
			Agreement:  {NoRejoin, RejoinWithoutNonce, RejoinWithinView, ShortSkipRange},
			Progress:   {NoSkipsAboveFloor, RejoinFinishedAtCommit},
			FreshReads: {NoRejoin, RejoinWithoutNonce},
		},
		reconfiguration: {Agreement: {RepeatedHeightInView}, LeaseExpiry: {CompareViewsOnly, BarrierAtLatestVote}},
	} {
		t.Run(fmt.Sprintf("unchanged/%+v", config), func(t *testing.T) {
			t.Parallel()
			requireNoViolation(t, config)
		})
		for property, variants := range expected {
			for _, variant := range variants {
				t.Run(fmt.Sprintf("%s/%s", variant, property), func(t *testing.T) {
					t.Parallel()
					weakened := config
					weakened.Variant = variant
					requireViolation(t, weakened, property)
				})
			}
		}
	}
}

func TestEachComplaintRuleIsNecessary(t *testing.T) {
	for variant, property := range map[Variant]Property{
		CloseOnOwnTimeout:      JointViewChange,
		CloseOnOneComplaint:    NoForcedViewChange,
		ComplaintsNotForwarded: JointViewChange,
		ComplaintsNotJournaled: JointViewChange,
	} {
		t.Run(string(variant), func(t *testing.T) { requireViolation(t, ComplaintConfig{Variant: variant}, property) })
	}
}

// The shortest violation has two bases of view 1, and a fork of two blocks on each.
func TestVotesMustRaiseTheIndex(t *testing.T) {
	t.Parallel()
	config := Config{Faulty: 2, Views: 2, Blocks: 5, KeepsLastViewOpen: true}
	stateCount, violation := config.Check(Agreement, NoFalseEvidence)
	if violation != nil {
		t.Fatal(violation)
	}
	t.Logf("%d states", stateCount)
	config.Variant = RepeatedIndex
	requireViolation(t, config, NoFalseEvidence)
}
