package check

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// numbers is removed from errors, so that errors of one kind are counted together.
var numbers = regexp.MustCompile(`[0-9a-f]{16,}|[0-9]+`)

// findEffectTime returns when a change took effect on its worker.
//
// A task can leave the assignment before its worker has started it, or exit before the worker stops it. The driver
// then gets no call, and the change takes effect when the worker acts on an assignment without the task:
// from then on, the worker's tasks reflect the command and its successors.
func (c *checker) findEffectTime(changed *task, isStart bool) clock.Time {
	actedAt := changed.stoppedAt
	if isStart {
		actedAt = min(changed.startedAt, changed.exitedAt)
	}
	if actedAt != clock.Never || changed.removed == nil {
		return actedAt
	}
	c.report.Checked.SupersededTaskChanges++
	if changed.removed == changed.added {
		// The task was in no certified assignment.
		return changed.added.committedAt
	}
	return c.agents[changed.Worker].findUpdate(changed.removed.Height)
}

// findLastEffects returns, for each command that changed tasks, the change that took effect last, and the same for the
// changes on workers that are not synthetic.
func (c *checker) findLastEffects() (onAll, onAgents map[*command]timedChange) {
	var all, agents []timedChange
	for _, agreed := range c.blocks {
		for _, change := range agreed.Changes {
			sent, changed := c.byID[change.Command], c.tasks[change.ID]
			if change.Cause != api.CauseKind_CAUSE_KIND_COMMAND || sent == nil || changed == nil || sent.event.Phase != trace.PhaseRun {
				continue
			}
			timed := timedChange{sent: sent, service: change.Service, block: agreed, worker: change.Worker, at: c.findEffectTime(changed, change.IsStart)}
			if c.timeline.isCutOff(c.getWorkerEndpoint(change.Worker), agreed.committedAt, timed.at) {
				c.report.LeftOut.CutOffTaskChanges++
				continue
			}
			if all = append(all, timed); c.report.SyntheticWorkers > 0 && !c.agents[changed.Worker].isSynthetic {
				agents = append(agents, timed)
			}
		}
	}
	return c.findLastChanges(all), c.findLastChanges(agents)
}

// timedChange is a task change of the command sent, which took effect at the time at.
type timedChange struct {
	sent    *command
	service string
	block   *block
	worker  int
	at      clock.Time
}

func selectLaterChange(a, b timedChange) timedChange {
	if b.at > a.at {
		return b
	}
	return a
}

func (c *checker) findLastChanges(changes []timedChange) map[*command]timedChange {
	type serviceBlock struct {
		service string
		block   *block
	}
	lastEffects, lastServiceEffects := map[*command]timedChange{}, map[serviceBlock]timedChange{}
	for _, change := range changes {
		lastEffects[change.sent] = selectLaterChange(lastEffects[change.sent], change)
		if change.sent.event.Service == change.service {
			key := serviceBlock{change.service, change.block}
			lastServiceEffects[key] = selectLaterChange(lastServiceEffects[key], change)
		}
	}
	// The commands for one service in one block are reconciled together, so each waits for all their changes.
	for _, sent := range c.executed {
		if change, found := lastServiceEffects[serviceBlock{sent.event.Service, sent.block}]; found && sent.isApplied() {
			lastEffects[sent] = selectLaterChange(lastEffects[sent], change)
		}
	}
	return lastEffects
}

func getLatencyMs(start, end clock.Time) float64 {
	if end == clock.Never {
		return infiniteMs
	}
	return convertToMs(end - start)
}

// getResponseTime returns clock.Never for a request that was refused or got no response, and counts its error.
func (c *checker) getResponseTime(sent *request, recorded *history.Request) clock.Time {
	if recorded.Error != "" {
		summary, _, _ := strings.Cut(recorded.Error, ";")
		c.report.Errors[numbers.ReplaceAllString(summary, "N")]++
	}
	if recorded.Status == history.StatusRefused || recorded.Status == history.StatusUnknown {
		return clock.Never
	}
	return sent.doneAt
}

