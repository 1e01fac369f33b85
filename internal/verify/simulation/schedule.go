package simulation

import (
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/verify/consensustest"
)

// schedule draws the faults of one run. Each run enables a random subset of the kinds, which reaches states that a
// uniform mix would not.
type schedule struct {
	*world
	// endsAt is when the faults heal.
	endsAt time.Duration
	// exceedsFaultBound is set once a faulty manager and a failed manager have coincided. Safety must hold all the same.
	exceedsFaultBound bool
	backups           map[int]directoryImage
	learner           *machine
}

func (w *world) newSchedule(endsAt time.Duration) *schedule {
	s := &schedule{world: w, endsAt: endsAt, backups: map[int]directoryImage{}}
	s.drawEnvironment()
	return s
}

// runRandomSchedule injects faults at random times, beside the adversary if isAdaptive.
func (w *world) runRandomSchedule(isAdaptive bool) {
	s := w.newSchedule(500*time.Millisecond + w.drawDuration(3*time.Second))
	if isAdaptive {
		w.addAdversary(w.random.IntN(certificate.ManagerCount)).schedule = s
		w.adversary.varyTactic(drawElement(w, 300*time.Millisecond, 3*time.Second))
	} else if w.drawChance(0.65) {
		w.addFaulty(w.random.IntN(certificate.ManagerCount)).drawBehavior()
	}
	w.startAll()
	s.repeatAction(drawElement(w, 5*time.Millisecond, 20*time.Millisecond, 60*time.Millisecond, 300*time.Millisecond), w.submitCommand)
	s.repeatAction(30*time.Millisecond, w.checker.startRead)
	if w.faulty != nil && !isAdaptive {
		s.repeatAction(drawElement(w, 300*time.Millisecond, 3*time.Second), w.faulty.drawBehavior)
	}
	for _, fault := range []func(){s.partitionNetwork, s.crashMachine, s.failWrite, s.pauseMachine, s.loseData, s.crashAll} {
		if w.drawChance(0.45) {
			s.repeatAction(drawElement(w, 150*time.Millisecond, 500*time.Millisecond, 1500*time.Millisecond), fault)
		}
	}
	if w.drawChance(0.3) {
		s.repeatAction(200*time.Millisecond, s.advanceReplacement)
	}
	s.finishRun()
}

// finishRun runs until the faults heal, and checks liveness.
func (s *schedule) finishRun() {
	w := s.world
	w.runFor(s.endsAt)
	w.checkStoredBytes()
	w.healFaults()
	if s.exceedsFaultBound {
		w.countEvent("runs beyond the fault bound", w.machines[0])
		w.runFor(time.Second)
		return
	}
	w.checkLiveness()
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
	w, network := s.world, &s.network
	maxLatency := drawElement(w, 3*time.Millisecond, 10*time.Millisecond, 40*time.Millisecond)
	w.visitLinks(func(_, _ int, direction *link) { direction.latency = maxLatency/4 + w.drawDuration(maxLatency) })
	network.jitter = drawElement(w, 0, maxLatency/4, 2*maxLatency)
	network.clientDelay = drawElement(w, maxLatency, 5*maxLatency)
	network.stallRate, network.maxStall = drawElement(w, 0, 0, 0.01, 0.1), drawElement(w, 100*time.Millisecond, 400*time.Millisecond)
	network.lossRate, network.isReordering = drawElement(w, 0, 0, 0, 0.02, 0.2), w.drawChance(0.4)
	network.isFaultyInstant = w.drawChance(0.5)
	w.tuning = node.Tuning{
		MaxTimeout: drawElement(w, 400*time.Millisecond, node.DefaultTuning.MaxTimeout), PingInterval: drawElement(w, 100*time.Millisecond, 250*time.Millisecond),
		SnapshotWeight: drawElement[uint64](w, 1<<10, 4<<10, 1<<20), ChunkBytes: 512, SegmentBytes: drawElement(w, 1, 16<<10),
		JournalBytes: drawElement(w, 1, 16<<10), MaxTerm: drawElement(w, 0, 100*time.Millisecond, 400*time.Millisecond, node.DefaultTuning.MaxTerm),
	}
	for _, m := range w.machines {
		m.stepCost = drawElement(w, 50*time.Microsecond, 500*time.Microsecond, 3*time.Millisecond)
	}
}

func (w *world) startAll() {
	for _, m := range w.machines {
		m.startProcess(false)
	}
}

func (w *world) healFaults() {
	w.printTrace("all faults heal")
	w.network.stallRate, w.network.lossRate, w.network.filter = 0, 0, nil
	w.visitLinks(func(_, _ int, direction *link) { direction.isCut, direction.heldUntil = false, 0 })
	for _, m := range w.machines {
		if !m.disk.hasFailed() {
			m.disk.failAt = 0
		}
	}
	w.startAll()
	w.updateLinks()
}

func (s *schedule) drawMachine() *machine { return drawElement(s.world, s.machines...) }

func (s *schedule) drawDowntime() time.Duration {
	return s.drawDuration(drawElement(s.world, 5*time.Millisecond, 200*time.Millisecond, time.Second))
}

// partitionNetwork replaces the last partition. The new one closes streams, or holds their messages in one or both
// directions.
func (s *schedule) partitionNetwork() {
	side, kind, until := s.random.Uint32(), s.random.IntN(4), s.Elapsed+s.drawDowntime()
	s.counts["partition"]++
	s.printTrace("partition %07b of kind %d", side%(1<<maxMachines), kind)
	s.visitLinks(func(from, to int, direction *link) {
		crosses := side>>from&1 != side>>to&1
		if direction.isCut = crosses && kind == 0; crosses && (kind == 1 || kind == 2 && side>>from&1 == 1) {
			direction.heldUntil = until
		}
	})
	s.updateLinks()
}

