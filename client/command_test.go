package client

import (
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/link"
)

func waitFor(t *testing.T, pending *Pending, timeout time.Duration) Outcome {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return pending.Wait(ctx)
}

// submitSequence submits count commands, interval apart, and checks that they apply in order.
func submitSequence(t *testing.T, f *fakeCluster, c *Client, count int, interval time.Duration) {
	t.Helper()
	var names []string
	var submitted []*Pending
	for index := range count {
		names = append(names, strconv.Itoa(index))
		submitted = append(submitted, c.Submit(newScale(names[index])))
		time.Sleep(interval)
	}
	for _, pending := range submitted {
		expectStatus(t, waitFor(t, pending, time.Minute), StatusApplied)
	}
	if applied := f.listApplied(); !slices.Equal(applied, names) {
		t.Errorf("commands applied in the order %v", applied)
	}
}

func TestCommandOutcomesCarryReceipts(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		c, startedAt := f.dial(), time.Now()
		applied, rejected := c.ScaleService(t.Context(), "web", 1), c.RemoveService(t.Context(), "absent")
		expectStatus(t, applied, StatusApplied)
		expectStatus(t, rejected, StatusRejected)
		if code := GetResultCode(rejected.Err); code != api.ResultCode_RESULT_CODE_NOT_FOUND {
			t.Errorf("the rejection has code %s", code)
		}
		for _, outcome := range []Outcome{applied, rejected} {
			if result, err := c.Trust().Current().VerifyReceipt(outcome.Receipt); err != nil || !result.EqualVT(outcome.Result) {
				t.Errorf("the receipt proves %v with error %v, expected %v", result, err, outcome.Result)
			}
		}
		if elapsed := time.Since(startedAt); elapsed != 0 {
			t.Errorf("the commands waited %s for a timer", elapsed)
		}
		f.update(func() {
			if second := f.executed[1]; second.Sequence != 2 || second.AcknowledgedSequence != 1 {
				t.Errorf("the second command has sequence %d and acknowledges %d", second.Sequence, second.AcknowledgedSequence)
			}
		})
	})
}

func TestInvalidCommandsAreRefusedAndConsumeNoSequenceNumber(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial()
		expectStatus(t, c.Execute(t.Context()), StatusRefused)
		if err := c.ScaleService(t.Context(), strings.Repeat("x", api.MaxCommandBytes), 1).Err; !errors.Is(err, ErrTooLarge) || !errors.Is(err, ErrRefused) {
			t.Errorf("an oversized command gives %v", err)
		}
		if err := c.DeployService(t.Context(), &api.ServiceSpec{Labels: make([]*api.Label, api.MaxMessageFields)}).Err; !errors.Is(err, ErrTooLarge) {
			t.Errorf("a command with too many fields gives %v", err)
		}
		submitSequence(t, f, c, 1, 0)
	})
}

func TestCommandWithoutQuorumIsRefusedWithReasonsAndNeverSent(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.stopManagers(0)
		f.setFilter(func(_ *api.ClientRequest, response *api.ClientResponse) bool {
			response.Readiness = &api.Readiness{Reason: "rejoining\x1b[0m"}
			return true
		}, 1)
		c, startedAt := f.dial(), time.Now()
		withdrawn := waitFor(t, c.Submit(newScale("withdrawn")), time.Second)
		timedOut := c.ScaleService(t.Context(), "timed out", 1)
		for _, outcome := range []Outcome{withdrawn, timedOut} {
			expectStatus(t, outcome, StatusRefused)
			for _, expected := range []string{"2 of 4", `"m0" at m0:1: connection refused`, `"m1" at m1:1`, `rejoining\x1b[0m`} {
				if !strings.Contains(outcome.Err.Error(), expected) {
					t.Errorf("the error %q lacks %q", outcome.Err, expected)
				}
			}
		}
		if elapsed := time.Since(startedAt) - time.Second; elapsed < DefaultReadyTimeout || elapsed > DefaultReadyTimeout+time.Second {
			t.Errorf("the refusal took %s", elapsed)
		}
		f.startManagers(0)
		time.Sleep(time.Minute)
		if count := f.countRequests(hasCommands); count != 0 {
			t.Errorf("%d messages held refused commands", count)
		}
		submitSequence(t, f, c, 1, 0)
	})
}

