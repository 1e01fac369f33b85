// Package check merges the histories of a run, checks the promises and computes the report.
//
// It trusts no single manager. Its evidence is what clients sent and got, what workers did, and those
// accounts of a block on which two managers agree.
package check

import (
	"fmt"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// Rule names a check, after the promise that it belongs to.
type Rule string

// The rules.
const (
	RuleReceipt          Rule = "P1 receipt"
	RuleDurability       Rule = "P1 durability"
	RuleFinalState       Rule = "P1 final state"
	RuleUncertified      Rule = "P2 uncertified action"
	RuleRepeatedStart    Rule = "P2 repeated start"
	RuleLateStart        Rule = "P2 late start"
	RuleRunningTasks     Rule = "P2 running tasks"
	RuleTwoWriters       Rule = "two writers of a volume"
	RuleLateEndpoint     Rule = "endpoint after the stop delay"
	RuleStaleRead        Rule = "P3 stale read"
	RuleLinearizable     Rule = "P3 linearizability"
	RuleAgreement        Rule = "P4 agreement"
	RuleExactlyOnce      Rule = "P4 exactly once"
	RuleOrder            Rule = "P4 order"
	RuleOutcome          Rule = "P4 outcome"
	RuleCommitGap        Rule = "P5 commit gap"
	RuleCommandLatency   Rule = "P5 command latency"
	RuleByzantineLatency Rule = "P5 latency beside a Byzantine manager"
	RuleUnsentCommand    Rule = "P5 refused or unsent command"
	RuleUncausedMove     Rule = "P6 move without cause"
	RuleUnknownMove      Rule = "P6 move by an unknown command"
	RuleWorkerDown       Rule = "P6 worker down"
	RuleIncomplete       Rule = "incomplete history"
	RuleProcessFailure   Rule = "process failure"
)

// Input is everything that the checker looks at.
type Input struct {
	Workload *trace.Trace
	// Trust is the chain that the cluster started from.
	Trust *certificate.Trust
	Files []*history.File
	// ExternalFaults were injected from outside the lab.
	ExternalFaults []ExternalFault
}

// checker holds the merged history. All its times are on the reference clock.
type checker struct {
	Input
	report  *Report
	workers []trace.Worker
	sources []*source
	runs    []*run
	// primary is the replay component that has the reference clock.
	primary *source

	stages   map[history.Stage]clock.Time
	commands []*command
	reads    []*read
	final    *history.Final
	finalAt  clock.Time
	timeline *timeline

	// blocks holds the agreed blocks by height, and executed the trace's commands in them, in order.
	blocks   []*block
	executed []*command
	byID     map[history.ID]*command
	tasks    map[uint64]*task
	agents   []agent
	// leaseGainTimes holds each time at which a synthetic worker gained a lease.
	leaseGainTimes []clock.Time
	// firstDrains maps a worker's name to the first command that drained it.
	firstDrains map[string]*command
}

// Check returns the report of a run. It fails if the files are not histories of that run.
func Check(input Input) (*Report, error) {
	c := &checker{
		Input: input, workers: input.Workload.Fleet.ListWorkers(),
		report: &Report{Violations: []string{}, ViolationCounts: map[Rule]int{}, Errors: map[string]int{}, Faults: []FaultReport{}},
		stages: map[history.Stage]clock.Time{}, byID: map[history.ID]*command{}, tasks: map[uint64]*task{},
	}
	if err := c.mergeFiles(); err != nil {
		return nil, err
	}
	c.buildTimeline()
	c.checkManagerHistories()
	c.agreeOnBlocks()
	c.checkReceipts()
	c.checkExecution()
	c.checkOrder()
	services := c.applyModel()
	c.checkReads(services)
	c.checkTasks()
	c.checkWriters()
	c.checkEndpoints()
	c.checkCommitGap()
	c.checkCommandLatencies()
	c.checkPanics()
	c.measureLatencies()
	c.measureResources()
	c.measureSetup()
	return c.report, nil
}

func (c *checker) addViolation(rule Rule, format string, arguments ...any) {
	if c.report.ViolationCounts[rule]++; c.report.ViolationCounts[rule] <= maxViolationsPerRule {
		c.report.Violations = append(c.report.Violations, string(rule)+": "+fmt.Sprintf(format, arguments...))
	}
}

// getRunMs converts t to the unit and origin of the trace's at_ms.
func (c *checker) getRunMs(t clock.Time) float64 {
	return trace.ToMilliseconds(t.Sub(c.stages[history.StageRun]))
}
