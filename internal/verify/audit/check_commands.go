package main

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
)

func (c *checker) getFinalState() services {
	if len(c.executions) == 0 {
		return nil
	}
	return c.executions[len(c.executions)-1].after
}

// checkDurability compares the last read with the model. Versions count the changes, so one lost command shows.
func (c *checker) checkDurability() {
	index := slices.IndexFunc(c.Reads, func(observed *read) bool { return observed.Client == finalReader && observed.Error == "" })
	if index < 0 {
		c.reportf("the final state was not read")
	} else if actual, expected := c.Reads[index].Services, c.getFinalState(); !maps.Equal(actual, expected) {
		c.reportf("the final state is %v, expected %v", actual, expected)
	}
}

// checkResults compares each result with the model. A command that applied twice, partly, or in spite of a refusal
// changes the version in a later result.
func (c *checker) checkResults() {
	for index, executed := range c.executions {
		result := executed.Result
		if result.Code != executed.expectedCode || !slices.Equal(result.ServiceVersions, executed.expectedVersions) {
			c.reportf("%s has the result %v %v %q, expected %v %v", executed.describe(),
				result.Code, result.ServiceVersions, result.Message, executed.expectedCode, executed.expectedVersions)
		}
		if index > 0 && compareResults(c.executions[index-1].Result, result) == 0 {
			c.reportf("%s shares index %d of height %d with another", executed.describe(), result.Index, result.Height)
		}
	}
}

// checkOrder checks the send order of each client, and real-time order among all.
func (c *checker) checkOrder() {
	previous := map[string]*command{}
	for _, sent := range c.Commands {
		if sent.Result == nil {
			continue
		}
		if earlier := previous[sent.Client]; earlier != nil && compareResults(earlier.Result, sent.Result) >= 0 {
			c.reportf("%s executed before %s which was sent earlier", sent.describe(), earlier.describe())
		}
		previous[sent.Client] = sent
	}
	for _, executed := range c.executions {
		if executed.committedBy < executed.SentAt {
			c.reportf("%s executed before a command that was acknowledged at %v", executed.describe(), executed.committedBy)
		}
	}
}

// checkEvents checks that the audit trail and the clients know the same commands, each at one height.
func (c *checker) checkEvents() {
	byID := map[string]*command{}
	for _, executed := range c.executions {
		byID[string(executed.ID[:])] = executed.command
	}
	eventCounts := map[certificate.Hash]int{}
	for _, event := range c.Events {
		if event.Signer == "" {
			continue
		}
		switch sent := byID[string(event.CommandId)]; {
		case sent == nil && !c.isAdministrativeEvent(event):
			c.reportf("event %d (%q of %q by %q) is of command %x, for which no client has a result",
				event.Number, event.Action, event.Target, event.Signer, event.CommandId)
		case sent == nil:
		case event.Task != nil && event.Code == api.ResultCode_RESULT_CODE_UNSPECIFIED:
			// A task event is an effect of an applied command, in the same block or a later one.
			if event.Height < sent.Result.Height || sent.Result.Code != api.ResultCode_RESULT_CODE_APPLIED {
				c.reportf("%s has %v at height %d, but caused task event %d at height %d",
					sent.describe(), sent.Result.Code, sent.Result.Height, event.Number, event.Height)
			}
		case event.Height != sent.Result.Height || event.Code != sent.Result.Code:
			c.reportf("%s has %v at height %d, but event %d has %v at height %d",
				sent.describe(), sent.Result.Code, sent.Result.Height, event.Number, event.Code, event.Height)
		default:
			eventCounts[sent.ID]++
		}
	}
	for _, executed := range c.executions {
		if count := eventCounts[executed.ID]; count == 0 || count > len(executed.Operations) {
			c.reportf("%s has %d events, expected 1 to %d", executed.describe(), count, len(executed.Operations))
		}
	}
}

// administrativeEvents holds the prefixes of the events of each action whose commands the CLI sends unrecorded.
var administrativeEvents = map[faultAction][]string{
	actionReplace:    {"replacement.", "secret.reshare"},
	actionRaiseLevel: {"cluster.feature"},
}

// isAdministrativeEvent reports whether a replacement or a raise of the feature level explains event.
func (c *checker) isAdministrativeEvent(event *api.Event) bool {
	at := time.UnixMilli(event.TimeMs).Sub(c.Start)
	matchesEvent := func(prefix string) bool { return strings.HasPrefix(event.Action, prefix) }
	return slices.ContainsFunc(c.Faults, func(f fault) bool {
		return slices.ContainsFunc(administrativeEvents[f.Action], matchesEvent) && f.StartAt-maxClockLag <= at && at <= f.EndAt
	})
}

// checkOutcomes checks that each command ends with one of the documented outcomes.
func (c *checker) checkOutcomes() {
	for _, sent := range c.Commands {
		isApplied := sent.Result.GetCode() == api.ResultCode_RESULT_CODE_APPLIED
		hasResult := sent.Status == client.StatusApplied || sent.Status == client.StatusRejected
		switch {
		case hasResult != (sent.Result != nil) || isApplied != (sent.Status == client.StatusApplied):
			c.reportf("%s is %s with the result %v", sent.describe(), sent.Status, sent.Result)
		case sent.Status == client.StatusRefused && sent.WasUnknown:
			c.reportf("%s was refused after it had been sent", sent.describe())
		case sent.Status == client.StatusUnknown && !sent.IsAbandoned:
			// checkEvents reports an abandoned command that executed and could not be looked up.
			c.reportf("%s is still unknown at %v: %q", sent.describe(), sent.ResolvedAt, sent.Error)
		}
	}
}
