// Package pacer is congestion control over all worker streams of one manager.
//
// TCP does not protect the manager's link from thousands of streams that each send a few kilobytes: every socket
// buffer accepts its assignment update, and the queue forms in the network, in front of heartbeat replies and votes.
// The pacer keeps that backlog in the manager, where changes coalesce. It attaches a probe to a sample of the
// assignment updates, which the worker echoes, and bounds the bytes behind outstanding probes by what the link delivers
// in about 100 ms.
//
// Faulty workers can request large responses and withhold the echoes. The responses to requests therefore wait in a
// queue of their own, and take at most half of the window from pushes.
package pacer

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
)

// probe stands for the bytes that were sent, on any stream, since the previous probe.
type probe struct {
	// id is random, so that a worker cannot echo a probe that it has not received.
	id        uint64
	worker    uint32
	byteCount int
	sentAt    time.Time
	kind      Kind
}

// Kind says who has caused a message.
type Kind int

// The kinds.
const (
	// KindPush follows a commit.
	KindPush Kind = iota
	// KindResponse follows a request of its worker.
	KindResponse
	kindCount
)

// senderQueue orders the senders of one Kind.
type senderQueue struct {
	// admissionLock is held by the one sender that waits for capacity. A channel serves the others in order of arrival.
	admissionLock chan struct{}
	released      wait.Signal
}

// Pacer is safe for concurrent use.
type Pacer struct {
	countWorkers func() int
	queues       [kindCount]senderQueue

	mutex sync.Mutex
	// probes holds the outstanding probes, oldest first, and at most one for each worker.
	probes        []probe
	inFlightBytes [kindCount]int
	unprobedBytes int
	windowBytes   int
	hasDecreased  bool

	minRoundTrip time.Duration
	respondedAt  time.Time
	// deliveredBytes counts the probes echoed since roundStartedAt.
	deliveredBytes int
	roundStartedAt time.Time
	// timelySentAt is when the newest probe with a timely response was sent. An earlier probe that is late shows a fault
	// of its worker, not of the link. lateWorkers holds the workers of the later ones.
	timelySentAt time.Time
	lateWorkers  map[uint32]struct{}
	decreasedAt  time.Time
	lateness     lateness
}

// New returns a pacer for a fleet whose size countWorkers reports.
func New(countWorkers func() int) *Pacer {
	p := &Pacer{
		countWorkers: countWorkers, windowBytes: minInitialWindowBytes, minRoundTrip: maxRound, respondedAt: time.Now(),
		lateWorkers: map[uint32]struct{}{},
	}
	for kind := range p.queues {
		p.queues[kind] = senderQueue{admissionLock: make(chan struct{}, 1), released: wait.NewSignal()}
	}
	return p
}

// GetFreeBytes returns the part of the window that kind may use. A message of any size may be sent while that is not 0.
func (p *Pacer) GetFreeBytes(kind Kind) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	responseBytes := p.inFlightBytes[KindResponse]
	if kind == KindPush {
		responseBytes = min(responseBytes, p.windowBytes/2)
	}
	return max(0, p.windowBytes-p.inFlightBytes[KindPush]-responseBytes)
}

// GetWindowBytes returns the size of the window.
func (p *Pacer) GetWindowBytes() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.windowBytes
}

// GetLinkEvidence returns when late probes last halved the window or were too frequent, and when the newest probe with a
// timely response was sent. Either can be the zero time.
func (p *Pacer) GetLinkEvidence() (congestedAt, timelyAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lateness.exceededAt.After(p.decreasedAt) {
		return p.lateness.exceededAt, p.timelySentAt
	}
	return p.decreasedAt, p.timelySentAt
}

// Admit calls send once the window has capacity and all earlier callers of kind have returned. It returns false,
// without the call, if ctx ends first.
func (p *Pacer) Admit(ctx context.Context, kind Kind, send func()) bool {
	return p.AdmitSeries(ctx, kind, func() bool {
		send()
		return false
	})
}

