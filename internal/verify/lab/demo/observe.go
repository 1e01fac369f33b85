package demo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
)

const (
	// No command changes stableService, so its tasks must never move. The operator keeps scaling scaledService.
	stableService = "database"
	scaledService = "web"
)

// observation is what the operator and the workers' drivers saw during one step.
type observation struct {
	commandCount, staleReadCount         int
	slowestCommand                       time.Duration
	movedTaskCount, uncertifiedTaskCount int
	downWorkerCount                      uint64
	clockError                           time.Duration
}

func (o observation) String() string {
	return fmt.Sprintf("%d commands applied (slowest %d ms), %d stale reads, %d tasks moved, %d uncertified tasks, %d workers down",
		o.commandCount, o.slowestCommand.Milliseconds(), o.staleReadCount, o.movedTaskCount, o.uncertifiedTaskCount, o.downWorkerCount)
}

func (o observation) isHarmless() bool {
	return o.commandCount > 0 && o.staleReadCount+o.movedTaskCount+o.uncertifiedTaskCount == 0 && o.downWorkerCount == 0 && o.clockError < maxClockError
}

// observeWhile scales a service and reads it back for as long as isRunning, then inspects the cluster and the drivers.
func (d *demonstration) observeWhile(ctx context.Context, isRunning func() bool) (observation, error) {
	var seen observation
	for seen.commandCount == 0 || isRunning() {
		startedAt := time.Now()
		d.replicas = d.replicas%maxScaledReplicas + 1
		if err := d.client.ScaleService(ctx, scaledService, d.replicas).Err; err != nil {
			return seen, fmt.Errorf("scale %s: %w", scaledService, err)
		}
		seen.commandCount++
		seen.slowestCommand = max(seen.slowestCommand, time.Since(startedAt))
		service, err := d.client.GetService(ctx, scaledService)
		if err != nil {
			return seen, fmt.Errorf("read %s: %w", scaledService, err)
		}
		if service.Spec.GetReplicas() != d.replicas {
			seen.staleReadCount++
		}
		time.Sleep(commandInterval)
	}
	info, err := d.waitUntilSettled(ctx)
	if err != nil {
		return seen, err
	}
	seen.clockError = time.Since(time.UnixMilli(info.TimeMs)).Abs()
	// A worker that was marked down is up again within one report, so only the event trail shows it.
	trail, _, err := d.client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS, AfterEvent: d.lastEventNumber})
	if err != nil {
		return seen, err
	}
	for _, event := range trail.Events {
		if d.lastEventNumber = event.Number; event.Action == "worker.down" {
			seen.downWorkerCount++
		}
	}
	assignedIDs, err := d.listAssignedTasks(ctx, "")
	var runningIDs []uint64
	for _, running := range d.Workers {
		runningIDs = append(runningIDs, running.Driver.ListRunning()...)
	}
	seen.movedTaskCount, seen.uncertifiedTaskCount = countMissing(d.stableTaskIDs, runningIDs), countMissing(runningIDs, assignedIDs)
	return seen, err
}

// countMissing returns how many of taskIDs are not in otherIDs.
func countMissing(taskIDs, otherIDs []uint64) int {
	return len(slices.DeleteFunc(slices.Clone(taskIDs), func(id uint64) bool { return slices.Contains(otherIDs, id) }))
}

func (d *demonstration) waitUntilSettled(ctx context.Context) (info *api.ClusterInfo, err error) {
	err = wait.UntilNil(ctx, commandInterval, func() error {
		if info, err = d.client.GetCluster(ctx); err != nil {
			return err
		}
		if fleet := info.Fleet; fleet.StartingTasks+fleet.StoppingTasks+fleet.PendingTasks > 0 {
			return errors.New("tasks are still starting or stopping")
		}
		return nil
	})
	return info, err
}

func (d *demonstration) listAssignedTasks(ctx context.Context, service string) (taskIDs []uint64, err error) {
	tasks, err := d.client.ListTasks(ctx, service)
	for _, task := range tasks {
		if task.Assigned {
			taskIDs = append(taskIDs, task.Id)
		}
	}
	return taskIDs, err
}

// accusations is what the three honest managers hold against the faulty manager.
type accusations struct {
	// suspectingManagers holds the names of those that suspect it, and reason the reason of the last.
	suspectingManagers []string
	reason             string
	// evidence describes each verified proof against it that no earlier call has returned.
	evidence []string
}

func (d *demonstration) collectAccusations() accusations {
	var found accusations
	for index, honest := range d.Managers {
		if index == faultyIndex {
			continue
		}
		status := honest.GetStatus()
		for _, peer := range status.Peers {
			if peer.Index == faultyIndex && peer.Suspicion != "" {
				found.suspectingManagers, found.reason = append(found.suspectingManagers, bootstrap.GetLocalManagerName(index)), peer.Suspicion
			}
		}
		for _, encoded := range status.Evidence {
			if proven, err := d.Trust.VerifyEvidence(encoded); err == nil && proven.FaultySigner == faultyIndex && !d.shownEvidence[proven.Description] {
				d.shownEvidence[proven.Description] = true
				found.evidence = append(found.evidence, proven.Description)
			}
		}
	}
	return found
}
