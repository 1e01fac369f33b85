package progress

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/frontend/jobs"
)

// Options are the flags of a command that waits for its tasks.
type Options struct {
	Detach, quiet   bool
	ProgressTimeout time.Duration
}

// AddFlags defines --detach, --quiet and --progress-timeout.
func AddFlags(command *cobra.Command) *Options {
	options := &Options{}
	flags := command.Flags()
	flags.BoolVarP(&options.Detach, "detach", "d", false, "exit once the command has applied, without waiting for its tasks")
	flags.BoolVarP(&options.quiet, "quiet", "q", false, "wait without a progress display")
	flags.DurationVar(&options.ProgressTimeout, "progress-timeout", DefaultProgressTimeout, "stop waiting after this time without progress")
	return options
}

// observation is the progress of one service or worker toward what a command asked for.
type observation struct {
	description string
	// completed out of total is drawn as a bar.
	completed, total uint32
	// remaining falls with progress.
	remaining uint64
	done      bool
	// stabilityPeriod is how long done must hold.
	stabilityPeriod time.Duration
	// isUnconfirmed says that no fresh read has shown yet that done held for stabilityPeriod.
	isUnconfirmed bool
	// hasCompletedTasks says that completed tasks count toward the goal, so a completion does not restart stabilityPeriod.
	hasCompletedTasks bool
	// cause is the cluster's explanation of what the goal waits for.
	cause string
	// warning is what success does not cover. It is printed when the goal is reached, also with --quiet.
	warning string
	// isBlocked says that waiting is unlikely to help.
	isBlocked bool
	// hasDeadline says that the cluster itself ends the wait if progress stops.
	hasDeadline bool
	// showsEveryExit says that a later observation shows any exit that matters, so those of other tasks restart no stability period.
	showsEveryExit bool
	// isJobActive says that a task of a job runs or is about to restart, or that a move copies data, which counts as progress.
	isJobActive bool
	// retryError, if set, ends the wait once its duration has reached the progress timeout.
	retryError *jobs.RetryError
}

func (o observation) String() string {
	if o.cause == "" {
		return o.description
	}
	return o.description + ": " + o.cause
}

// Observer returns the progress of one goal, after a short wait for a change. An error ends the wait.
type Observer func(ctx context.Context) (observation, error)

// ObserverConstructor returns the Observer of the service or worker name.
type ObserverConstructor func(conn *app.Connection, name string) Observer

// ObserveEach returns an Observer for each of names.
func ObserveEach(conn *app.Connection, names []string, observe ObserverConstructor) []Observer {
	return lists.Map(names, func(name string) Observer { return observe(conn, name) })
}

// tracker decides from a goal's observations when the wait for it ends.
type tracker struct {
	leastRemaining                  uint64
	progressAt, blockedAt, steadyAt time.Time
}

// update returns whether the goal is reached, or why it is abandoned.
func (t *tracker) update(now time.Time, current observation, progressTimeout time.Duration) (bool, error) {
	// Only a new minimum is progress, or a crash loop would keep the wait alive.
	if t.progressAt.IsZero() || current.remaining < t.leastRemaining {
		t.leastRemaining, t.progressAt, t.blockedAt, t.steadyAt = current.remaining, now, now, now
	}
	if current.isJobActive {
		t.progressAt = now
	}
	if current.done {
		if current.isUnconfirmed && now.Sub(t.steadyAt)-current.stabilityPeriod >= max(blockedTimeout, progressTimeout) {
			return false, fmt.Errorf("%s (the managers have not confirmed that the tasks stayed up for %v)", current, current.stabilityPeriod)
		}
		return !current.isUnconfirmed && now.Sub(t.steadyAt) >= current.stabilityPeriod, nil
	}
	if current.retryError != nil && current.retryError.Duration >= progressTimeout {
		return false, current.retryError
	}
	t.steadyAt = now
	if !current.isBlocked {
		t.blockedAt = now
	} else if now.Sub(t.blockedAt) >= min(blockedTimeout, progressTimeout) {
		return false, errors.New(current.String())
	}
	if !current.hasDeadline && now.Sub(t.progressAt) >= progressTimeout {
		return false, fmt.Errorf("%s (no progress in %v)", current, progressTimeout)
	}
	return false, nil
}

