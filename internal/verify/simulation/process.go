package simulation

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// process is one run of a manager. It is its node's Environment, and wraps its Application for the checker.
type process struct {
	Application
	machine *machine
	node    *node.Node
	status  node.Status
	// stepAt is the time of the scheduled step, or negative.
	stepAt time.Duration

	committed      certificate.Checkpoint
	committedState consensus.OpaqueState
	isCorrupted    bool
	reads          []pendingRead
	// lastSent is checked once, although it goes to several peers.
	lastSent      *peerpb.PeerMessage
	lastSentBytes int
	sentBuckets   [node.LearnerPeerIndex + 1]struct {
		level     int
		drainedAt time.Duration
	}
}

func (p *process) runCall(call func(*process)) {
	switch m := p.machine; {
	case m.running != p:
	case m.pausedUntil > m.simulator.Elapsed:
		m.scheduleCall(m.pausedUntil-m.simulator.Elapsed, call)
	default:
		call(p)
		p.scheduleStep(m.simulator.drawDuration(m.stepCost))
	}
}

func (p *process) scheduleStep(delay time.Duration) {
	sim := p.machine.simulator
	at := max(sim.Elapsed+delay, p.machine.pausedUntil)
	if p.stepAt >= 0 && p.stepAt <= at {
		return
	}
	p.stepAt = at
	sim.ScheduleAfter(at-sim.Elapsed, func() {
		if p.machine.running == p && p.stepAt == at {
			p.stepAt = -1
			p.runStep()
		}
	})
}

func (p *process) runStep() {
	m, now := p.machine, p.machine.simulator.GetTime()
	if m.pausedUntil > m.simulator.Elapsed {
		p.scheduleStep(0)
		return
	}
	before := m.simulator.getUsage()
	var wakeAt time.Time
	step := func() { wakeAt = p.node.Step(now) }
	if m.simulator.work != nil {
		m.simulator.work.measureStep(m, step)
	} else {
		step()
	}
	if m.simulator.checkCall(m, before, 0); p.node.Err() != nil {
		m.handleFailure(p.node.Err())
	} else if wakeAt.After(now) {
		p.scheduleStep(wakeAt.Sub(now))
	} else {
		p.scheduleStep(m.simulator.drawDuration(m.stepCost))
	}
}

// Send implements node.Environment.
func (p *process) Send(peer int, message *peerpb.PeerMessage) {
	sim := p.machine.simulator
	if !p.machine.isHonest() {
		sim.byzantine.interceptSent(p, peer, message)
		return
	}
	hasNewVote := false
	if message != p.lastSent {
		p.lastSent, p.lastSentBytes = message, message.SizeVT()
		hasNewVote = sim.checker.checkSent(p, message)
		if sim.transfers != nil {
			sim.transfers.checkSent(p.machine, message)
		}
	}
	if sim.checksResources {
		p.countSentBytes(peer, p.lastSentBytes)
	}
	var delay time.Duration
	if sim.adversary != nil {
		delay = sim.adversary.observeSent(p, peer, message, hasNewVote)
	}
	sim.sendMessage(p.machine, peer, message, delay)
}

// RunInBackground implements node.Environment.
func (p *process) RunInBackground(job func() func()) {
	sim := p.machine.simulator
	p.machine.scheduleCall(sim.drawDuration(20*p.machine.stepCost), func(*process) {
		finish := job()
		p.machine.scheduleCall(sim.drawDuration(20*p.machine.stepCost), func(*process) { finish() })
	})
}

// PublishStatus implements node.Environment.
func (p *process) PublishStatus(status node.Status) {
	m, previous := p.machine, p.status
	if p.status = status; status.Trust != previous.Trust {
		m.simulator.ScheduleAfter(0, m.simulator.updateLinks)
	}
	if p.SetManagerIndex != nil {
		p.SetManagerIndex(status.Index)
	}
	if status.Phase == node.PhaseRejoining && !m.hasLostJournal && m.isHonest() {
		m.simulator.reportViolation("%s rejoins although it has its signing journal", m)
	}
	if status.Phase == node.PhaseVoting && previous.Phase == node.PhaseRejoining {
		m.simulator.countEvent("rejoin completed", m)
	}
	if status.Reason == "" && !p.isCorrupted {
		m.isDegraded, m.isFailed, m.hasLostJournal = false, false, false
	}
	if m.simulator.adversary != nil && m.isHonest() && status.Phase != previous.Phase {
		m.simulator.ScheduleAfter(0, func() { m.simulator.adversary.observePhase(p) })
	}
	m.simulator.checker.respondToReads(p)
}

// Commit implements consensus.Application.
func (p *process) Commit(blocks []consensus.OpaqueCommitted) {
	var verified *api.CheckpointProof
	for index := range blocks {
		p.machine.simulator.checker.checkCommitted(p, &blocks[index], verified)
		verified = blocks[index].Proof
		p.committed, p.committedState = blocks[index].Checkpoint, blocks[index].Execution.State
	}
	p.machine.highestCommittedHeight = max(p.machine.highestCommittedHeight, p.committed.Height)
	p.Application.Commit(blocks)
}

// Install implements consensus.Application.
func (p *process) Install(state consensus.OpaqueState, commit *api.CommitCertificate, checkpoint certificate.Checkpoint) {
	if p.node != nil {
		p.machine.simulator.countEvent("snapshot transferred", p.machine)
	}
	p.machine.simulator.checker.checkInstalled(p, checkpoint)
	p.committed, p.committedState, p.isCorrupted = checkpoint, state, false
	p.machine.highestCommittedHeight = max(p.machine.highestCommittedHeight, checkpoint.Height)
	p.Application.Install(state, commit, checkpoint)
}
