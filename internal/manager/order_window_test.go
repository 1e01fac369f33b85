package manager

import (
	"context"
	"testing"

	"github.com/quorate/quorate/internal/wait"
)

func TestOrderWindowBoundsUnacknowledgedStreams(t *testing.T) {
	const workerCount = 2 * minOrderWindow * orderWindowDivisor
	m := &Manager{orderWindow: orderWindow{released: wait.NewSignal()}}
	endedContext, cancel := context.WithCancel(t.Context())
	cancel()
	expectCapacity := func(expected int) {
		t.Helper()
		if capacity := m.orderWindow.waitForCapacity(endedContext, workerCount); capacity != expected {
			t.Fatalf("the capacity is %d, expected %d", capacity, expected)
		}
	}
	streams := make([]workerStream, 2*minOrderWindow)
	for index := range streams {
		streams[index].sentChangeCounter = 2
		m.orderWindow.update(&streams[index])
	}
	expectCapacity(0)
	m.acknowledgeOrder(&streams[0], 1)
	expectCapacity(0)
	m.acknowledgeOrder(&streams[0], 2)
	m.orderWindow.remove(&streams[0])
	expectCapacity(1)
	// A push may race with the end of its stream.
	m.orderWindow.remove(&streams[1])
	m.orderWindow.update(&streams[1])
	expectCapacity(2)
}

func TestWorkersThatNeverAcknowledgeDoNotStopPushes(t *testing.T) {
	window := &orderWindow{released: wait.NewSignal()}
	window.streamCount.Store(minOrderWindow)
	if count := window.waitForBatch(t.Context(), minOrderWindow); count != stalledWindowBatch {
		t.Errorf("a full window admitted %d workers, expected %d", count, stalledWindowBatch)
	}
}
