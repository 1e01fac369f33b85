package simulation

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// machine is one manager's host. Twins are two machines with one owner.
type machine struct {
	world     *world
	id, owner int
	disk      *disk
	keys      *consensustest.KeyDirectory
	// running is nil while the machine is down.
	running *process
	// stepCost is the longest time between two steps of the node.
	stepCost    time.Duration
	pausedUntil time.Duration
	// isDegraded is set from any loss until the manager is ready again. isFailed is too if the loss is that of the signing
	// journal, which sets hasLostJournal, or of a correct execution.
	isDegraded, isFailed, hasLostJournal bool
	// restartDelay follows a disk failure.
	restartDelay           time.Duration
	hasRestarted           bool
	highestCommittedHeight uint64
	statistics             consensus.Statistics
}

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
	sentBuckets   [node.ObserverSlot + 1]struct {
		level     int
		drainedAt time.Duration
	}
}

func (w *world) addMachine(owner int, trust *certificate.Trust) *machine {
	added := &machine{world: w, id: len(w.machines), owner: owner, disk: newDisk(), stepCost: 100 * time.Microsecond}
	added.keys = &consensustest.KeyDirectory{Owner: owner, Trust: trust, BeforeWrite: added.disk.countWrite}
	w.machines = append(w.machines, added)
	return added
}

func (m *machine) String() string { return fmt.Sprintf("m%d", m.id) }

func (m *machine) isHonest() bool { return m.world.faulty == nil || m.world.faulty.owner != m.owner }

func (m *machine) initialize() { lo.Must0(node.Init(m.disk.memory, m.keys, dataDirectoryPath)) }

func (m *machine) startProcess(replaceState bool) {
	if m.running != nil {
		return
	}
	w, logger := m.world, slog.New(slog.DiscardHandler)
	if w.trace != nil {
		logger = slog.New(slog.NewTextHandler(w.trace, nil)).With("machine", m.id)
	}
	w.printTrace("%s: starts", m)
	started := &process{Application: w.workload.StartApplication(m.owner >= certificate.ManagerCount), machine: m, stepAt: -1}
	var err error
	m.running = started
	started.node, err = node.Open(node.Config{
		FS: m.disk.mountFS(), DataDirectory: dataDirectoryPath, Keys: m.keys, Application: started, Environment: started,
		Scheme: w.scheme, Random: w.entropy, Logger: logger, Statistics: &m.statistics, Tuning: w.tuning, ReplaceState: replaceState,
	}, w.GetTime())
	if err != nil {
		m.handleFailure(err)
		return
	}
	for _, command := range w.commands {
		started.Submit(w.GetTime(), command)
	}
	started.scheduleStep(0)
}

// killProcess stops the machine like SIGKILL: unsynced writes stay, and can still be lost later.
func (m *machine) killProcess() {
	if m.running == nil {
		return
	}
	if m.running.node != nil {
		lo.Must0(m.running.node.Close())
	}
	m.running, m.disk.failAt, m.hasRestarted = nil, 0, true
	m.world.updateLinks()
}

func (m *machine) scheduleRestart(delay time.Duration) {
	m.world.ScheduleAfter(delay, func() { m.startProcess(false) })
}

func (m *machine) handleFailure(err error) {
	w, hasDiskFailed, isCorrupted := m.world, m.disk.hasFailed(), m.running.isCorrupted
	m.killProcess()
	switch {
	case hasDiskFailed:
		w.countEvent("crash at a write", m)
		if choice := w.random.IntN(4); choice > 0 {
			m.disk.losePower(choice == 1)
		}
		m.scheduleRestart(m.restartDelay)
	case errors.Is(err, consensus.ErrDiverged) && (isCorrupted || !m.isHonest()):
		w.countEvent("divergence detected", m)
		m.isDegraded = true
		m.startProcess(w.drawChance(0.5))
	default:
		w.reportViolation("%s stopped: %v", m, err)
	}
}

// scheduleCall runs call and then a step, unless the current process has ended by then.
func (m *machine) scheduleCall(delay time.Duration, call func(*process)) {
	if running := m.running; running != nil {
		m.world.ScheduleAfter(delay, func() { running.runCall(call) })
	}
}

