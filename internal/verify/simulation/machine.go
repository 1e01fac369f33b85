package simulation

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/verify/consensustest"
)

// machine is one manager's host. Twins are two machines with one owner.
type machine struct {
	simulator *simulator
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

func (sim *simulator) addMachine(owner int, trust *certificate.Trust) *machine {
	added := &machine{simulator: sim, id: len(sim.machines), owner: owner, disk: newDisk(), stepCost: 100 * time.Microsecond}
	added.keys = &consensustest.KeyDirectory{Owner: owner, Trust: trust, BeforeWrite: added.disk.countWrite}
	sim.machines = append(sim.machines, added)
	return added
}

func (m *machine) String() string { return fmt.Sprintf("m%d", m.id) }

func (m *machine) isHonest() bool {
	return m.simulator.byzantine == nil || m.simulator.byzantine.owner != m.owner
}

func (m *machine) initializeDisk() { lo.Must0(node.Init(m.disk.memory, m.keys, dataDirectoryPath)) }

func (m *machine) startProcess(replaceState bool) {
	if m.running != nil {
		return
	}
	sim, logger := m.simulator, slog.New(slog.DiscardHandler)
	if sim.trace != nil {
		logger = slog.New(slog.NewTextHandler(sim.trace, nil)).With("machine", m.id)
	}
	sim.printTrace("%s: starts", m)
	started := &process{Application: sim.workload.StartApplication(m.owner >= certificate.ManagerCount), machine: m, stepAt: -1}
	var err error
	m.running = started
	started.node, err = node.Open(node.Config{
		FS: m.disk.mountFS(), DataDirectory: dataDirectoryPath, Keys: m.keys, Application: started, Environment: started,
		Scheme: sim.scheme, Random: sim.entropy, Logger: logger, Statistics: &m.statistics, Tuning: sim.tuning, ReplaceState: replaceState,
	}, sim.GetTime())
	if err != nil {
		m.handleFailure(err)
		return
	}
	for _, command := range sim.commands {
		started.Submit(sim.GetTime(), command)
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
	m.simulator.updateLinks()
}

func (m *machine) scheduleRestart(delay time.Duration) {
	m.simulator.ScheduleAfter(delay, func() { m.startProcess(false) })
}

func (m *machine) handleFailure(err error) {
	sim, hasDiskFailed, isCorrupted := m.simulator, m.disk.hasFailed(), m.running.isCorrupted
	m.killProcess()
	switch {
	case hasDiskFailed:
		sim.countEvent("crash at a write", m)
		if choice := sim.random.IntN(4); choice > 0 {
			m.disk.losePower(choice == 1)
		}
		m.scheduleRestart(m.restartDelay)
	case errors.Is(err, consensus.ErrDiverged) && (isCorrupted || !m.isHonest()):
		sim.countEvent("divergence detected", m)
		m.isDegraded = true
		m.startProcess(sim.drawChance(0.5))
	case errors.Is(err, consensus.ErrPanicked):
		sim.countEvent("stop at a final block that panics", m)
		m.scheduleRestart(panicRestartDelay)
	default:
		sim.reportViolation("%s stopped: %v", m, err)
	}
}

// scheduleCall runs call and then a step, unless the current process has ended by then.
func (m *machine) scheduleCall(delay time.Duration, call func(*process)) {
	if running := m.running; running != nil {
		m.simulator.ScheduleAfter(delay, func() { running.runCall(call) })
	}
}
