package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/async/wait"
)

// waitOptions are the flags of a command that waits for its tasks.
type waitOptions struct {
	detach, quiet   bool
	progressTimeout time.Duration
}

func addWaitFlags(command *cobra.Command) *waitOptions {
	options := &waitOptions{}
	flags := command.Flags()
	flags.BoolVarP(&options.detach, "detach", "d", false, "exit once the command has applied, without waiting for its tasks")
	flags.BoolVarP(&options.quiet, "quiet", "q", false, "wait without a progress display")
	flags.DurationVar(&options.progressTimeout, "progress-timeout", defaultProgressTimeout, "stop waiting after this time without progress")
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
	// cause is the cluster's explanation of what the goal waits for.
	cause string
	// warning is what success does not cover. It is printed when the goal is reached, also with --quiet.
	warning string
	// isBlocked says that waiting is unlikely to help.
	isBlocked bool
	// hasDeadline says that the cluster itself ends the wait if progress stops.
	hasDeadline bool
}

func (o observation) String() string {
	if o.cause == "" {
		return o.description
	}
	return o.description + ": " + o.cause
}

// observer returns the progress of one goal, after a short wait for a change. An error ends the wait.
type observer func(ctx context.Context) (observation, error)

// watchQuery returns a function that gives the results of query since the session's last command, one for each call.
// It repeats the last one after maxObservationInterval. The watch lasts as long as the context of the first call.
func (s *session) watchQuery(query *api.Query) func(context.Context) (*api.QueryResult, error) {
	var updates <-chan client.Update
	var latest client.Update
	return func(ctx context.Context) (*api.QueryResult, error) {
		var repeat <-chan time.Time
		if updates != nil {
			repeat = time.After(maxObservationInterval)
		} else {
			updates = s.client.Watch(ctx, query, s.getWatchHeight())
		}
		select {
		case latest = <-updates:
		case <-repeat:
		}
		return latest.Result, cmp.Or(latest.Err, ctx.Err())
	}
}

// getWatchHeight returns the height of a command that has just applied. Later it returns 0, because the managers soon
// discard that state.
func (s *session) getWatchHeight() uint64 {
	if s.applied == nil || time.Since(s.applied.ResolvedAt) > maxObservationInterval {
		return 0
	}
	return s.applied.Result.GetHeight()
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
	if current.done {
		return now.Sub(t.steadyAt) >= current.stabilityPeriod, nil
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

// waitForGoals waits, unless --detach is set, until each observer reports that the applied command has taken effect.
func (s *session) waitForGoals(ctx context.Context, options *waitOptions, outcome client.Outcome, observers ...observer) error {
	if options.detach {
		return nil
	}
	display := newProgressDisplay(s.stderr)
	if options.quiet || s.useJSON {
		display = newProgressDisplay(io.Discard)
	}
	err := followGoals(ctx, observers, display, options.progressTimeout)
	for _, warning := range display.warnings {
		printLine(s.stderr, "Warning: %s", warning)
	}
	if err == nil {
		return nil
	}
	if ctx.Err() != nil {
		err = fmt.Errorf("the wait was interrupted: %w", context.Cause(ctx))
	}
	return &commandError{outcome, &exitError{exitNotConverged, fmt.Errorf("the command applied, but %w", err)}}
}

// goal is an observer with the result of its newest poll.
type goal struct {
	observe observer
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
func followGoals(ctx context.Context, observers []observer, display *progressDisplay, progressTimeout time.Duration) error {
	defer display.finish()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	goals := mapItems(observers, func(observe observer) *goal {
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

const progressBarColumns = 20

// progressDisplay redraws one line on a terminal, and elsewhere prints a line when it changes.
type progressDisplay struct {
	writer io.Writer
	// columns is 0 unless writer is a terminal.
	columns         int
	newest, printed string
	printedAt       time.Time
	// warnings holds those of the goals that were reached.
	warnings []string
}

func newProgressDisplay(writer io.Writer) *progressDisplay {
	display := &progressDisplay{writer: writer}
	if file, isFile := writer.(*os.File); isFile {
		display.columns, _, _ = term.GetSize(int(file.Fd()))
	}
	return display
}

func (d *progressDisplay) update(current observation) {
	d.newest = sanitize(current.String())
	if d.columns > 0 && current.total > 0 {
		filled := int(uint64(min(current.completed, current.total)) * progressBarColumns / uint64(current.total))
		d.newest = fmt.Sprintf("[%-*s] %s", progressBarColumns, strings.Repeat("=", filled), d.newest)
	}
	if d.columns > 0 || time.Since(d.printedAt) >= progressLineInterval {
		d.flush()
	}
}

func (d *progressDisplay) flush() {
	if d.newest == d.printed {
		return
	}
	d.printed, d.printedAt = d.newest, time.Now()
	if d.columns > 0 {
		fmt.Fprintf(d.writer, "\r\x1b[K%.*s", d.columns-1, d.newest)
	} else {
		fmt.Fprintln(d.writer, d.newest)
	}
}

func (d *progressDisplay) finish() {
	d.flush()
	if d.columns > 0 && d.printed != "" {
		fmt.Fprintln(d.writer)
	}
	d.newest, d.printed, d.printedAt = "", "", time.Time{}
}
