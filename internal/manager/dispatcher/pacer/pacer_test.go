package pacer

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const (
	workerCount     = 20_000
	assignmentBytes = 1000
)

// simulatedLink is a queue without a limit, in front of a link of a fixed rate.
type simulatedLink struct {
	bytesPerSecond int
	roundTrip      time.Duration
	// isUnresponsive selects the workers that echo no probe.
	isUnresponsive func(worker uint32) bool
	idleAt         time.Time
}

// sendAssignments keeps the pacer busy for duration. It returns the rate of sending, and the longest wait in the link's
// queue.
func (l *simulatedLink) sendAssignments(pacer *Pacer, duration time.Duration) (bytesPerSecond float64, maxDelay time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	assignmentCount, random := 0, rand.New(rand.NewPCG(1, 2))
	for ctx.Err() == nil {
		pacer.Admit(ctx, KindPush, func() {
			for ; pacer.GetFreeBytes(KindPush) > 0; assignmentCount++ {
				delay := max(0, time.Until(l.idleAt)) + assignmentBytes*time.Second/time.Duration(l.bytesPerSecond)
				l.idleAt, maxDelay = time.Now().Add(delay), max(maxDelay, delay)
				worker := random.Uint32N(workerCount)
				if id := pacer.RecordSend(KindPush, worker, assignmentBytes); id != 0 && (l.isUnresponsive == nil || !l.isUnresponsive(worker)) {
					time.AfterFunc(delay+l.roundTrip, func() { pacer.RecordReply(id) })
				}
			}
		})
	}
	return float64(assignmentCount*assignmentBytes) / duration.Seconds(), maxDelay
}

func newPacer() *Pacer { return New(func() int { return workerCount }) }

func TestWindowFillsTheLinkAndKeepsItsQueueShort(t *testing.T) {
	for name, link := range map[string]*simulatedLink{
		"slow link":     {bytesPerSecond: 2 << 20, roundTrip: 40 * time.Millisecond},
		"fast link":     {bytesPerSecond: 100 << 20, roundTrip: 40 * time.Millisecond},
		"distant fleet": {bytesPerSecond: 10 << 20, roundTrip: 200 * time.Millisecond},
		"lost region":   {bytesPerSecond: 10 << 20, roundTrip: 40 * time.Millisecond, isUnresponsive: func(worker uint32) bool { return worker < workerCount/4 }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pacer := newPacer()
				_, firstDelay := link.sendAssignments(pacer, 8*time.Second)
				rate, delay := link.sendAssignments(pacer, 5*time.Second)
				if utilization := rate / float64(link.bytesPerSecond); utilization < 0.9 || firstDelay > 3*time.Second || delay > 400*time.Millisecond {
					t.Errorf("%.0f%% of the link is used, with a queue of %v at first and %v later", 100*utilization, firstDelay, delay)
				}
			})
		})
	}
}

func TestWindowFollowsAChangeOfTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, link := newPacer(), &simulatedLink{roundTrip: 40 * time.Millisecond}
		for _, link.bytesPerSecond = range []int{20 << 20, 1 << 20, 20 << 20} {
			link.sendAssignments(pacer, 10*time.Second)
			if rate, delay := link.sendAssignments(pacer, 2*time.Second); rate < 0.9*float64(link.bytesPerSecond) || delay > 400*time.Millisecond {
				t.Errorf("a link of %d bytes/s carries %.0f, with a queue of %v", link.bytesPerSecond, rate, delay)
			}
		}
	})
}

func TestUnresponsiveFleetGetsTheMinimumRate(t *testing.T) {
	const expectedRate = workerCount * minBytesPerWorker
	synctest.Test(t, func(t *testing.T) {
		pacer, link := newPacer(), &simulatedLink{bytesPerSecond: 1 << 30, isUnresponsive: func(uint32) bool { return true }}
		link.sendAssignments(pacer, 10*time.Second)
		if rate, _ := link.sendAssignments(pacer, 10*time.Second); rate < 0.8*expectedRate || rate > 1.2*expectedRate {
			t.Errorf("the rate is %.0f bytes/s, expected about %d", rate, expectedRate)
		}
	})
}

func TestOneWorkerNeitherClosesNorShrinksNorOpensTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newPacer()
		for range 100 {
			startedAt := time.Now()
			pacer.Admit(t.Context(), KindPush, func() { pacer.RecordSend(KindPush, 1, 16<<20) })
			if time.Since(startedAt) != 0 || pacer.GetWindowBytes() != maxInitialWindowBytes {
				t.Fatalf("an assignment update waited for %v, and the window has %d bytes", time.Since(startedAt), pacer.GetWindowBytes())
			}
			pacer.RecordReply(2)
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestOneWorkerCannotCloseTheSmallestWindow(t *testing.T) {
	pacer := newPacer()
	pacer.windowBytes = minWindowBytes
	for range 3 {
		if pacer.RecordSend(KindPush, 7, 1<<20); pacer.GetFreeBytes(KindPush) == 0 {
			t.Fatal("the window is full")
		}
	}
}

func TestWaitingSendersAreAdmittedInOrderOfArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := New(func() int { return 0 })
		for worker := uint32(0); pacer.GetFreeBytes(KindPush) > 0; worker++ {
			pacer.RecordSend(KindPush, worker, minChargeLimitBytes)
		}
		cancelled, cancel := context.WithCancel(t.Context())
		var admitted []int
		var group sync.WaitGroup
		for index, ctx := range []context.Context{cancelled, t.Context(), cancelled, t.Context(), t.Context()} {
			group.Go(func() { pacer.Admit(ctx, KindPush, func() { admitted = append(admitted, index) }) })
			synctest.Wait()
		}
		cancel()
		group.Wait()
		if !slices.Equal(admitted, []int{1, 3, 4}) {
			t.Errorf("senders %v were admitted, expected 1, 3 and 4", admitted)
		}
	})
}

func TestUnechoedResponsesLeaveHalfOfTheWindowToPushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(func() int { return 100 })
		for worker := range uint32(3) {
			go p.Admit(t.Context(), KindResponse, func() { p.RecordSend(KindResponse, worker, 1<<20) })
		}
		synctest.Wait()
		startedAt := time.Now()
		p.Admit(t.Context(), KindPush, func() {})
		if delay := time.Since(startedAt); delay > 0 || p.GetFreeBytes(KindResponse) > 0 {
			t.Errorf("the push has waited %v, and responses have %d free bytes, expected neither", delay, p.GetFreeBytes(KindResponse))
		}
	})
}
