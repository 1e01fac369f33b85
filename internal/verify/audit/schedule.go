package main

import (
	"math/rand/v2"
	"regexp"
	"slices"

	"github.com/quorate/quorate/certificate"
)

// behaviors lists the behaviors of docs/internals/byzantine.md that are combined with every fault.
var behaviors = []string{
	"slow", "slow-unsuspected", behaviorCensor, "equivocate", "view-change-flood", "frame-peers", "withhold-block",
	"forge-commands", "forge-orders", "replay-orders", "forge-status", "drop-status", "stale-read", "forge-receipts",
	"skew-clock", "silent",
}

// leaderBehaviors need a view of the faulty manager, which evidence bars from leading for its epoch. They precede the steps
// that can leave evidence. The last two can leave it themselves, so they are in different epochs.
var leaderBehaviors = []string{
	"slow", "slow-unsuspected", behaviorCensor, "censor-large", "frame-peers", "withhold-block", "drop-status",
	"serialize-fetch", "block-base-fetch",
}

// resourceSteps has the other behaviors, which aim at queues, fetches and catch-up. A fault makes a manager depend on
// what they serve.
var resourceSteps = []step{
	{behavior: "flood-all"},
	{behavior: "fill-sync-queue", fault: "rollback"},
	{behavior: "slow-serving", fault: "wipe"},
	{behavior: "forge-serving", fault: "wipe"},
	// Some of these make the faulty manager rejoin at its next starts, so no wipe follows them.
	{behavior: "fill-peer-budgets"},
	{behavior: "displacement-flood"},
	{behavior: "extend-chain", fault: "kill-one"},
	{behavior: "sync-request-flood", fault: "kill-one"},
}

// mainActions holds, for each behavior, the action that the faulty manager must count when the behavior is a step by itself
// or one of resourceSteps.
var mainActions = map[string]string{
	"slow": "delayed proposals", "slow-unsuspected": "delayed proposals",
	behaviorCensor: "censored commands", "censor-large": "censored commands",
	"equivocate": "conflicting votes", "view-change-flood": "unjustified complaints",
	"frame-peers": "withheld blocks", "withhold-block": "withheld blocks",
	"forge-commands": "forged commands", "forge-orders": "forged orders", "replay-orders": "replayed orders",
	"forge-status": "forged reports", "drop-status": "dropped status messages", "stale-read": "stale read replies",
	"forge-receipts": "forged receipts", "skew-clock": "skewed clock readings", "silent": "suppressed messages",
	"flood-all": "catch-up requests", "fill-peer-budgets": "bytes of filler", "displacement-flood": "bytes of filler",
	"serialize-fetch": "chains withheld", "block-base-fetch": "chains withheld",
	"fill-sync-queue": "catch-up responses with empty entries", "sync-request-flood": "catch-up requests",
	"slow-serving": "delayed catch-up responses", "forge-serving": "forged catch-up responses",
	"extend-chain": "unjustified complaints",
}

// omittingBehaviors count their action as followers too, but do harm only in the faulty manager's own blocks.
var omittingBehaviors = []string{behaviorCensor, "censor-large", "drop-status"}

// unloggedBehaviors lists the behaviors that send the peers signatures which the faulty manager's log lacks.
var unloggedBehaviors = []string{"equivocate", "view-change-flood", "frame-peers", "forge-commands"}

const (
	behaviorCensor      = "censor"
	faultReplace        = "replace"
	faultLongOutage     = "long-outage"
	faultLongPartition  = "long-partition"
	faultUpgradeManager = "upgrade-manager"
	faultUpgradeWorker  = "upgrade-worker"
	faultRaiseLevel     = "raise-level"
)

// repeatableFaults lists the faults that injector.injectFault can repeat in one run.
var repeatableFaults = []string{
	"kill-one", "kill-two", "kill-all", "kill-repeatedly", "pause-one", "pause-two", "wipe", "rollback", "rollback-keys",
	"restart-worker", "restart-everything", "wipe-then-kill", "reset-connections",
	"partition-one", "partition-outbound", "partition-inbound", "partition-link", "partition-two",
}

// step is a behavior, a fault, or a fault during a behavior.
type step struct{ behavior, fault string }

// String returns the name that --filter matches.
func (s step) String() string {
	if s.behavior != "" && s.fault != "" {
		return s.fault + "+" + s.behavior
	}
	return s.fault + s.behavior
}

// drawRound returns those of these steps that filter matches, in random order: each behavior, each fault, each fault
// during a random behavior, a long outage and a long partition. A filter that is not empty selects among all pairs of a fault and a behavior.
// The first round also replaces the faulty manager, in its middle. Each round begins with leaderBehaviors and ends
// with resourceSteps.
func drawRound(random *rand.Rand, isFirst bool, filter *regexp.Regexp) []step {
	var steps []step
	for _, behavior := range behaviors {
		if !slices.Contains(leaderBehaviors, behavior) {
			steps = append(steps, step{behavior: behavior})
		}
	}
	for _, fault := range repeatableFaults {
		steps = append(steps, step{fault: fault})
		drawn := behaviors[random.IntN(len(behaviors))]
		for _, behavior := range behaviors {
			if behavior == drawn || filter.String() != "" {
				steps = append(steps, step{fault: fault, behavior: behavior})
			}
		}
	}
	// The outage outlasts the 10 s after which an unresponsive worker is evicted.
	steps = append(steps, step{fault: faultLongOutage, behavior: "forge-status"})
	// A manager that is cut off from its peers and the faulty one can both respond from an old state.
	steps = append(steps, step{fault: faultLongPartition, behavior: "stale-read"})
	random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	var leaderSteps []step
	for _, behavior := range leaderBehaviors {
		leaderSteps = append(leaderSteps, step{behavior: behavior})
	}
	middle, lastIndex := len(steps)/2, len(leaderSteps)-1
	steps = slices.Insert(steps, middle, leaderSteps[lastIndex])
	if isFirst {
		steps = slices.Insert(steps, middle, step{fault: faultReplace, behavior: behaviors[random.IntN(len(behaviors))]})
	}
	steps = slices.Concat(leaderSteps[:lastIndex], steps, resourceSteps)
	return slices.DeleteFunc(steps, func(s step) bool { return !filter.MatchString(s.String()) })
}

// drawUpgrade returns the steps of a rolling upgrade. A random fault hits each mix of the two releases' managers.
func drawUpgrade(random *rand.Rand) []step {
	var steps []step
	for range certificate.ManagerCount {
		steps = append(steps, step{fault: faultUpgradeManager}, step{fault: repeatableFaults[random.IntN(len(repeatableFaults))]})
	}
	steps = append(steps, slices.Repeat([]step{{fault: faultUpgradeWorker}}, workerCount)...)
	return append(steps, step{fault: faultRaiseLevel}, step{fault: "restart-everything"})
}
