package pacer

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	minSpareWindowBytes = 32 << 10
	maxSpareWindowBytes = 16 << 20
	// spareWindowFactor is the step by which the window grows or shrinks.
	spareWindowFactor = 1.5
	// maxSpareQueueDelay is the time above the shortest round trip from which the link counts as queued.
	maxSpareQueueDelay = 20 * time.Millisecond
	// A step follows at least minRound and minStepProbeCount probes, so that it has one of the nearest workers.
	minStepProbeCount = 16
)

// SpareWindow bounds the bytes in flight by the capacity that the link has left. It grows while it is full and the link's
// queue is empty, and shrinks as soon as a queue persists. One prompt echo shows an empty queue, so slow or faulty workers do
// not pass for congestion. The zero value is ready, and is safe for concurrent use.
type SpareWindow struct {
	mutex sync.Mutex
	// probes holds the outstanding probes, oldest first, and at most one for each worker.
	probes                       []probe
	inFlightBytes, unprobedBytes int
	// windowBytes is 0 before the first step.
	windowBytes int
	// minRoundTrip is valid unless respondedAt is zero.
	minRoundTrip time.Duration
	respondedAt  time.Time

	// These describe the time since steppedAt.
	steppedAt             time.Time
	probeCount            int
	wasFull, wasQueueFree bool
}

func (w *SpareWindow) getWindowBytes() int { return max(w.windowBytes, minSpareWindowBytes) }

// HasRoom reports whether a message of any size may be sent.
func (w *SpareWindow) HasRoom(now time.Time) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.dropLostProbes(now)
	return w.inFlightBytes < w.getWindowBytes()
}

// RecordSend charges a message of byteCount bytes to the window. It returns the probe that the message must carry, or 0.
func (w *SpareWindow) RecordSend(worker uint32, byteCount int, now time.Time) uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.dropLostProbes(now)
	w.unprobedBytes = min(w.unprobedBytes+byteCount, w.getWindowBytes())
	if w.unprobedBytes < w.getWindowBytes()/minStepProbeCount || slices.ContainsFunc(w.probes, func(sent probe) bool { return sent.worker == worker }) {
		return 0
	}
	id := rand.Uint64() | 1
	w.probes = append(w.probes, probe{id: id, worker: worker, byteCount: w.unprobedBytes, sentAt: now})
	w.inFlightBytes, w.unprobedBytes = w.inFlightBytes+w.unprobedBytes, 0
	w.wasFull = w.wasFull || w.inFlightBytes >= w.getWindowBytes()
	return id
}

// RecordReply releases the bytes of probe id. It ignores an id that is unknown or has timed out.
func (w *SpareWindow) RecordReply(id uint64, now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := slices.IndexFunc(w.probes, func(sent probe) bool { return sent.id == id })
	if index < 0 {
		return
	}
	roundTrip := now.Sub(w.probes[index].sentAt)
	if w.respondedAt.IsZero() {
		w.minRoundTrip, w.respondedAt = roundTrip, now
	}
	w.minRoundTrip, w.respondedAt = min(roundTrip, w.minRoundTrip+now.Sub(w.respondedAt)/roundTripDecayDivisor), now
	w.wasQueueFree = w.wasQueueFree || roundTrip <= w.minRoundTrip+maxSpareQueueDelay
	w.finishProbe(index, now)
}

func (w *SpareWindow) dropLostProbes(now time.Time) {
	for len(w.probes) > 0 && now.Sub(w.probes[0].sentAt) >= w.minRoundTrip+lateRounds*minRound {
		w.finishProbe(0, now)
	}
}

func (w *SpareWindow) finishProbe(index int, now time.Time) {
	w.inFlightBytes -= w.probes[index].byteCount
	w.probes = slices.Delete(w.probes, index, index+1)
	if w.probeCount++; w.probeCount < minStepProbeCount || now.Sub(w.steppedAt) < minRound {
		return
	}
	if !w.wasQueueFree {
		w.windowBytes = int(float64(w.getWindowBytes()) / spareWindowFactor)
	} else if w.wasFull {
		w.windowBytes = min(int(float64(w.getWindowBytes())*spareWindowFactor), maxSpareWindowBytes)
	}
	w.steppedAt, w.probeCount, w.wasFull, w.wasQueueFree = now, 0, false, false
}
