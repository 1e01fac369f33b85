package manager

import (
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/internal/async/panics"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A panic is never a result, because releases can differ in it. Instead, for screeningDuration after a panic, a manager
// screens pending work: it executes what it would propose, and quarantines what panics. A leader then proposes the rest. A
// follower does the same only to learn what it must not expect of the leader. It relies on its own execution, so a faulty
// leader cannot declare that a command panics. docs/internals/panics.md has the design.

// screeningSchedule says when a manager screens.
type screeningSchedule struct {
	mutex sync.Mutex
	// endsAt is zero before the first panic. nextPollAt is the earliest time of a follower's next screening.
	endsAt, nextPollAt time.Time
	log                rate.Sometimes
}

func (s *screeningSchedule) isActive() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.endsAt.IsZero() && time.Now().Before(s.endsAt)
}

func (s *screeningSchedule) isPollDue(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return now.Before(s.endsAt) && !now.Before(s.nextPollAt)
}

func (s *screeningSchedule) recordPoll(startedAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nextPollAt = startedAt.Add(max(minScreeningInterval, screeningTimeDivisor*time.Since(startedAt)))
}

// recordPanic reports a panic in the execution of the block at height, and starts or extends the screening.
func (m *Manager) recordPanic(captured *panics.Error, height uint64) {
	m.metrics.executionPanics.Inc()
	m.screening.log.Do(func() {
		m.config.Logger.Error("the execution of a block has panicked, which is a bug: the block is discarded",
			"height", height, "panic", captured.Value, "stack", string(captured.Stack))
	})
	m.screening.mutex.Lock()
	defer m.screening.mutex.Unlock()
	m.screening.endsAt = time.Now().Add(screeningDuration)
}

// runBlock is the only caller of State.Execute for blocks that may commit.
func (m *Manager) runBlock(parent *state.State, block state.Block) (*state.State, *state.Effects) {
	after, effects := parent.Execute(block)
	if m.config.InspectExecution != nil {
		m.config.InspectExecution(block, after, effects)
	}
	return after, effects
}

// screenAsFollower quarantines the pending work that an honest leader would omit from a child of head.
func (m *Manager) screenAsFollower(head *blockState, now time.Time) {
	if m.screening.isPollDue(now) {
		defer m.screening.recordPoll(time.Now())
		if payload := m.selectPayload(head, m.pool.SelectAsFollower); payload.SizeVT() > 0 {
			m.screenPayload(head.state, payload)
		}
	}
}

// screenPayload returns a part of payload that executes on parent without a panic, or else the empty payload.
//
// It settles the commands before the reports. Otherwise the reports could forever displace a command that panics only
// together with them, and which the followers therefore expect.
func (m *Manager) screenPayload(parent *state.State, payload *statepb.Payload) *statepb.Payload {
	trial, reports, commands := trialRunner{m, parent}, []state.Report(nil), m.pool.FindVerified(payload.Commands)
	if index := slices.Index(commands, nil); index >= 0 {
		// That command has just left the pool, and later ones may depend on it.
		commands = commands[:index]
	}
	for _, signed := range payload.Reports {
		if report, err := m.reports.Decode(parent, signed); err == nil {
			reports = append(reports, report)
		}
	}
	if !trial.succeeds(reports, commands) {
		commands = trial.filterCommands(commands)
		reports = trial.filterReports(reports, commands)
	}
	screened := &statepb.Payload{}
	for _, signed := range payload.Reports {
		if slices.ContainsFunc(reports, func(report state.Report) bool { return report.Signer == int(signed.Signer) }) {
			screened.Reports = append(screened.Reports, signed)
		}
	}
	for _, command := range commands {
		screened.Commands = append(screened.Commands, command.Signed)
	}
	return screened
}

// trialRunner executes children of parent, and discards their states.
type trialRunner struct {
	*Manager
	parent *state.State
}

func (t trialRunner) succeeds(reports []state.Report, commands []*state.Command) bool {
	block := state.Block{Height: t.parent.Height() + 1, Reports: reports, Commands: commands}
	captured := panics.Capture(func() { t.runBlock(t.parent, block) })
	if captured != nil {
		t.recordPanic(captured, block.Height)
	}
	return captured == nil
}

// filterCommands returns commands without those that make them panic. Each search removes the rest of one signer's commands,
// so a signer with many such commands costs a block one search.
func (t trialRunner) filterCommands(commands []*state.Command) []*state.Command {
	for len(commands) > 0 && !t.succeeds(nil, commands) {
		// commands[:count] is a shortest prefix that panics.
		count := sort.Search(len(commands), func(count int) bool { return !t.succeeds(nil, commands[:count]) })
		if count == 0 {
			return t.filterPauses(commands)
		}
		culprit := commands[count-1]
		// A command that panics only after earlier ones of this block is tested again on top of it.
		if count == 1 || !t.succeeds(nil, []*state.Command{culprit}) {
			t.pool.Quarantine(culprit, time.Now())
		}
		rest := slices.DeleteFunc(commands[count:], func(command *state.Command) bool { return command.Signer == culprit.Signer })
		commands = append(commands[:count-1], rest...)
	}
	return commands
}

// filterPauses is filterCommands if even the empty block panics. It returns the pauses that are next in their sessions.
func (t trialRunner) filterPauses(commands []*state.Command) (pauses []*state.Command) {
	for _, command := range commands {
		switch {
		case t.parent.Classify(command) != state.Executable:
		case command.IsPause():
			pauses = append(pauses, command)
		default:
			t.pool.Quarantine(command, time.Now())
		}
	}
	if len(pauses) == 0 || t.succeeds(nil, pauses) {
		return pauses
	}
	for _, command := range pauses {
		t.pool.Quarantine(command, time.Now())
	}
	return nil
}

// filterReports returns those of reports that execute together with commands.
func (t trialRunner) filterReports(reports []state.Report, commands []*state.Command) (kept []state.Report) {
	for _, report := range reports {
		if extended := append(slices.Clip(kept), report); t.succeeds(extended, commands) {
			kept = extended
		} else if len(kept)+len(commands) == 0 || !t.succeeds([]state.Report{report}, nil) {
			t.reports.Quarantine(report)
		}
	}
	return kept
}
