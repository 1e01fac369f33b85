package simulation

import (
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// maxMachines counts the owners and one twin.
const maxMachines = consensustest.MaxOwners + 1

type network struct {
	links       [maxMachines][maxMachines]link
	clientDelay time.Duration
	// Each message takes up to jitter longer, and with probability stallRate up to maxStall.
	jitter, maxStall time.Duration
	stallRate        float64
	// lossRate and reordering go beyond what TCP does.
	lossRate     float64
	isReordering bool
	// isFaultyInstant gives the faulty manager links without latency, so that its reactions overtake honest votes.
	isFaultyInstant bool
	// filter is optional. It drops the messages for which it returns false.
	filter func(from, to *machine, message *peerpb.PeerMessage) bool
	// bytesPerSecond limits each Sync stream, unless it is 0.
	bytesPerSecond int
	// downlinks limit all that each machine receives.
	downlinks [maxMachines]downlink
}

// downlink is a queue for all messages to one machine. It has no limit if bytesPerSecond is 0.
type downlink struct {
	bytesPerSecond, carriedBytes int
	busyUntil                    time.Duration
}

// carryMessage returns when message, which reaches the queue at arrival, has left it.
func (d *downlink) carryMessage(arrival time.Duration, message *peerpb.PeerMessage) time.Duration {
	if d.bytesPerSecond == 0 {
		return arrival
	}
	d.carriedBytes += message.SizeVT()
	d.busyUntil = max(d.busyUntil, arrival) + time.Duration(message.SizeVT())*time.Second/time.Duration(d.bytesPerSecond)
	return d.busyUntil
}

// link is one direction between two machines.
type link struct {
	latency time.Duration
	// isPartitioned closes the streams. Until heldUntil they stay open and deliver nothing.
	isPartitioned bool
	heldUntil     time.Duration
	stream        *stream
}

// stream is an open connection, seen from its sender.
type stream struct {
	sender, receiver *process
	trust            *certificate.Trust
	// slot is the peer index under which the sender knows the receiver.
	slot       int
	isSyncOnly bool
	// lastArrivals keep the Peer and the Sync channel in order.
	lastArrivals [2]time.Duration
}

// getPeerIndex returns the peer index under which others know p.
func (p *process) getPeerIndex() int {
	if p.status.Index < 0 {
		return node.LearnerPeerIndex
	}
	return p.status.Index
}

// isDialing reports whether from dials to, as it does every other member of its current set.
func (sim *simulator) isDialing(from, to *machine) bool {
	return from.running != nil && to.running != nil && from.owner != to.owner &&
		!sim.network.links[from.id][to.id].isPartitioned && !sim.network.links[to.id][from.id].isPartitioned &&
		from.running.status.Phase != node.PhaseRetired &&
		slices.Contains(sim.sets[from.running.status.Trust.Current().Epoch()-1][:], to.owner)
}

func (sim *simulator) canConnect(first, second *machine) bool {
	return (sim.isDialing(first, second) || sim.isDialing(second, first)) &&
		first.running.status.Phase != node.PhaseRetired && second.running.status.Phase != node.PhaseRetired &&
		first.running.status.Trust.Current().Epoch() == second.running.status.Trust.Current().Epoch()
}

func (s *stream) isCurrent() bool {
	return s.sender.machine.running == s.sender && s.receiver.machine.running == s.receiver &&
		s.sender.status.Trust == s.trust && s.receiver.status.Trust.Current().Epoch() == s.trust.Current().Epoch()
}

// updateLinks closes the streams that can no longer exist, opens the missing ones after a round trip, and lets each
// dialer learn the reconfigurations that its peer knows.
func (sim *simulator) updateLinks() {
	for _, from := range sim.machines {
		for _, to := range sim.machines {
			outgoing := &sim.network.links[from.id][to.id]
			if open := outgoing.stream; open != nil && (!open.isCurrent() || !sim.canConnect(from, to)) {
				outgoing.stream = nil
				sim.announceStream(open)
			}
			if outgoing.stream == nil && sim.isDialing(from, to) {
				sim.ScheduleAfter(outgoing.latency+sim.drawDuration(outgoing.latency), func() { sim.connectPeer(from, to) })
			}
		}
	}
}

func (sim *simulator) connectPeer(from, to *machine) {
	if !sim.isDialing(from, to) {
		return
	}
	if trust := to.running.status.Trust; trust.Current().Epoch() > from.running.status.Trust.Current().Epoch() {
		if to.isHonest() || sim.drawChance(0.5) {
			from.running.runCall(func(p *process) { p.node.ExtendTrust(trust) })
		}
		return
	}
	if sim.network.links[from.id][to.id].stream != nil || !sim.canConnect(from, to) {
		return
	}
	for _, ends := range [...][2]*process{{from.running, to.running}, {to.running, from.running}} {
		sender, receiver := ends[0], ends[1]
		opened := &stream{
			sender: sender, receiver: receiver, trust: sender.status.Trust, slot: receiver.getPeerIndex(),
			isSyncOnly: sender.status.Index < 0 || receiver.status.Index < 0,
		}
		sim.network.links[sender.machine.id][receiver.machine.id].stream = opened
		sim.announceStream(opened)
	}
}

// announceStream tells the sender of changed whether it has any stream in that slot.
func (sim *simulator) announceStream(changed *stream) {
	changed.sender.runCall(func(p *process) {
		if p.status.Trust != changed.trust {
			return
		}
		isConnected := slices.ContainsFunc(sim.network.links[p.machine.id][:], func(outgoing link) bool {
			return outgoing.stream != nil && outgoing.stream.slot == changed.slot && outgoing.stream.isCurrent()
		})
		if p.node.SetSyncConnected(changed.slot, isConnected); !changed.isSyncOnly {
			p.node.SetConnected(changed.slot, isConnected)
		}
	})
}

func (sim *simulator) sendMessage(from *machine, slot int, message *peerpb.PeerMessage, extraDelay time.Duration) {
	network, channel := &sim.network, 0
	if node.IsSyncMessage(message) {
		channel = 1
	}
	for _, to := range sim.machines {
		outgoing := &network.links[from.id][to.id]
		open := outgoing.stream
		if open == nil || open.slot != slot || open.isSyncOnly && channel == 0 ||
			network.filter != nil && !network.filter(from, to, message) || network.lossRate > 0 && sim.drawChance(network.lossRate) {
			continue
		}
		arrival := max(sim.Elapsed, outgoing.heldUntil) + extraDelay
		if !network.isFaultyInstant || from.isHonest() && to.isHonest() {
			arrival += outgoing.latency + sim.drawDuration(network.jitter)
		}
		if network.stallRate > 0 && sim.drawChance(network.stallRate) {
			arrival += sim.drawDuration(network.maxStall)
		}
		if !network.isReordering && extraDelay == 0 {
			arrival = max(arrival, open.lastArrivals[channel])
			if channel == 1 && network.bytesPerSecond > 0 {
				arrival += time.Duration(message.SizeVT()) * time.Second / time.Duration(network.bytesPerSecond)
			}
			open.lastArrivals[channel] = arrival
		}
		arrival = network.downlinks[to.id].carryMessage(arrival, message)
		sim.ScheduleAfter(arrival-sim.Elapsed, func() {
			open.receiver.runCall(func(receiver *process) {
				if outgoing.stream == open && open.isCurrent() {
					sim.deliverMessage(open.sender, receiver, message)
				}
			})
		})
	}
}

func (sim *simulator) deliverMessage(sender, receiver *process, message *peerpb.PeerMessage) {
	if sim.trace != nil && message.Ping == nil {
		sim.printTrace("%s -> %s: %s", sender.machine, receiver.machine, describeMessage(message))
	}
	if message.Gossip != nil && receiver.ReceiveGossip != nil {
		receiver.ReceiveGossip(sim.GetTime(), message.Gossip)
	}
	if !receiver.machine.isHonest() {
		sim.byzantine.observeReceived(receiver, sender.getPeerIndex(), message)
	}
	invalidCount, before := receiver.machine.statistics.InvalidMessages, sim.getUsage()
	receive := func() { receiver.node.Receive(sim.GetTime(), sender.getPeerIndex(), message) }
	if sim.transfers != nil && sender.machine.isHonest() {
		sim.transfers.recordDelivery(sender.machine, receiver.machine, message)
	}
	if sim.work != nil {
		sim.work.measureMessage(sender.machine, receiver.machine, message, receive)
	} else {
		receive()
	}
	sim.checkCall(receiver.machine, before, message.SizeVT())
	if sender.machine.isHonest() && receiver.machine.statistics.InvalidMessages != invalidCount {
		sim.reportViolation("%s finds a message of honest %s invalid: %s", receiver.machine, sender.machine, describeMessage(message))
	}
}

// visitLinks calls visit for both directions between all machines.
func (sim *simulator) visitLinks(visit func(from, to int, direction *link)) {
	for from := range maxMachines {
		for to := range maxMachines {
			visit(from, to, &sim.network.links[from][to])
		}
	}
}
