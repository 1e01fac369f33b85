package main

import (
	"math/rand/v2"
	"regexp"
	"slices"
)

// behaviors lists the behaviors of docs/internals/byzantine.md that are combined with every fault.
var behaviors = []string{
	"slow", "slow-unsuspected", behaviorCensor, "equivocate", "view-change-flood", "frame-peers", "withhold-block",
	"forge-commands", "forge-orders", "replay-orders", "forge-status", "drop-status", "stale-read", "forge-receipts",
	"skew-clock", "silent",
}

// resourceSteps has the other behaviors, which aim at queues, fetches and catch-up. A fault makes a manager depend on
// what they serve.
var resourceSteps = []step{
	{behavior: "flood-all"},
	{behavior: "forge-restarts"},
	{behavior: behaviorCensorLarge},
	{behavior: "fill-sync-queue", fault: "rollback"},
	{behavior: "slow-serving", fault: "wipe"},
	{behavior: "forge-serving", fault: "wipe"},
	// Some of these make the faulty manager rejoin at its next starts, so no wipe follows them.
	{behavior: "fill-peer-budgets"},
	{behavior: "serialize-fetch"},
	{behavior: "block-base-fetch"},
	{behavior: "displacement-flood"},
	{behavior: "extend-chain", fault: "kill-one"},
	{behavior: "sync-request-flood", fault: "kill-one"},
}

// unloggedBehaviors lists the behaviors that send the peers signatures which the faulty manager's log lacks.
var unloggedBehaviors = []string{"equivocate", "view-change-flood", "frame-peers", "forge-commands"}

const (
	behaviorCensor      = "censor"
	behaviorCensorLarge = "censor-large"
	faultReplace        = "replace"
	faultLongOutage     = "long-outage"
)

// repeatableFaults lists the faults that injector.injectFault can repeat in one run.
var repeatableFaults = []string{
	"kill-one", "kill-two", "kill-all", "kill-repeatedly", "pause-one", "pause-two", "wipe", "rollback", "rollback-keys",
	"restart-worker", "restart-everything", "wipe-then-kill", "reset-connections",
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
// during a random behavior, and a long outage. A filter that is not empty selects among all pairs of a fault and a behavior.
// The first round also replaces the faulty manager, in its middle. Each round ends with resourceSteps.
func drawRound(random *rand.Rand, isFirst bool, filter *regexp.Regexp) []step {
	var steps []step
	for _, behavior := range behaviors {
		steps = append(steps, step{behavior: behavior})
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
	random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	if isFirst {
		steps = slices.Insert(steps, len(steps)/2, step{fault: faultReplace, behavior: behaviors[random.IntN(len(behaviors))]})
	}
	steps = append(steps, resourceSteps...)
	return slices.DeleteFunc(steps, func(s step) bool { return !filter.MatchString(s.String()) })
}