// AdmitSeries is Admit for several messages that take one turn. It calls sendNext whenever the window has capacity, until that
// returns false.
func (p *Pacer) AdmitSeries(ctx context.Context, kind Kind, sendNext func() (hasMore bool)) bool {
	queue := &p.queues[kind]
	select {
	case queue.admissionLock <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	defer func() { <-queue.admissionLock }()
	for hasMore := true; hasMore; hasMore = sendNext() {
		for p.updateWindow(); p.GetFreeBytes(kind) == 0; p.updateWindow() {
			select {
			case <-queue.released:
			case <-time.After(pollInterval):
			case <-ctx.Done():
				return false
			}
		}
	}
	return true
}

// RecordSend charges a message of byteCount bytes to the window. It returns the probe that the message must carry, or 0.
func (p *Pacer) RecordSend(kind Kind, worker uint32, byteCount int) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unprobedBytes = min(p.unprobedBytes+byteCount, max(p.windowBytes/maxChargeDivisor, min(p.windowBytes/2, minChargeLimitBytes)))
	if p.unprobedBytes < p.windowBytes/probesPerWindow || slices.ContainsFunc(p.probes, func(sent probe) bool { return sent.worker == worker }) {
		return 0
	}
	id := rand.Uint64() | 1
	p.probes = append(p.probes, probe{id: id, worker: worker, byteCount: p.unprobedBytes, sentAt: time.Now(), kind: kind})
	p.inFlightBytes[kind] += p.unprobedBytes
	p.unprobedBytes = 0
	return id
}

// RecordReply releases the bytes of probe id, and grows the window to what has been delivered in the current round.
// It ignores an id that is unknown or has timed out.
func (p *Pacer) RecordReply(id uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.probes, func(sent probe) bool { return sent.id == id })
	if index < 0 {
		return
	}
	echoed, now := p.probes[index], time.Now()
	p.probes = slices.Delete(p.probes, index, index+1)
	p.inFlightBytes[echoed.kind] -= echoed.byteCount
	for _, queue := range p.queues {
		queue.released.Notify()
	}

	roundTrip := now.Sub(echoed.sentAt)
	p.minRoundTrip, p.respondedAt = min(roundTrip, p.minRoundTrip+now.Sub(p.respondedAt)/roundTripDecayDivisor), now
	p.lateness.recordProbe(p.isLate(echoed, now), now)
	if !echoed.sentAt.Before(p.timelySentAt) {
		if p.isLate(echoed, now) {
			p.lateWorkers[echoed.worker] = struct{}{}
		} else {
			p.timelySentAt = echoed.sentAt
			clear(p.lateWorkers)
		}
	}
	if now.Sub(p.roundStartedAt) >= p.getRound() {
		p.roundStartedAt, p.deliveredBytes = now, 0
	}
	p.deliveredBytes += echoed.byteCount
	p.windowBytes = max(p.windowBytes, p.deliveredBytes)
}

func (p *Pacer) getRound() time.Duration { return min(max(2*p.minRoundTrip, minRound), maxRound) }

func (p *Pacer) isLate(sent probe, now time.Time) bool {
	return now.Sub(sent.sentAt) >= lateRounds*p.getRound()
}

// updateWindow drops the probes that count as lost, and halves the window, at most once a round, while probes are late.
func (p *Pacer) updateWindow() {
	workerCount := p.countWorkers()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.probes = slices.DeleteFunc(p.probes, func(sent probe) bool {
		if !p.isLate(sent, now) {
			return false
		}
		if !sent.sentAt.Before(p.timelySentAt) {
			p.lateWorkers[sent.worker] = struct{}{}
			if now.Sub(sent.sentAt) < probeTimeout {
				return false
			}
		}
		p.inFlightBytes[sent.kind] -= sent.byteCount
		p.lateness.recordProbe(true, now)
		return true
	})
	switch {
	case len(p.lateWorkers) >= lateWorkersPerDecrease && now.Sub(p.decreasedAt) >= p.getRound():
		p.windowBytes, p.hasDecreased, p.decreasedAt = p.windowBytes/2, true, now
		clear(p.lateWorkers)
	case !p.hasDecreased:
		p.windowBytes = max(p.windowBytes, min(workerCount*initialBytesPerWorker, maxInitialWindowBytes))
	}
	p.windowBytes = max(p.windowBytes, minWindowBytes, workerCount*minBytesPerWorker)
}
