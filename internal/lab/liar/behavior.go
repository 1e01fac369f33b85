package liar

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
)

// The values of Behavior.Name.
const (
	Honest          = ""
	Slow            = "slow"
	SlowUnsuspected = "slow-unsuspected"
	Censor          = "censor"
	Equivocate      = "equivocate"
	ViewChangeFlood = "view-change-flood"
	FramePeers      = "frame-peers"
	WithholdBlock   = "withhold-block"
	ForgeCommands   = "forge-commands"
	ForgeOrders     = "forge-orders"
	ReplayOrders    = "replay-orders"
	ForgeStatus     = "forge-status"
	DropStatus      = "drop-status"
	StaleRead       = "stale-read"
	ForgeReceipts   = "forge-receipts"
	SkewClock       = "skew-clock"
	Silent          = "silent"
)

// Behavior selects a lie.
type Behavior struct {
	Name string
	// Delay, if not 0, replaces the delay that Slow and SlowUnsuspected compute for each proposal.
	Delay time.Duration
	// Victim is the operator whose commands Censor omits.
	Victim certificate.PublicKey
}

var strategyConstructors = map[string]func(obstructor) strategy{
	Slow:            newSlowLeader,
	SlowUnsuspected: newUnsuspectedLeader,
	Censor:          func(base obstructor) strategy { return &censor{base} },
	Equivocate:      func(base obstructor) strategy { return &equivocator{obstructor: base} },
	ViewChangeFlood: func(base obstructor) strategy { return &skipFlooder{skipSender: skipSender{base}} },
	FramePeers:      func(base obstructor) strategy { return &framer{skipSender: skipSender{base}} },
	WithholdBlock:   func(base obstructor) strategy { return &blockWithholder{base} },
	ForgeCommands:   func(base obstructor) strategy { return &commandForger{obstructor: base} },
	ForgeOrders:     func(base obstructor) strategy { return &orderForger{obstructor: base} },
	ReplayOrders:    func(base obstructor) strategy { return &orderReplayer{obstructor: base} },
	ForgeStatus:     func(base obstructor) strategy { return &statusForger{obstructor: base} },
	DropStatus:      func(base obstructor) strategy { return &statusDropper{base} },
	StaleRead:       newStaleReader,
	ForgeReceipts:   func(base obstructor) strategy { return &receiptForger{base} },
	// Liar.Now skews the clock, and stream.Send implements Silent.
	SkewClock: func(base obstructor) strategy { return base },
	Silent:    func(base obstructor) strategy { return base },
}

// ListBehaviors returns the names of all behaviors but Honest, sorted.
func ListBehaviors() []string { return slices.Sorted(maps.Keys(strategyConstructors)) }

func (b Behavior) validate() error {
	switch {
	case b.Name != Honest && strategyConstructors[b.Name] == nil:
		return fmt.Errorf("behavior is %q, expected one of %q", b.Name, ListBehaviors())
	case b.Delay < 0:
		return fmt.Errorf("behavior %s has delay %v, expected 0 or more", b.Name, b.Delay)
	case b.Name == Censor && b.Victim == certificate.PublicKey{}:
		return fmt.Errorf("behavior %s needs a victim", b.Name)
	}
	return nil
}

// Action is a kind of misbehavior that a Liar counts. Its value is a plural noun phrase.
type Action string

// The actions. Each counts messages to one recipient, except where its name says otherwise.
const (
	DelayedProposals     Action = "delayed proposals"
	InflatedRoundTrips   Action = "inflated round trips"
	CensoredCommands     Action = "censored commands"
	ConflictingProposals Action = "conflicting proposals"
	ConflictingVotes     Action = "conflicting votes"
	UnjustifiedSkipVotes Action = "unjustified skip votes"
	WithheldBlocks       Action = "withheld blocks"
	ForgedCommands       Action = "forged commands"
	ForgedOrders         Action = "forged orders"
	ReplayedOrders       Action = "replayed orders"
	ForgedReports        Action = "forged reports"
	ForgedStatuses       Action = "forged manager statuses"
	DroppedStatuses      Action = "dropped status messages"
	StaleReads           Action = "stale read replies"
	ForgedReceipts       Action = "forged receipts"
	SkewedClockReadings  Action = "skewed clock readings"
	SuppressedMessages   Action = "suppressed messages"
	// Every behavior causes the last two.
	WithheldVotes   Action = "withheld votes"
	WithheldReplies Action = "withheld replies"
)
