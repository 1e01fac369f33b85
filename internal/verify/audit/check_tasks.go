package main

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
)

// taskClass is what a command can determine of a task.
type taskClass struct{ service, release string }

// listChanges returns, for each task start (or stop) that the commands call for, the interval in which it may happen:
// from the sending of its command until maxAssignmentDelay after the commit. That delay counts only while an honest quorum
// and all workers run.
func (c *checker) listChanges(isStart bool) map[taskClass][]interval {
	healthy := c.findIntervals(func(active []fault) bool {
		return hasHonestQuorum(active) && !slices.ContainsFunc(active, func(f fault) bool { return f.Worker != "" })
	})
	changes := map[taskClass][]interval{}
	for _, executed := range c.executions {
		for _, operation := range executed.Operations {
			from, to := executed.before[operation.Service], executed.after[operation.Service]
			if !isStart {
				from, to = to, from
			}
			count := int(to.Replicas)
			if from.Release == to.Release {
				count -= int(from.Replicas)
			}
			class := taskClass{operation.Service, to.Release}
			for range count {
				changes[class] = append(changes[class], interval{executed.SentAt, addWithin(healthy, executed.committedBy, maxAssignmentDelay)})
			}
		}
	}
	return changes
}

// addWithin returns the time at which duration has passed since start, counting only time in intervals.
func addWithin(intervals []interval, start, duration time.Duration) time.Duration {
	for _, counted := range intervals {
		if start = max(start, counted.start); start+duration <= counted.end {
			break
		}
		duration -= max(counted.end-start, 0)
		start = max(start, counted.end)
	}
	return start + duration
}

// takeChange removes the change that allows a process's start or exit at the given time and expires first.
func takeChange(changes map[taskClass][]interval, process *taskProcess, at time.Duration) bool {
	class := taskClass{process.Service, process.Release}
	index := slices.IndexFunc(changes[class], func(allowed interval) bool { return allowed.start <= at && at <= allowed.end })
	if index >= 0 {
		changes[class] = slices.Delete(changes[class], index, index+1)
	}
	return index >= 0
}

// checkStarts matches each process with a start that an applied command calls for.
func (c *checker) checkStarts() {
	changes := c.listChanges(true)
	started := map[uint64]*taskProcess{}
	for _, process := range slices.SortedFunc(slices.Values(c.Processes), func(a, b *taskProcess) int { return cmp.Compare(a.StartAt, b.StartAt) }) {
		if previous := started[process.TaskID]; previous != nil && !c.isOfflineRestart(previous, process) {
			c.reportf("task %d started twice: %+v", process.TaskID, *process)
		} else if previous == nil && !takeChange(changes, process, process.StartAt) {
			c.reportf("no command explains the start of %+v", *process)
		}
		started[process.TaskID] = process
	}
}

// checkStops matches each exit with a stop that an applied command calls for. A moved task fails this check and
// checkStarts.
func (c *checker) checkStops() {
	changes := c.listChanges(false)
	for _, process := range slices.SortedFunc(slices.Values(c.Processes), func(a, b *taskProcess) int { return cmp.Compare(a.ExitAt, b.ExitAt) }) {
		if process.ExitAt != 0 && process.CrashedAt == 0 && !takeChange(changes, process, process.ExitAt) {
			c.reportf("no command explains the exit of %+v", *process)
		}
	}
}

// checkFinalProcesses compares the running processes with the certified tasks and with the model.
func (c *checker) checkFinalProcesses() {
	certified := map[uint64]*api.TaskInfo{}
	for _, task := range c.FinalTasks {
		if task.State == api.TaskState_TASK_STATE_RUNNING {
			certified[task.Id] = task
		}
	}
	actual, expected := map[taskClass]uint32{}, map[taskClass]uint32{}
	for _, process := range c.Processes {
		if process.ExitAt != 0 {
			continue
		}
		actual[taskClass{process.Service, process.Release}]++
		// The worker is unknown if the agent was killed before the first poll that saw the process.
		if task := certified[process.TaskID]; task == nil || task.Service != process.Service || process.Worker != "" && task.Worker != process.Worker {
			c.reportf("%+v runs, but its certified running task is %v", *process, task)
		}
		delete(certified, process.TaskID)
	}
	for _, task := range certified {
		c.reportf("no process runs the certified task %v", task)
	}
	for name, service := range c.getFinalState() {
		if service.Replicas > 0 {
			expected[taskClass{name, service.Release}] = service.Replicas
		}
	}
	if !maps.Equal(actual, expected) {
		c.reportf("the process counts are %v, expected %v", actual, expected)
	}
}
