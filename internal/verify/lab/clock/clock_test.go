package clock

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimerSleepsUntilTheDeadlineUnlessClosed(t *testing.T) {
	timer, err := NewTimer()
	require.NoError(t, err)
	for range 20 {
		deadline := Now().Add(300 * time.Microsecond)
		if err := timer.SleepUntil(deadline); err != nil || Now() < deadline {
			t.Fatalf("SleepUntil returned %v, %v before the deadline", err, deadline.Sub(Now()))
		}
	}
	time.AfterFunc(10*time.Millisecond, timer.Close)
	if err := timer.SleepUntil(Now().Add(time.Hour)); err == nil {
		t.Error("SleepUntil succeeded on a closed timer")
	}
}

func TestProbeBoundsTheOffsetAndLearnsTheRunStart(t *testing.T) {
	reference, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer reference.Close()
	const runStart = 123456789
	go ServeReference(reference, func() Time { return runStart })
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var sample Sample
	var learnedStart Time
	err = Probe(ctx, reference.LocalAddr().String(), func(measured Sample) { sample = measured; cancel() }, func(start Time) { learnedStart = start })
	if err != nil || max(sample.Offset, -sample.Offset) > sample.RoundTrip/2+1 || learnedStart != runStart-sample.Offset {
		t.Errorf("Probe = %v, with the sample %+v and the run start %d", err, sample, learnedStart)
	}
}

// BenchmarkLateness compares Timer with time.Sleep in an idle process.
func BenchmarkLateness(b *testing.B) {
	timer, err := NewTimer()
	require.NoError(b, err)
	defer timer.Close()
	for name, sleepUntil := range map[string]func(Time){
		"timerfd": func(deadline Time) { _ = timer.SleepUntil(deadline) },
		"sleep":   func(deadline Time) { time.Sleep(deadline.Sub(Now())) },
	} {
		b.Run(name, func(b *testing.B) {
			var lateness []Time
			for i := 0; b.Loop(); i++ {
				deadline := Now() + 2000 + Time(i*37%1000)
				sleepUntil(deadline)
				lateness = append(lateness, Now()-deadline)
			}
			slices.Sort(lateness)
			b.ReportMetric(float64(lateness[len(lateness)/2]), "p50-late-us")
			b.ReportMetric(float64(lateness[len(lateness)*99/100]), "p99-late-us")
		})
	}
}
