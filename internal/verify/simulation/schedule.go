package simulation

import (
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/storage"
)

// schedule draws the faults of one run. Each run enables a random subset of the kinds, which reaches states that a
// uniform mix would not.
type schedule struct {
	*simulator
	// endsAt is when the faults heal.
	endsAt time.Duration
	// exceedsFaultBound is set once a faulty manager and a failed manager have coincided. Safety must hold all the same.
	exceedsFaultBound bool
	backups           map[int]directoryImage
	learner           *machine
}

func (sim *simulator) newSchedule(endsAt time.Duration) *schedule {
	s := &schedule{simulator: sim, endsAt: endsAt, backups: map[int]directoryImage{}}
	s.drawEnvironment()
	return s
}

// runRandomSchedule injects faults at random times, beside the adversary if isAdaptive.
func (sim *simulator) runRandomSchedule(isAdaptive bool) {
	s := sim.newSchedule(500*time.Millisecond + sim.drawDuration(3*time.Second))
	if isAdaptive {
		sim.addAdversary(sim.random.IntN(certificate.ManagerCount)).schedule = s
		sim.adversary.varyStrategy(drawElement(sim, 300*time.Millisecond, 3*time.Second))
	} else if sim.drawChance(0.65) {
		sim.addByzantineManager(sim.random.IntN(certificate.ManagerCount)).drawBehavior()
	}
	sim.startAllProcesses()
	s.repeatAction(drawElement(sim, 5*time.Millisecond, 20*time.Millisecond, 60*time.Millisecond, 300*time.Millisecond), sim.submitCommand)
	s.repeatAction(30*time.Millisecond, sim.checker.startRead)
	if sim.byzantine != nil && !isAdaptive {
		s.repeatAction(drawElement(sim, 300*time.Millisecond, 3*time.Second), sim.byzantine.drawBehavior)
	}
	for _, fault := range []func(){s.partitionNetwork, s.crashMachine, s.failWrite, s.pauseMachine, s.loseData, s.crashAllMachines} {
		if sim.drawChance(0.45) {
			s.repeatAction(drawElement(sim, 150*time.Millisecond, 500*time.Millisecond, 1500*time.Millisecond), fault)
		}
	}
	if sim.drawChance(0.3) {
		s.repeatAction(200*time.Millisecond, s.advanceReplacement)
	}
	s.finishRun()
}

// finishRun runs until the faults heal, and checks liveness.
func (s *schedule) finishRun() {
	sim := s.simulator
	sim.runFor(s.endsAt)
	sim.checkStoredBytes()
	sim.healFaults()
	if s.exceedsFaultBound {
		sim.countEvent("runs beyond the fault bound", sim.machines[0])
		sim.runFor(time.Second)
		return
	}
	sim.checkLiveness()
}

// repeatAction runs action at random times, with the given mean interval, until the faults heal.
func (s *schedule) repeatAction(meanInterval time.Duration, action func()) {
	if delay := s.drawDuration(2 * meanInterval); s.Elapsed+delay < s.endsAt {
		s.ScheduleAfter(delay, func() {
			action()
			s.repeatAction(meanInterval, action)
		})
	}
}

func (s *schedule) drawEnvironment() {
	sim, network := s.simulator, &s.network
	maxLatency := drawElement(sim, 3*time.Millisecond, 10*time.Millisecond, 40*time.Millisecond)
	sim.visitLinks(func(_, _ int, direction *link) { direction.latency = maxLatency/4 + sim.drawDuration(maxLatency) })
	network.jitter = drawElement(sim, 0, maxLatency/4, 2*maxLatency)
	network.clientDelay = drawElement(sim, maxLatency, 5*maxLatency)
	network.stallRate, network.maxStall = drawElement(sim, 0, 0, 0.01, 0.1), drawElement(sim, 100*time.Millisecond, 400*time.Millisecond)
	network.lossRate, network.isReordering = drawElement(sim, 0, 0, 0, 0.02, 0.2), sim.drawChance(0.4)
	network.isFaultyInstant = sim.drawChance(0.5)
	sim.tuning = node.Tuning{
		MaxTimeout: drawElement(sim, 400*time.Millisecond, node.DefaultTuning.MaxTimeout), PingInterval: drawElement(sim, 100*time.Millisecond, 250*time.Millisecond),
		SnapshotWeight: drawElement[uint64](sim, 1<<10, 4<<10, 1<<20), ChunkBytes: 512, SegmentBytes: drawElement(sim, 1, 16<<10),
		JournalBytes: drawElement(sim, 1, 16<<10), MaxTerm: drawElement(sim, 0, 100*time.Millisecond, 400*time.Millisecond, node.DefaultTuning.MaxTerm),
		BackgroundExecutionBytes: sim.tuning.BackgroundExecutionBytes,
	}
	for _, m := range sim.machines {
		m.stepCost = drawElement(sim, 50*time.Microsecond, 500*time.Microsecond, 3*time.Millisecond)
	}
}

func (sim *simulator) startAllProcesses() {
	for _, m := range sim.machines {
		m.startProcess(false)
	}
}

