package main

import (
	"fmt"
	"time"
)

// finalReader is the client of the read after the load.
const finalReader = "final"

// checker compares a record with the promises.
type checker struct {
	*record
	executions []execution
	violations []string
}

func (c *checker) reportf(format string, arguments ...any) {
	c.violations = append(c.violations, fmt.Sprintf(format, arguments...))
}

// check has the name by which README.md describes it.
type check struct {
	name string
	run  func(*checker)
}

func (k check) listViolations(observed *record, executions []execution) []string {
	c := &checker{record: observed, executions: executions}
	k.run(c)
	return c.violations
}

var checks = []check{
	{"P1 receipts", (*checker).checkReceipts},
	{"P1 durability", (*checker).checkDurability},
	{"P1 quorum", (*checker).checkQuorum},
	{"P2 starts", (*checker).checkStarts},
	{"P2 stops", (*checker).checkStops},
	{"P2 final processes", (*checker).checkFinalProcesses},
	{"P3 reads", (*checker).checkReads},
	{"P4 agreement", (*checker).checkAgreement},
	{"P4 results", (*checker).checkResults},
	{"P4 order", (*checker).checkOrder},
	{"P4 audit trail", (*checker).checkEvents},
	{"P5 outcomes", (*checker).checkOutcomes},
	{"P5 progress", (*checker).checkProgress},
	{"P6 status", (*checker).checkStatus},
	{"P6 time", (*checker).checkClock},
	{"P6 secret", (*checker).checkSecret},
	{"completeness", (*checker).checkCompleteness},
}

// checkRecord returns the violations by the name of the check. It has no entry for a check that passes.
func checkRecord(observed *record) map[string][]string {
	violations := map[string][]string{}
	executions := replayCommands(observed.Commands)
	for _, check := range checks {
		if messages := check.listViolations(observed, executions); len(messages) > 0 {
			violations[check.name] = messages
		}
	}
	return violations
}

// checkCompleteness fails a record on which the other checks would pass for lack of evidence.
func (c *checker) checkCompleteness() {
	c.violations = append(c.violations, c.Failures...)
	if len(c.executions) == 0 || len(c.Reads) == 0 || len(c.Processes) == 0 || len(c.Clocks) == 0 || len(c.Faults) == 0 {
		c.reportf("the record has %d results, %d reads, %d processes, %d clock samples and %d faults, expected at least one of each",
			len(c.executions), len(c.Reads), len(c.Processes), len(c.Clocks), len(c.Faults))
	}
	for index := 1; index < len(c.Events); index++ {
		if previous, next := c.Events[index-1].Number, c.Events[index].Number; next != previous+1 {
			c.reportf("event %d follows event %d", next, previous)
		}
	}
}

func (c *command) describe() string {
	return fmt.Sprintf("command %.12s of %s, sent at %v,", c.ID, c.Client, c.SentAt.Round(time.Millisecond))
}
