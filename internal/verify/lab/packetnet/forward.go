package packetnet

import (
	"container/heap"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/verify/lab/clock"
)

// Offsets in an IPv4 packet without options: the destination address, its last two bytes, and the end of both ports.
const (
	destinationOffset = 16
	hostNumberOffset  = 18
	portsEnd          = 24
)

type packet struct {
	data [MTU]byte
	size int
	// dueAt is a reading of CLOCK_MONOTONIC. sequence orders the packets that are due at once.
	dueAt             time.Duration
	sequence          uint64
	hasPassedDownlink bool
}

var packetPool = sync.Pool{New: func() any { return new(packet) }}

func readClock() time.Duration { return clock.Now().Sub(0) }

// bottleneck is one direction of a host's link.
type bottleneck struct {
	megabitsPerSecond float64
	// idleAt is when the last queued packet will have left.
	idleAt time.Duration
}

// transmit moves sent.dueAt to the time at which the packet has left, or reports that the queue is full.
func (b *bottleneck) transmit(sent *packet) (isQueued bool) {
	if b.megabitsPerSecond == 0 {
		return true
	}
	nanosecondsPerByte := 8000 / b.megabitsPerSecond
	if float64(b.idleAt-sent.dueAt) > bottleneckQueueBytes*nanosecondsPerByte {
		return false
	}
	b.idleAt = max(b.idleAt, sent.dueAt) + time.Duration(float64(sent.size)*nanosecondsPerByte)
	sent.dueAt = b.idleAt
	return true
}

func raiseThreadPriority() {
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), forwarderNiceness) // Without it, Statistics shows more lateness.
}

// readPackets routes what the host sends, until its device is removed.
func (h *Host) readPackets() {
	raiseThreadPriority()
	flowDueAt := make([]time.Duration, flowSlotCount)
	for {
		sent := packetPool.Get().(*packet)
		size, err := unix.Read(h.device, sent.data[:])
		if err != nil && !errors.Is(err, unix.EINTR) {
			return
		}
		sent.size, sent.dueAt, sent.hasPassedDownlink = size, readClock(), false
		if !h.routePacket(sent, flowDueAt) {
			packetPool.Put(sent)
		}
	}
}

// routePacket reports whether it has handed sent to its destination.
func (h *Host) routePacket(sent *packet, flowDueAt []time.Duration) bool {
	conditions, paths := &h.network.conditions, (*h.network.paths.Load())[h.index]
	index := int(binary.BigEndian.Uint16(sent.data[hostNumberOffset:])) - 1
	if sent.size < portsEnd || sent.data[0]>>4 != 4 || index < 0 || index >= len(paths) || paths[index].destination == nil {
		return false
	}
	if !h.uplink.transmit(sent) {
		h.counters.overflowed.Add(1)
		return false
	}
	if rand.Float64()*100 < conditions.LossPercent {
		h.counters.lost.Add(1)
		return false
	}
	sent.dueAt += paths[index].delay + rand.N(conditions.Jitter/2+1)
	flow := &flowDueAt[crc32.ChecksumIEEE(sent.data[destinationOffset:portsEnd])%flowSlotCount]
	*flow = max(*flow, sent.dueAt)
	sent.dueAt = *flow

	destination := paths[index].destination
	destination.mutex.Lock()
	defer destination.mutex.Unlock()
	destination.sequence++
	sent.sequence = destination.sequence
	if heap.Push(&destination.inbound, sent); destination.inbound[0] == sent && !destination.isStopped {
		destination.setTimer(sent.dueAt)
	}
	return true
}

// setTimer requires h.mutex.
func (h *Host) setTimer(at time.Duration) {
	// It fails only for invalid arguments.
	_ = unix.TimerfdSettime(h.timer, unix.TFD_TIMER_ABSTIME, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(at))}, nil)
}

// deliverPackets writes each inbound packet to the host's device when it is due, until the host is stopped.
func (h *Host) deliverPackets() {
	raiseThreadPriority()
	for {
		due, isStopped := h.takeDuePacket()
		switch {
		case isStopped:
			return
		case due == nil:
			var expirations [8]byte
			_, _ = unix.Read(h.timer, expirations[:]) // An interruption is only an early wake-up.
		default:
			_, _ = unix.Write(h.device, due.data[:due.size]) // It fails once the device is removed.
			h.counters.lateness[min((readClock()-due.dueAt)/latenessResolution, latenessBucketCount-1)].Add(1)
			packetPool.Put(due)
		}
	}
}

// takeDuePacket returns nil if no packet is due. The timer then expires when one is.
func (h *Host) takeDuePacket() (due *packet, isStopped bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for len(h.inbound) > 0 && !h.isStopped {
		if next := h.inbound[0]; next.dueAt > readClock() {
			h.setTimer(next.dueAt)
			break
		}
		switch next := heap.Pop(&h.inbound).(*packet); {
		case next.hasPassedDownlink || h.downlink.megabitsPerSecond == 0:
			return next, false
		case h.downlink.transmit(next):
			next.hasPassedDownlink = true
			heap.Push(&h.inbound, next)
		default:
			h.counters.overflowed.Add(1)
			packetPool.Put(next)
		}
	}
	return nil, h.isStopped
}

// packetHeap implements heap.Interface, with the earliest packet first.
type packetHeap []*packet

func (p packetHeap) Len() int      { return len(p) }
func (p packetHeap) Swap(i, j int) { p[i], p[j] = p[j], p[i] }
func (p *packetHeap) Push(x any)   { *p = append(*p, x.(*packet)) }

func (p packetHeap) Less(i, j int) bool {
	return p[i].dueAt < p[j].dueAt || p[i].dueAt == p[j].dueAt && p[i].sequence < p[j].sequence
}

func (p *packetHeap) Pop() any {
	last := (*p)[len(*p)-1]
	*p = (*p)[:len(*p)-1]
	return last
}