func (sim *simulator) healFaults() {
	sim.printTrace("all faults heal")
	sim.network.stallRate, sim.network.lossRate, sim.network.filter, sim.panics = 0, 0, nil, nil
	sim.visitLinks(func(_, _ int, direction *link) { direction.isPartitioned, direction.heldUntil = false, 0 })
	for _, m := range sim.machines {
		if !m.disk.hasFailed() {
			m.disk.failAt = 0
		}
	}
	sim.startAllProcesses()
	sim.updateLinks()
}

func (s *schedule) drawMachine() *machine { return drawElement(s.simulator, s.machines...) }

func (s *schedule) drawDowntime() time.Duration {
	return s.drawDuration(drawElement(s.simulator, 5*time.Millisecond, 200*time.Millisecond, time.Second))
}

// partitionNetwork replaces the last partition. The new one closes streams, or holds their messages in one or both
// directions.
func (s *schedule) partitionNetwork() {
	side, kind, until := s.random.Uint32(), s.random.IntN(4), s.Elapsed+s.drawDowntime()
	s.counts["partition"]++
	s.printTrace("partition %07b of kind %d", side%(1<<maxMachines), kind)
	s.visitLinks(func(from, to int, direction *link) {
		crosses := side>>from&1 != side>>to&1
		if direction.isPartitioned = crosses && kind == 0; crosses && (kind == 1 || kind == 2 && side>>from&1 == 1) {
			direction.heldUntil = until
		}
	})
	s.updateLinks()
}

func (s *schedule) stopMachine(target *machine) {
	if target.killProcess(); s.drawChance(0.7) {
		target.disk.losePower(s.drawChance(0.2))
	}
	target.scheduleRestart(s.drawDowntime())
}

func (s *schedule) crashMachine() {
	target := s.drawMachine()
	s.countEvent("crash", target)
	s.stopMachine(target)
}

func (s *schedule) crashAllMachines() {
	if s.drawChance(0.3) {
		s.countEvent("crash of all", s.machines[0])
		for _, target := range s.machines {
			s.stopMachine(target)
		}
	}
}

// failWrite makes one of a machine's next writes its last. If the machine is down, that hits its recovery.
func (s *schedule) failWrite() {
	if target := s.drawMachine(); target.disk.failAt == 0 {
		target.disk.failAt, target.restartDelay = target.disk.writeCount+1+s.random.IntN(60), s.drawDowntime()
	}
}

func (s *schedule) pauseMachine() {
	target := s.drawMachine()
	s.countEvent("pause", target)
	target.pausedUntil = s.Elapsed + s.drawDowntime()
}

// loseData wipes, rolls back or damages a data directory, destroys a signing journal, or corrupts an execution.
func (s *schedule) loseData() {
	target := s.drawMachine()
	if s.backups[target.id] == nil || s.drawChance(0.2) {
		s.backups[target.id] = target.disk.copyDirectory(dataDirectoryPath)
	}
	s.loseDataOf(target, drawElement(s.simulator, "wipe", "wipe", "rollback", "rollback", "damage", "corrupt execution", "lost journal"))
}

func (s *schedule) loseDataOf(target *machine, kind string) {
	if target.isHonest() && !s.admitLoss(target, kind == "corrupt execution" || kind == "lost journal") {
		return
	}
	if kind == "corrupt execution" {
		// A wrong execution makes a second Byzantine manager, for which not even safety holds.
		if target.running != nil && target.running.CorruptExecution != nil && s.byzantine == nil {
			s.countEvent(kind, target)
			target.running.CorruptExecution()
			target.running.isCorrupted, target.isDegraded, target.isFailed = true, true, true
		}
		return
	}
	s.countEvent(kind, target)
	s.stopMachine(target)
	switch target.isDegraded = true; kind {
	case "wipe":
		target.disk.replaceDirectory(dataDirectoryPath, nil)
	case "rollback":
		target.disk.replaceDirectory(dataDirectoryPath, s.backups[target.id])
	case "lost journal":
		target.loseJournal()
		if s.drawChance(0.5) {
			target.disk.replaceDirectory(dataDirectoryPath, nil)
		}
		// The sequence of the new journal may be below that of a backup.
		delete(s.backups, target.id)
	default:
		target.disk.damageFile(s.random)
	}
}

// admitLoss reports whether target may lose its data, or fail altogether if isFailure. One of any three managers must
// be honest and keep its data. A failure coincides with no other fault, except with a faulty manager in a few runs.
func (s *schedule) admitLoss(target *machine, isFailure bool) bool {
	faultCount := 0
	for _, other := range s.machines {
		if other != target && other.isDegraded && other.isHonest() {
			if faultCount++; isFailure || target.isFailed || other.isFailed || s.byzantine != nil || faultCount > 1 {
				return false
			}
		}
	}
	if s.byzantine != nil && isFailure {
		s.exceedsFaultBound = s.exceedsFaultBound || s.drawChance(0.3)
		return s.exceedsFaultBound
	}
	return true
}

func (m *machine) loseJournal() {
	m.isDegraded, m.isFailed, m.hasLostJournal = true, true, true
	paths := storage.ListJournalFiles(node.GetJournalPath(keyDirectoryPath))
	for _, path := range drawElement(m.simulator, paths[:], paths[:1], paths[1:]) {
		lo.Must0(storage.RemoveFile(m.disk.memory, path))
	}
}
