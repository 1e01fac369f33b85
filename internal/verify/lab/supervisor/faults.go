package supervisor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// injector starts and ends the faults of the trace.
type injector struct {
	*supervisor
	ctx    context.Context
	cancel context.CancelFunc
	// events holds the faults. A fault's ID is its index.
	events []trace.Event
	// unfinished counts the goroutines that will still start or end a fault.
	unfinished sync.WaitGroup
}

func newInjector(ctx context.Context, s *supervisor) *injector {
	i := &injector{supervisor: s, events: s.workload.ListFaults()}
	i.ctx, i.cancel = context.WithCancel(ctx)
	return i
}

func (i *injector) close() {
	i.cancel()
	i.unfinished.Wait()
}

func (i *injector) runInBackground(job func() error) {
	i.unfinished.Go(func() {
		if err := job(); err != nil && i.ctx.Err() == nil {
			i.abort(err)
		}
	})
}

// startPhase copies the data that the phase's rollbacks need, and schedules its faults.
func (i *injector) startPhase(phase string) error {
	err := i.update(func() (err error) {
		for _, host := range i.members {
			isRolledBack := slices.ContainsFunc(i.events, func(event trace.Event) bool {
				return event.Phase == phase && event.Action == trace.ActionRollback && event.Target.MaySelectManager(host.index)
			})
			if isRolledBack {
				err = errors.Join(err, host.copyData())
			}
		}
		return err
	})
	start := clock.Now()
	if err == nil && phase == trace.PhaseRun {
		start, err = i.setRunStart()
	}
	i.runInBackground(func() error {
		for id, event := range i.events {
			if event.Phase != phase {
				continue
			}
			if phase == trace.PhaseRun {
				if err := wait.Sleep(i.ctx, start.Add(event.At()).Sub(clock.Now())); err != nil {
					return err
				}
			}
			if err := i.startFault(history.Fault{ID: id, Fault: event.Fault}); err != nil {
				return fmt.Errorf("injecting %s of %s: %w", event.Action, event.Target, err)
			}
		}
		return nil
	})
	return err
}

func (i *injector) startFault(fault history.Fault) (err error) {
	if fault.Target, err = i.resolveTarget(fault.Target); err != nil {
		return err
	}
	start := clock.Now()
	i.Logger.Info("fault starts", "action", fault.Action, "target", fault.Target, "behavior", fault.Behavior)
	i.history.Append(history.Record{Time: start, Fault: &fault})
	damagesData := fault.Action == trace.ActionWipe || fault.Action == trace.ActionRollback
	err = i.update(func() error {
		i.conditions.Faults = append(i.conditions.Faults, fault)
		if damagesData {
			return i.members[fault.Target.ListManagers(&i.plan.Fleet)[0]].damageData(fault.Action)
		}
		return nil
	})
	switch {
	case fault.Action == trace.ActionReplace:
		i.runInBackground(func() error {
			err := i.replaceManager(i.ctx, fault.Target.ListManagers(&i.plan.Fleet)[0], func() {
				// The faults of the retired manager do not pass to its successor.
				i.endFaults(func(other history.Fault) bool {
					return other.ID == fault.ID || other.Target == fault.Target && other.Action != trace.ActionReplace
				})
			})
			if err != nil && i.ctx.Err() == nil {
				i.recordFailure(fmt.Errorf("replacing %s: %w", fault.Target, err))
			}
			return nil
		})
	case fault.DurationMs > 0 || damagesData || fault.Action == trace.ActionCrashTasks:
		i.runInBackground(func() error {
			if err := wait.Sleep(i.ctx, start.Add(fault.Duration()).Sub(clock.Now())); err != nil {
				return err
			}
			return i.update(func() error {
				i.endFaults(func(other history.Fault) bool { return other.ID == fault.ID })
				return nil
			})
		})
	}
	return err
}

// endFaults ends the selected faults. It is called inside an update.
func (i *injector) endFaults(isSelected func(history.Fault) bool) {
	for _, fault := range slices.Clone(i.conditions.Faults) {
		if isSelected(fault) {
			i.Logger.Info("fault ends", "action", fault.Action, "target", fault.Target)
			i.conditions.RemoveFault(fault.ID)
			i.history.Append(history.Record{Fault: &history.Fault{ID: fault.ID, IsEnd: true}})
		}
	}
}

// finish waits for the faults that have a duration, and ends those that would prevent convergence.
// One manager keeps its faults, because the cluster must converge without it.
func (i *injector) finish() error {
	i.unfinished.Wait()
	if len(i.events) > 0 {
		if err := wait.Sleep(i.ctx, faultTail); err != nil {
			return err
		}
	}
	err := i.update(func() error {
		var kept trace.Target
		for _, fault := range i.conditions.Faults {
			if fault.Target.IsSingleManager() && (kept == "" || fault.Action == trace.ActionByzantine) {
				kept = fault.Target
			}
		}
		i.endFaults(func(fault history.Fault) bool { return fault.Target != kept })
		return nil
	})
	if err == nil {
		err = i.waitForManagers(i.ctx)
	}
	return errors.Join(err, i.announceEndOfFaults(i.ctx))
}
