package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// requiredActions holds the action by which each behavior shows that it has acted.
var requiredActions = map[string]string{
	"slow":               "delayed proposals",
	"slow-unsuspected":   "delayed proposals",
	behaviorCensor:       "censored commands",
	behaviorCensorLarge:  "censored commands",
	"equivocate":         "conflicting votes",
	"view-change-flood":  "unjustified complaints",
	"frame-peers":        "withheld proposals",
	"withhold-block":     "withheld proposals",
	"forge-commands":     "forged commands",
	"forge-orders":       "forged orders",
	"forge-restarts":     "forged restart policies",
	"replay-orders":      "replayed orders",
	"forge-status":       "forged reports",
	"drop-status":        "dropped status messages",
	"stale-read":         "stale read replies",
	"forge-receipts":     "forged receipts",
	"skew-clock":         "skewed clock readings",
	"silent":             "suppressed messages",
	"flood-all":          "replayed receipts",
	"fill-sync-queue":    "catch-up responses with empty entries",
	"slow-serving":       "delayed catch-up responses",
	"forge-serving":      "forged catch-up responses",
	"fill-peer-budgets":  "bytes of filler blocks and their locks",
	"displacement-flood": "bytes of filler blocks and their locks",
	"serialize-fetch":    "chains withheld from one follower",
	"block-base-fetch":   "chains withheld from one follower",
	"extend-chain":       "unjustified complaints",
	"sync-request-flood": "catch-up requests",
}

// listActionsByBehavior returns the sorted actions that the faulty manager counted under each behavior that ran.
func (r *record) listActionsByBehavior() map[string][]string {
	actions := map[string][]string{}
	for _, f := range r.Faults {
		if f.Action == actionByzantine {
			behavior := f.Step[strings.Index(f.Step, "+")+1:]
			actions[behavior] = slices.Compact(slices.Sorted(slices.Values(append(actions[behavior], f.ByzantineActions...))))
		}
	}
	return actions
}

// listInactiveBehaviors returns the sorted behaviors whose required action the record lacks.
func (r *record) listInactiveBehaviors() []string {
	actions := r.listActionsByBehavior()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(requiredActions)), func(behavior string) bool {
		return slices.Contains(actions[behavior], requiredActions[behavior])
	})
}

// auditBehavior runs behavior until it acts, on a new cluster, where no earlier step has excluded the faulty manager from
// leading. The check "completeness" fails if it does not act.
func auditBehavior(ctx context.Context, options runOptions, behavior string) error {
	selected := step{behavior: behavior}
	if index := slices.IndexFunc(resourceSteps, func(s step) bool { return s.behavior == behavior }); index >= 0 {
		selected = resourceSteps[index]
	}
	options.filter = regexp.MustCompile("^" + regexp.QuoteMeta(selected.String()) + "$")
	options.directory, options.duration, options.requiresActions = filepath.Join(options.directory, behavior), 0, true
	if err := os.Mkdir(options.directory, 0o700); err != nil {
		return err
	}
	if _, err := recordAndCheckRun(ctx, options); err != nil {
		return fmt.Errorf("%s on a new cluster: %w", behavior, err)
	}
	return nil
}