func (s *schedule) stopMachine(victim *machine) {
	if victim.killProcess(); s.drawChance(0.7) {
		victim.disk.losePower(s.drawChance(0.2))
	}
	victim.scheduleRestart(s.drawDowntime())
}

func (s *schedule) crashMachine() {
	victim := s.drawMachine()
	s.countEvent("crash", victim)
	s.stopMachine(victim)
}

func (s *schedule) crashAll() {
	if s.drawChance(0.3) {
		s.countEvent("crash of all", s.machines[0])
		for _, victim := range s.machines {
			s.stopMachine(victim)
		}
	}
}

// failWrite makes one of a machine's next writes its last. If the machine is down, that hits its recovery.
func (s *schedule) failWrite() {
	if victim := s.drawMachine(); victim.disk.failAt == 0 {
		victim.disk.failAt, victim.restartDelay = victim.disk.writeCount+1+s.random.IntN(60), s.drawDowntime()
	}
}

func (s *schedule) pauseMachine() {
	victim := s.drawMachine()
	s.countEvent("pause", victim)
	victim.pausedUntil = s.Elapsed + s.drawDowntime()
}

// loseData wipes, rolls back or damages a data directory, destroys a signing journal, or corrupts an execution.
func (s *schedule) loseData() {
	victim := s.drawMachine()
	if s.backups[victim.id] == nil || s.drawChance(0.2) {
		s.backups[victim.id] = victim.disk.copyDirectory(dataDirectoryPath)
	}
	s.loseDataOf(victim, drawElement(s.world, "wipe", "wipe", "rollback", "rollback", "damage", "corrupt execution", "lost journal"))
}

func (s *schedule) loseDataOf(victim *machine, kind string) {
	if victim.isHonest() && !s.admitLoss(victim, kind == "corrupt execution" || kind == "lost journal") {
		return
	}
	if kind == "corrupt execution" {
		// A wrong execution makes a second Byzantine manager, for which not even safety holds.
		if victim.running != nil && victim.running.CorruptExecution != nil && s.faulty == nil {
			s.countEvent(kind, victim)
			victim.running.CorruptExecution()
			victim.running.isCorrupted, victim.isDegraded, victim.isFailed = true, true, true
		}
		return
	}
	s.countEvent(kind, victim)
	s.stopMachine(victim)
	switch victim.isDegraded = true; kind {
	case "wipe":
		victim.disk.replaceDirectory(dataDirectoryPath, nil)
	case "rollback":
		victim.disk.replaceDirectory(dataDirectoryPath, s.backups[victim.id])
	case "lost journal":
		victim.loseJournal()
		if s.drawChance(0.5) {
			victim.disk.replaceDirectory(dataDirectoryPath, nil)
		}
		// The sequence of the new journal may be below that of a backup.
		delete(s.backups, victim.id)
	default:
		victim.disk.damageFile(s.random)
	}
}

// admitLoss reports whether target may lose its data, or fail altogether if isFailure. One of any three managers must
// be honest and keep its data. A failure coincides with no other fault, except with a faulty manager in a few runs.
func (s *schedule) admitLoss(target *machine, isFailure bool) bool {
	faultCount := 0
	for _, other := range s.machines {
		if other != target && other.isDegraded && other.isHonest() {
			if faultCount++; isFailure || target.isFailed || other.isFailed || s.faulty != nil || faultCount > 1 {
				return false
			}
		}
	}
	if s.faulty != nil && isFailure {
		s.exceedsFaultBound = s.exceedsFaultBound || s.drawChance(0.3)
		return s.exceedsFaultBound
	}
	return true
}

func (m *machine) loseJournal() {
	m.isDegraded, m.isFailed, m.hasLostJournal = true, true, true
	paths := storage.ListJournalFiles(node.GetJournalPath(m.disk.memory, keyDirectoryPath))
	for _, path := range drawElement(m.world, paths[:], paths[:1], paths[1:]) {
		lo.Must0(storage.RemoveFile(m.disk.memory, path))
	}
}

// advanceReplacement starts a learner, and once that has caught up submits the reconfiguration, as an administrator does.
func (s *schedule) advanceReplacement() {
	epoch := uint64(len(s.sets))
	if s.learner == nil {
		for _, m := range s.machines {
			if trust := m.keys.Trust; epoch < consensustest.MaxEpochs && trust.Current().Epoch() == epoch {
				s.learner = s.addLearner(trust)
				return
			}
		}
	} else if p := s.learner.running; p != nil && p.committed.Epoch == epoch && p.committed.Height > 0 && p.committed.Height+3 >= s.checker.highest.Height {
		s.submitReconfiguration(s.learner, s.random.IntN(certificate.ManagerCount))
		s.learner = nil
	}
}

func (w *world) addLearner(trust *certificate.Trust) *machine {
	learner := w.addMachine(certificate.ManagerCount+len(w.sets)-1, trust)
	learner.startProcess(false)
	return learner
}

func (w *world) submitReconfiguration(learner *machine, index int) {
	w.countEvent("handover", learner)
	owners := w.sets[len(w.sets)-1]
	owners[index] = learner.owner
	w.sets = append(w.sets, owners)
	next := consensustest.BuildManagerSet(uint64(len(w.sets)), owners)
	w.submitCommands(w.workload.CreateReconfiguration(w.GetTime(), learner.keys.Trust.Current(), index, next)...)
}
