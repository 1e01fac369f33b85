package model

import (
	"flag"
	"fmt"
	"testing"
)

var (
	viewsFlag     = flag.Int("views", 2, "number of views that TestProtocolHasAllProperties explores")
	lateVotesFlag = flag.Bool("late-votes", true, "permit block votes in past views")
)

func TestProtocolHasAllProperties(t *testing.T) {
	if *viewsFlag < 1 || *viewsFlag > MaxViews {
		t.Fatalf("-views is %d, expected 1 to %d", *viewsFlag, MaxViews)
	}
	for byzantine := range managerCount {
		t.Run(fmt.Sprint("byzantine=", byzantine), func(t *testing.T) {
			t.Parallel()
			config := Config{Variant: Protocol, Views: *viewsFlag, Byzantine: byzantine, LateVotes: *lateVotesFlag}
			stateCount, violation := Check(config, AllProperties...)
			t.Logf("%d states", stateCount)
			if violation != nil {
				t.Error(violation)
			}
		})
	}
}

func TestEachRuleIsNecessary(t *testing.T) {
	for _, test := range []struct {
		config   Config
		violated Property
	}{
		{Config{Variant: CommitWithTwoVotes, Views: 1, Byzantine: 1}, Agreement},
		{Config{Variant: SkipWithTwoVotes, Views: 2, Byzantine: 0}, Agreement},
		{Config{Variant: LeaderCountsInLock, Views: 2, Byzantine: 1}, Agreement},
		{Config{Variant: LockWithoutSkipVotes, Views: 2, Byzantine: 0}, Progress},
		{Config{Variant: NoSkipOnThreeBlocks, Views: 2, Byzantine: 1}, Progress},
		{Config{Variant: NoJustificationRelay, Views: 2, Byzantine: 0}, Progress},
		{Config{Variant: EnterOnLaterCertificate, Views: 2, Byzantine: 0}, Continuation},
		{Config{Variant: EnterOnUnusableLock, Views: 2, Byzantine: 1}, Continuation},
		{Config{Variant: NoSkipAfterProposing, Views: 2, Byzantine: 1}, Continuation},
		{Config{Variant: NoCheckOfEarlyProposal, Views: 2, Byzantine: 0}, Agreement},
		{Config{Variant: NoVoteOnLeaving, Views: 1, Byzantine: 0}, TimelyCommit},
	} {
		t.Run(string(test.config.Variant), func(t *testing.T) {
			_, violation := Check(test.config, test.violated)
			if violation == nil {
				t.Fatalf("found no violation of %s", test.violated)
			}
			t.Log(violation)
			test.config.Variant = Protocol
			if _, violation := Check(test.config, AllProperties...); violation != nil {
				t.Errorf("the unchanged protocol fails too: %s", violation)
			}
		})
	}
}