// WaitForGoals waits, unless --detach is set, until each observer reports that the applied command has taken effect.
func WaitForGoals(ctx context.Context, conn *app.Connection, options *Options, outcome client.Outcome, observers ...Observer) error {
	if options.Detach {
		return nil
	}
	display := newProgressDisplay(conn.Stderr)
	if options.quiet || conn.UseJSON {
		display = newProgressDisplay(io.Discard)
	}
	observers, stopExplaining := explainPause(ctx, conn, observers)
	defer stopExplaining()
	err := followGoals(ctx, observers, display, options.ProgressTimeout)
	for _, warning := range display.warnings {
		output.PrintLine(conn.Stderr, "Warning: %s", warning)
	}
	if err == nil {
		return nil
	}
	if ctx.Err() != nil {
		err = fmt.Errorf("the wait was interrupted: %w", context.Cause(ctx))
	}
	return &app.CommandError{Outcome: outcome, Err: &app.ExitError{Code: app.ExitNotConverged, Err: fmt.Errorf("the command applied, but %w", err)}}
}

// goal is an observer with the result of its newest poll.
type goal struct {
	observe Observer
	// ctx ends when the goal is reached, and with it the observer's watch.
	ctx    context.Context
	cancel context.CancelFunc
	tracker
	current   observation
	isReached bool
	err       error
}

func (g *goal) poll(progressTimeout time.Duration) {
	var current observation
	if current, g.err = g.observe(g.ctx); g.err == nil {
		g.current = current
		g.isReached, g.err = g.update(time.Now(), current, progressTimeout)
	}
	if g.isReached {
		g.cancel()
	}
}

// followGoals displays the goals one after another, and ends at the first that fails. It polls later goals in advance,
// so that their round trips and stability periods overlap.
func followGoals(ctx context.Context, observers []Observer, display *progressDisplay, progressTimeout time.Duration) error {
	defer display.finish()
	ctx, cancel := context.WithCancel(context.WithValue(ctx, sharedReadsKey{}, newSharedReads()))
	defer cancel()
	goals := lists.Map(observers, func(observe Observer) *goal {
		added := &goal{observe: observe}
		added.ctx, added.cancel = context.WithCancel(ctx)
		return added
	})
	for len(goals) > 0 {
		startedAt := time.Now()
		window := goals[:min(len(goals), maxPolledGoals)]
		var polls sync.WaitGroup
		for index, polled := range window {
			if index > 0 && !polled.progressAt.IsZero() {
				// A later goal may wait for an earlier one, as drains do for the disruption budget.
				polled.progressAt, polled.blockedAt = time.Now(), time.Now()
			}
			if !polled.isReached {
				polls.Go(func() { polled.poll(progressTimeout) })
			}
		}
		polls.Wait()
		for _, first := range window {
			if display.update(first.current); first.err != nil {
				return first.err
			}
			if !first.isReached {
				if wait.Sleep(ctx, minObservationInterval-time.Since(startedAt)) != nil {
					return ctx.Err()
				}
				break
			}
			display.finish()
			if first.current.warning != "" {
				display.warnings = append(display.warnings, first.current.warning)
			}
			goals = goals[1:]
		}
	}
	return nil
}

// WaitAndPrint waits for the goals of an applied command, and prints the names that it concerns.
func WaitAndPrint(
	ctx context.Context, conn *app.Connection, wait *Options, outcome client.Outcome, names []string, observe ObserverConstructor,
) error {
	if err := WaitForGoals(ctx, conn, wait, outcome, ObserveEach(conn, names, observe)...); err != nil {
		return err
	}
	return conn.PrintOutcome(outcome, names...)
}
