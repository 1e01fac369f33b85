package workload

import (
	"slices"
	"sync"
	"time"

	"github.com/quorate/quorate/bench/internal/load"
)

// Command is a tracked command that sets a service's replica count.
type Command struct {
	Service  string
	Replicas int
	DueAt    time.Time

	acknowledgedAt, reachedAt time.Time
}

type service struct {
	runningCount int
	// pending holds the sent commands that have not been reached, in order.
	pending []*Command
}

// Tracker derives effect latencies from the number of running tasks of each service. A command is reached when, after
// it was sent, that number first equals its replica count or that of a later command which has been sent. This
// is a lower bound: if two commands cancel out, both are reached, even if the system carries them out afterwards.
// The zero value is ready, and safe for concurrent use.
type Tracker struct {
	mutex    sync.Mutex
	services map[string]*service
}

func (t *Tracker) getService(name string) *service {
	if t.services == nil {
		t.services = map[string]*service{}
	}
	if t.services[name] == nil {
		t.services[name] = &service{}
	}
	return t.services[name]
}

func (s *service) markReached(now time.Time) {
	for index, last := range slices.Backward(s.pending) {
		if last.Replicas == s.runningCount {
			for _, command := range s.pending[:index+1] {
				command.reachedAt = now
			}
			s.pending = s.pending[index+1:]
			return
		}
	}
}

// RecordSend notes that command is about to be sent. The commands of a service are sent in order.
func (t *Tracker) RecordSend(command *Command, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target := t.getService(command.Service)
	target.pending = append(target.pending, command)
	target.markReached(now)
}

// RecordAcknowledgement notes that command has been applied.
func (t *Tracker) RecordAcknowledgement(command *Command, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	command.acknowledgedAt = now
}

// RecordTaskChange notes that a task has started (delta 1) or stopped (delta -1).
func (t *Tracker) RecordTaskChange(name string, delta int, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target := t.getService(name)
	target.runningCount += delta
	target.markReached(now)
}

// CountRunningTasks returns the number of tasks that have started and not stopped.
func (t *Tracker) CountRunningTasks() (count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, tracked := range t.services {
		count += tracked.runningCount
	}
	return count
}

// CountServiceTasks is CountRunningTasks for one service.
func (t *Tracker) CountServiceTasks(name string) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getService(name).runningCount
}

// SummarizeCommands returns the latencies and counts of commands. An effect needs the acknowledgement too.
func (t *Tracker) SummarizeCommands(commands []*Command) (result Result) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var acks, effects []float64
	for _, command := range commands {
		ack := load.GetLatencyMs(command.DueAt, command.acknowledgedAt)
		effect := max(ack, load.GetLatencyMs(command.DueAt, command.reachedAt))
		acks, effects = append(acks, ack), append(effects, effect)
		if ack != load.NoResponseMs {
			result.Commands.Applied++
		}
		if effect == load.NoResponseMs {
			result.UnfinishedCount++
		}
	}
	result.Commands.Sent, result.Ack, result.Effect = len(commands), load.SummarizeLatency(acks), load.SummarizeLatency(effects)
	return result
}