func (c *checker) isClientCutOff(sent *request) bool {
	return c.timeline.isCutOff(trace.Endpoint{Region: sent.region}, sent.dueAt, sent.doneAt)
}

func summarizeGroups(samples map[string][]float64) map[string]Latency {
	summaries := map[string]Latency{}
	for name, sample := range samples {
		summaries[name] = summarizeLatency(sample)
	}
	return summaries
}

func (c *checker) measureLatencies() {
	report := c.report
	lastEffects, lastAgentEffects := c.findLastEffects()
	c.measurePhases(lastEffects)
	var acks, effects, agentEffects, reads []float64
	byType, byRegion, byOperator := map[string][]float64{}, map[string][]float64{}, map[string][]float64{}
	bySecond := make([][]float64, c.Workload.Duration()/time.Second+1)
	othersBySecond := make([][]float64, len(bySecond))
	for _, sent := range c.commands {
		respondedAt := c.getResponseTime(&sent.request, &sent.Request)
		if sent.event.Phase == trace.PhaseSetup {
			report.SetupCommands.add(sent.Status)
			continue
		}
		report.Commands.add(sent.Status)
		if c.isClientCutOff(&sent.request) {
			report.LeftOut.CutOffCommands++
			continue
		}
		effect := getLatencyMs(sent.dueAt, max(respondedAt, lastEffects[sent].at))
		acks, effects = append(acks, getLatencyMs(sent.dueAt, respondedAt)), append(effects, effect)
		if change, found := lastAgentEffects[sent]; found {
			agentEffects = append(agentEffects, getLatencyMs(sent.dueAt, max(respondedAt, change.at)))
		}
		byType[sent.event.Type] = append(byType[sent.event.Type], effect)
		byRegion[sent.region] = append(byRegion[sent.region], effect)
		byOperator[sent.operator] = append(byOperator[sent.operator], effect)
		second := min(max(int(c.getRunMs(sent.dueAt)/1000), 0), len(bySecond)-1)
		bySecond[second] = append(bySecond[second], effect)
		if sent.operator != trace.BulkOperator {
			othersBySecond[second] = append(othersBySecond[second], effect)
		}
	}
	for _, sent := range c.reads {
		respondedAt := c.getResponseTime(&sent.request, &sent.Request)
		if sent.event.Phase == trace.PhaseSetup {
			continue
		}
		report.Reads.add(sent.Status)
		if c.isClientCutOff(&sent.request) {
			report.LeftOut.CutOffReads++
		} else {
			reads = append(reads, getLatencyMs(sent.dueAt, respondedAt))
		}
	}
	report.AckMs, report.EffectMs, report.ReadMs = summarizeLatency(acks), summarizeLatency(effects), summarizeLatency(reads)
	report.EffectMsByType, report.EffectMsByRegion, report.EffectMsByOperator = summarizeGroups(byType), summarizeGroups(byRegion), summarizeGroups(byOperator)
	report.OtherEffectMs, report.AgentEffectMs = summarizeLatency(slices.Concat(othersBySecond...)), summarizeLatency(agentEffects)
	for second, sample := range bySecond {
		report.OtherEffectMsBySecond = append(report.OtherEffectMsBySecond, summarizeLatency(othersBySecond[second]))
		report.EffectMsBySecond = append(report.EffectMsBySecond, summarizeLatency(sample))
	}
	for _, latency := range report.EffectMsByOperator {
		report.WorstOperatorEffectP99Ms = max(report.WorstOperatorEffectP99Ms, latency.P99)
		if latency.Count >= busyOperatorCommands {
			report.WorstBusyOperatorEffectP99Ms = max(report.WorstBusyOperatorEffectP99Ms, latency.P99)
		}
	}
}