func TestRestartAndReconfigurationRefuseNothing(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial()
		go func() {
			time.Sleep(505 * time.Millisecond)
			f.stopManagers(0, 1, 2, 3)
			// The backlog exceeds the credits.
			time.Sleep(3 * time.Second)
			f.replaceManager(0)
		}()
		submitSequence(t, f, c, 500, 10*time.Millisecond)
	})
}

// CLIENT-103: each stop is shorter than the ready timeout, and follows before the backlog of the previous one has expired.
func TestRecurringStopsDoNotLetACommandWaitWithoutABound(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.update(func() { f.held = true })
		c := f.dial()
		var last *Pending
		for range 2 * fakeCredits {
			last = c.Submit(newScale("backlog"))
		}
		startedAt := time.Now()
		for range 8 {
			time.Sleep(2 * time.Second)
			f.stopManagers(0, 1, 2, 3)
			time.Sleep(time.Second)
			f.startManagers(0, 1, 2, 3)
		}
		outcome := last.Wait(t.Context())
		if wait := outcome.ResolvedAt.Sub(startedAt); !errors.Is(outcome.Err, ErrOverloaded) || wait < DefaultReadyTimeout || wait > 2*DefaultReadyTimeout+time.Second {
			t.Errorf("a command beyond the credits gives %v after %s", outcome.Err, wait)
		}
	})
}

func TestSessionRotationKeepsSendOrder(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(WithSessionLifetime(4 * time.Second))
		// Blocks are rare, so that commands are in flight whenever a session grows old.
		f.update(func() { f.held = true })
		go func() {
			for range 25 {
				time.Sleep(707 * time.Millisecond)
				f.update(func() { f.held = false })
				f.update(func() { f.held = true })
			}
		}()
		submitSequence(t, f, c, 300, 50*time.Millisecond)
		time.Sleep(time.Minute)
		f.update(func() {
			if len(f.sequences) < 4 {
				t.Errorf("the client used %d sessions", len(f.sequences))
			}
		})
	})
}

func TestSessionIsAbandonedOnlyAfterClusterTimePassesItsExpiry(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(WithSessionLifetime(4 * time.Second))
		f.update(func() { f.held, f.frozenTimeMs = true, time.Now().UnixMilli() })
		first := c.Submit(newScale("first"))
		expectStatus(t, waitFor(t, first, time.Minute), StatusUnknown)
		// The first command can still apply, and a new session would overtake it.
		expectStatus(t, c.ScaleService(t.Context(), "second", 1), StatusRefused)

		f.update(func() { f.frozenTimeMs, f.held = 0, false })
		if outcome := waitFor(t, first, time.Minute); !errors.Is(outcome.Err, errSessionExpired) || !errors.Is(outcome.Err, ErrUnknown) {
			t.Errorf("the first command ended with %v", outcome.Err)
		}
		submitSequence(t, f, c, 1, 0)
	})
}

func TestOneFaultyManagerMovesNeitherClockNorCredits(t *testing.T) {
	behaviors := []*api.Readiness{
		{Ready: true, ClockMs: math.MaxInt64, Credits: math.MaxUint32},
		{Ready: true, ClockMs: math.MinInt64},
		{Ready: true, ClockMs: 1, Credits: 1},
		{Ready: true, ClockMs: 1 << 50, Credits: fakeCredits + 1},
	}
	for _, behavior := range behaviors {
		for _, stopped := range [][]int{nil, {3}} {
			runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
				f.stopManagers(stopped...)
				f.setFilter(func(_ *api.ClientRequest, response *api.ClientResponse) bool {
					response.Readiness = behavior
					return true
				}, 0)
				f.update(func() { f.held = true })
				c := f.dial()
				time.Sleep(1100 * time.Millisecond)
				if now, err := c.GetTime(t.Context()); err != nil || !now.Equal(time.Now()) {
					t.Errorf("the time is %v with error %v, expected %v", now, err, time.Now())
				}
				var submitted []*Pending
				for range fakeCredits {
					submitted = append(submitted, c.Submit(newScale("within")))
				}
				startedAt := time.Now()
				if err := c.ScaleService(t.Context(), "beyond", 1).Err; !errors.Is(err, ErrOverloaded) || time.Since(startedAt) != 0 {
					t.Errorf("a command beyond the credits gives %v after %s", err, time.Since(startedAt))
				}
				f.update(func() { f.held = false })
				for _, pending := range submitted {
					expectStatus(t, pending.Wait(t.Context()), StatusApplied)
				}
			})
		}
	}
}