func (p *process) runCall(call func(*process)) {
	switch m := p.machine; {
	case m.running != p:
	case m.pausedUntil > m.world.Elapsed:
		m.scheduleCall(m.pausedUntil-m.world.Elapsed, call)
	default:
		call(p)
		p.scheduleStep(m.world.drawDuration(m.stepCost))
	}
}

func (p *process) scheduleStep(delay time.Duration) {
	w := p.machine.world
	at := max(w.Elapsed+delay, p.machine.pausedUntil)
	if p.stepAt >= 0 && p.stepAt <= at {
		return
	}
	p.stepAt = at
	w.ScheduleAfter(at-w.Elapsed, func() {
		if p.machine.running == p && p.stepAt == at {
			p.stepAt = -1
			p.runStep()
		}
	})
}

func (p *process) runStep() {
	m, now := p.machine, p.machine.world.GetTime()
	if m.pausedUntil > m.world.Elapsed {
		p.scheduleStep(0)
		return
	}
	before := m.world.getUsage()
	wakeAt := p.node.Step(now)
	if m.world.checkCall(m, before, 0); p.node.Err() != nil {
		m.handleFailure(p.node.Err())
	} else if wakeAt.After(now) {
		p.scheduleStep(wakeAt.Sub(now))
	} else {
		p.scheduleStep(m.world.drawDuration(m.stepCost))
	}
}

// Send implements node.Environment.
func (p *process) Send(peer int, message *peerpb.PeerMessage) {
	w := p.machine.world
	if !p.machine.isHonest() {
		w.faulty.interceptSent(p, peer, message)
		return
	}
	hasNewVote := false
	if message != p.lastSent {
		p.lastSent, p.lastSentBytes = message, message.SizeVT()
		hasNewVote = w.checker.checkSent(p, message)
	}
	if w.checksResources {
		p.countSentBytes(peer, p.lastSentBytes)
	}
	var delay time.Duration
	if w.adversary != nil {
		delay = w.adversary.observeSent(p, peer, message, hasNewVote)
	}
	w.sendMessage(p.machine, peer, message, delay)
}

// RunInBackground implements node.Environment.
func (p *process) RunInBackground(job func() func()) {
	w := p.machine.world
	p.machine.scheduleCall(w.drawDuration(20*p.machine.stepCost), func(*process) {
		finish := job()
		p.machine.scheduleCall(w.drawDuration(20*p.machine.stepCost), func(*process) { finish() })
	})
}

// PublishStatus implements node.Environment.
func (p *process) PublishStatus(status node.Status) {
	m, previous := p.machine, p.status
	if p.status = status; status.Trust != previous.Trust {
		m.world.ScheduleAfter(0, m.world.updateLinks)
	}
	if status.Phase == node.PhaseRejoining && !m.hasLostJournal && m.isHonest() {
		m.world.reportViolation("%s rejoins although it has its signing journal", m)
	}
	if status.Phase == node.PhaseVoting && previous.Phase == node.PhaseRejoining {
		m.world.countEvent("rejoin completed", m)
	}
	if status.Reason == "" && !p.isCorrupted {
		m.isDegraded, m.isFailed, m.hasLostJournal = false, false, false
	}
	if m.world.adversary != nil && m.isHonest() && status.Phase != previous.Phase {
		m.world.ScheduleAfter(0, func() { m.world.adversary.observePhase(p) })
	}
	m.world.checker.answerReads(p)
}

// Commit implements consensus.Application.
func (p *process) Commit(blocks []consensus.OpaqueCommitted) {
	var verified *api.CheckpointProof
	for index := range blocks {
		p.machine.world.checker.checkCommitted(p, &blocks[index], verified)
		verified = blocks[index].Proof
		p.committed, p.committedState = blocks[index].Checkpoint, blocks[index].Execution.State
	}
	p.machine.highestCommittedHeight = max(p.machine.highestCommittedHeight, p.committed.Height)
	p.Application.Commit(blocks)
}

// Install implements consensus.Application.
func (p *process) Install(state consensus.OpaqueState, commit *api.CommitCertificate, checkpoint certificate.Checkpoint) {
	if p.node != nil {
		p.machine.world.countEvent("snapshot transferred", p.machine)
	}
	p.machine.world.checker.checkInstalled(p, checkpoint)
	p.committed, p.committedState, p.isCorrupted = checkpoint, state, false
	p.machine.highestCommittedHeight = max(p.machine.highestCommittedHeight, checkpoint.Height)
	p.Application.Install(state, commit, checkpoint)
}
