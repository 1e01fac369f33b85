package overlay

import (
	"context"
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/worker/network/peering"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

// A worker can learn of a task's removal seconds after the others, and until then sends it connections. So the task's own worker
// holds the stop signal until every possible sender has confirmed that it knows. It asks them, because an idle sender sends no
// probe. Silence confirms nothing, and neither does a fleet that is too large to ask, so such a hold ends only at its timeout.

// senderSet holds the workers that may open connections to local tasks. It is immutable.
type senderSet struct {
	// isComplete is false if the worker does not know them all, or if there are more than maxQueriedSenders.
	isComplete bool
	byGateway  map[netip.Addr]peering.WorkerID
}

// ownSender stands for this worker, whose copy of the directory can be older than its assignment.
var ownSender peering.WorkerID

// listSenders omits the workers that are down, which have no lease and learn of no change.
func (ps *peerSet) listSenders() senderSet {
	if ps.own == nil || ps.isOnDemand() || len(ps.ordered) > maxQueriedSenders {
		return senderSet{}
	}
	senders := senderSet{isComplete: true, byGateway: map[netip.Addr]peering.WorkerID{}}
	for subnet, p := range ps.bySubnet {
		if !p.route.IsDown {
			senders.byGateway[getGateway(subnet)] = peering.GetWorkerID(p.route)
		}
	}
	return senders
}

// stopHold is the wait for the senders of one task.
type stopHold struct {
	address netip.Addr
	// knownAt is when every sender with a lease has learned of the task, if it follows one of its names or ports.
	knownAt time.Time
	senders map[peering.WorkerID]senderState
	// confirmedAt is zero unless all senders have confirmed since then.
	confirmedAt time.Time
	released    chan struct{}
}

// senderState is what the responses of one sender have shown.
type senderState struct {
	// queriedAt is when the query of the newest response was sent.
	queriedAt                 time.Time
	hasKnownTask, isConfirmed bool
}

func newStopHold(address netip.Addr, healthyAt time.Time) *stopHold {
	return &stopHold{
		address: address, knownAt: healthyAt.Add(maxViewDelay), senders: map[peering.WorkerID]senderState{}, released: make(chan struct{}),
	}
}

func (h *stopHold) recordState(id peering.WorkerID, state resolver.EndpointState, queriedAt time.Time) {
	sender := h.senders[id]
	if queriedAt.Before(sender.queriedAt) {
		return
	}
	// A late sender that lacks a new task will get it as a serving one, after its removal.
	mayLearnOfTask := state == resolver.EndpointUnknown && !sender.hasKnownTask && queriedAt.Before(h.knownAt)
	h.senders[id] = senderState{
		queriedAt: queriedAt, hasKnownTask: sender.hasKnownTask || state != resolver.EndpointUnknown,
		isConfirmed: state < resolver.EndpointInUse && !mayLearnOfTask,
	}
}

// checkRelease reports whether all senders have confirmed for so long that no cached DNS response leads to the task.
func (h *stopHold) checkRelease(senders senderSet, now time.Time) bool {
	isConfirmed := senders.isComplete && h.senders[ownSender].isConfirmed
	for _, id := range senders.byGateway {
		isConfirmed = isConfirmed && h.senders[id].isConfirmed
	}
	if !isConfirmed {
		h.confirmedAt = time.Time{}
	} else if h.confirmedAt.IsZero() {
		h.confirmedAt = now
	}
	return isConfirmed && now.Sub(h.confirmedAt) >= confirmationMargin
}

// stopHolds queries the senders for all holds of a worker together.
type stopHolds struct {
	site  *site
	added wait.Signal

	mutex   sync.Mutex
	holds   map[*stopHold]bool
	senders senderSet
}

func newStopHolds(s *site) *stopHolds {
	return &stopHolds{site: s, added: wait.NewSignal(), holds: map[*stopHold]bool{}}
}

func (hs *stopHolds) setSenders(senders senderSet) {
	hs.mutex.Lock()
	defer hs.mutex.Unlock()
	hs.senders = senders
}

// WaitUntilUnused returns when no worker sends new connections to a task that has left the endpoints, or when ctx ends. It
// returns at once if the task has no socket that accepts any. healthyAt is when the task became healthy, or zero if that is long ago.
func (r *Router) WaitUntilUnused(ctx context.Context, taskID uint64, healthyAt time.Time) {
	r.mutex.Lock()
	task := r.tasks[taskID]
	r.mutex.Unlock()
	if task == nil || task.process == nil || !task.process.mayListen() {
		return
	}
	hs, hold := r.stopHolds, newStopHold(task.Address, healthyAt)
	hs.mutex.Lock()
	hs.holds[hold] = true
	hs.mutex.Unlock()
	hs.added.Notify()
	select {
	case <-hold.released:
	case <-ctx.Done():
		hs.mutex.Lock()
		defer hs.mutex.Unlock()
		delete(hs.holds, hold)
	}
}

// mayListen is false if the task is known to have no listening TCP socket and no unconnected UDP socket, apart from those on loopback.
func (p *taskProcess) mayListen() bool {
	opened, err := p.openNamespace()
	if err != nil {
		return true
	}
	defer opened.Close()
	sockets := listeners{}
	err = opened.Run(func() error { return sockets.refresh(time.Now()) })
	maps.DeleteFunc(sockets, func(socket listener, _ listenerState) bool { return socket.address.IsLoopback() })
	return err != nil || len(sockets) > 0
}

func (hs *stopHolds) run(ctx context.Context) {
	for hs.added.Wait(ctx) {
		hs.querySendersUntilReleased(ctx)
	}
}

func (hs *stopHolds) querySendersUntilReleased(ctx context.Context) {
	var socket polledSocket
	defer socket.close()
	// A query holds the time since startedAt.
	for startedAt := time.Now(); ; {
		subnets, senders := hs.releaseHolds()
		if len(subnets) == 0 {
			return
		}
		if len(senders.byGateway) > 0 && !socket.isOpen {
			// Without a socket, the senders are silent until the next round opens it.
			_ = socket.open(hs.site.router, unix.AF_INET, unix.IPPROTO_UDP)
		}
		probe := binary.BigEndian.AppendUint64(nil, uint64(time.Since(startedAt)))
		for subnet := range subnets {
			for gateway := range senders.byGateway {
				if socket.isOpen {
					socket.send(resolver.EncodeStateQuery(probe, subnet), netip.AddrPortFrom(gateway, resolver.ProbePort))
				}
			}
		}
		if wait.Sleep(ctx, senderQueryInterval) != nil {
			return
		}
		for subnet := range subnets {
			queriedAt := time.Now()
			hs.recordStates(ownSender, subnet, hs.site.getResolver().ReadEndpointStates(subnet), queriedAt)
		}
		socket.drain(func(response []byte, gateway netip.Addr) {
			id, isSender := senders.byGateway[gateway]
			for subnet := range subnets {
				if states, isValid := resolver.DecodeStateResponse(response, subnet); isSender && isValid {
					hs.recordStates(id, subnet, states, startedAt.Add(time.Duration(binary.BigEndian.Uint64(response))))
				}
			}
		})
	}
}

// releaseHolds ends the holds that all senders have confirmed, and returns the first addresses of the other ones' subnets.
func (hs *stopHolds) releaseHolds() (subnets map[netip.Addr]bool, _ senderSet) {
	hs.mutex.Lock()
	defer hs.mutex.Unlock()
	subnets = map[netip.Addr]bool{}
	for hold := range hs.holds {
		if hold.checkRelease(hs.senders, time.Now()) {
			close(hold.released)
			delete(hs.holds, hold)
		} else {
			subnets[getSubnet(hold.address).Addr()] = true
		}
	}
	return subnets, hs.senders
}

func (hs *stopHolds) recordStates(id peering.WorkerID, subnet netip.Addr, states resolver.EndpointStates, queriedAt time.Time) {
	hs.mutex.Lock()
	defer hs.mutex.Unlock()
	for hold := range hs.holds {
		if getSubnet(hold.address).Addr() == subnet {
			hold.recordState(id, states.GetState(hold.address), queriedAt)
		}
	}
}

// addEndpointState lets the resolver tell the worker of e whether this worker still uses it.
func addEndpointState(records recordMap, e endpoint) {
	state := resolver.EndpointInUse
	if e.IsLeaving {
		state = resolver.EndpointLeaving
	}
	records[resolver.GetEndpointStateKey(e.address, state)] = "true"
}

// completeViewOwner is the owner of the record with resolver.CompleteViewKey.
type completeViewOwner struct{}

func (p *planner) setViewCompleteness(isComplete bool) {
	records := recordMap{}
	if isComplete {
		records[resolver.CompleteViewKey] = "true"
	}
	p.records.replace(completeViewOwner{}, records)
}

// outdatedFlowsOwner is the owner of the records of planOutdatedFlows.
type outdatedFlowsOwner struct{}

// planOutdatedFlows keeps an address in use until its flows have been deleted, because a datagram follows its flow and not the table.
func (d *dataPath) planOutdatedFlows() {
	records := recordMap{}
	for _, address := range slices.AppendSeq(d.flows.listUnfinishedAddresses(), maps.Keys(d.planner.balancers.staleAddresses)) {
		records[resolver.GetEndpointStateKey(address, resolver.EndpointInUse)] = "true"
	}
	d.planner.records.replace(outdatedFlowsOwner{}, records)
}