func TestWaitForCreditsQueuesInsteadOfRefusing(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.update(func() { f.held = true })
		time.AfterFunc(3*DefaultReadyTimeout, func() {
			f.update(func() {
				if f.held = false; len(f.pool) != fakeCredits {
					t.Errorf("%d commands were sent, expected %d", len(f.pool), fakeCredits)
				}
			})
		})
		submitSequence(t, f, f.dial(WithWaitForCredits()), 3*fakeCredits, 0)
	})
}

func TestUnknownOutcomeResolvesByResending(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.setFilter(dropAllButReadiness, 0, 1, 2, 3)
		c := f.dial()
		pending := c.Submit(newScale("web"))
		unknown := waitFor(t, pending, 10*time.Second)
		expectStatus(t, unknown, StatusUnknown)
		f.setFilter(nil, 2)
		applied := waitFor(t, pending, maxResendDelay+time.Second)
		expectStatus(t, applied, StatusApplied)
		if applied.CommandID != unknown.CommandID || len(f.listApplied()) != 1 {
			t.Errorf("command %s became %s, and applied %d times", unknown.CommandID, applied.CommandID, len(f.listApplied()))
		}
	})
}

func TestReconnectionResendsAtOnce(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.setFilter(dropAllButReadiness, 0, 1, 2, 3)
		pending := f.dial().Submit(newScale("web"))
		synctest.Wait()
		f.setFilter(nil, 2)
		f.startManagers(2)
		expectStatus(t, waitFor(t, pending, minResendDelay/2), StatusApplied)
	})
}

func TestCloseEndsEveryCommand(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.update(func() { f.held = true })
		c := f.dial()
		sent := c.Submit(newScale("sent"))
		synctest.Wait()
		f.stopManagers(0, 1)
		synctest.Wait()
		queued := c.Submit(newScale("queued"))
		c.Close()
		expectStatus(t, sent.Wait(t.Context()), StatusUnknown)
		expectStatus(t, queued.Wait(t.Context()), StatusRefused)
		expectStatus(t, c.ScaleService(t.Context(), "late", 1), StatusRefused)
		if _, err := c.GetCluster(t.Context()); !errors.Is(err, ErrClosed) {
			t.Errorf("a read after Close gives %v", err)
		}
	})
}

func TestKeyLimitIsNamedInUnknownAndRefusedOutcomes(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		const reason = link.KeyLimitPrefix + "the limit of 40 MiB"
		c := f.dial()
		pending, _ := holdCommand(t, f, c)
		f.setFilter(func(_ *api.ClientRequest, response *api.ClientResponse) bool {
			isReadiness := response.Readiness != nil
			response.Readiness = &api.Readiness{Reason: reason}
			return isReadiness
		}, 0, 1, 2, 3)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		unknown, refused := pending.Wait(ctx), c.Execute(t.Context(), newScale("b"))
		expectStatus(t, unknown, StatusUnknown)
		expectStatus(t, refused, StatusRefused)
		if !strings.Contains(unknown.Err.Error(), reason) || refused.Err.Error() != "refused: overloaded: "+reason {
			t.Fatalf("the errors are %q and %q, expected both to name %q", unknown.Err, refused.Err, reason)
		}
	})
}
