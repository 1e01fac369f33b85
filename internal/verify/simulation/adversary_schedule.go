package simulation

import (
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// runSchedule runs the kind of schedule that seed selects. Most are short, because honest managers exclude a leader after
// its first fork. Only the ledger's commands stay valid through a long outage.
func (sim *simulator) runSchedule(seed uint64) {
	switch _, isLedger := sim.workload.(*ledgerWorkload); {
	case isLedger && seed%50_000 == 49_998:
		sim.runOutageSchedule(time.Hour + sim.drawDuration(2*time.Hour))
	case isLedger && seed%1000 == 198:
		sim.runOutageSchedule(time.Minute + sim.drawDuration(2*time.Minute))
	case seed%16 == 5:
		sim.runRandomSchedule(false)
	case seed%16 == 4:
		sim.runRandomSchedule(true)
	case seed%32 == 3:
		sim.runRejoinSchedule()
	default:
		sim.runViewChangeSchedule()
	}
}

// runViewChangeSchedule leaves all faults to the adversary, which leads one of the first views.
func (sim *simulator) runViewChangeSchedule() {
	s := sim.newSchedule(100*time.Millisecond + sim.drawDuration(drawElement(sim, 200*time.Millisecond, 800*time.Millisecond)))
	sim.tuning.MaxTerm = drawElement(sim, 0, 30*time.Millisecond, 100*time.Millisecond, 400*time.Millisecond)
	sim.addAdversary(drawElement(sim, 0, 1, 1, 1, 2, 2, 3)).schedule = s
	if sim.drawChance(0.7) {
		sim.adversary.strategy, sim.adversary.honestBlockCount = strategy{relay: 1}, drawElement(sim, 1, 1, 4, 7)
	}
	sim.adversary.varyStrategy(drawElement(sim, 200*time.Millisecond, 3*time.Second))
	sim.startAllProcesses()
	sim.submitCommand()
	s.repeatAction(drawElement(sim, 10*time.Millisecond, 30*time.Millisecond, 100*time.Millisecond), sim.submitCommand)
	s.repeatAction(20*time.Millisecond, sim.checker.startRead)
	if sim.drawChance(0.1) {
		s.repeatAction(50*time.Millisecond, s.advanceReplacement)
	}
	s.finishRun()
}

// crashSigner restarts target, which has just signed, soon enough for the same view to be undecided.
func (s *schedule) crashSigner(target *machine) {
	s.countEvent("adversary: crash after a signature", target)
	if s.drawChance(0.3) {
		s.loseDataOf(target, drawElement(s.simulator, "wipe", "lost journal"))
	} else {
		s.stopMachine(target)
	}
	target.scheduleRestart(s.drawDuration(10 * time.Millisecond))
}

func (sim *simulator) runOutageSchedule(duration time.Duration) {
	sim.newSchedule(duration)
	sim.tuning.MaxTimeout = node.DefaultTuning.MaxTimeout
	sim.addAdversary(sim.random.IntN(certificate.ManagerCount)).varyStrategy(drawElement(sim, 3*time.Second, duration/10, duration))
	sim.runOutage(sim.drawHonestMember(), duration)
}

// runOutage keeps the honest manager target down for duration, during which nothing commits without the adversary.
func (sim *simulator) runOutage(target *machine, duration time.Duration) {
	s := &schedule{simulator: sim, endsAt: time.Second + duration}
	sim.startAllProcesses()
	s.repeatAction(duration/200, sim.submitCommand)
	s.repeatAction(duration/50, sim.checker.startRead)
	s.repeatAction(duration/10, sim.checkStoredBytes)
	sim.ScheduleAfter(sim.drawDuration(time.Second), func() {
		sim.countEvent("long outage", target)
		target.killProcess()
		target.disk.losePower(false)
	})
	s.finishRun()
}

func (sim *simulator) drawHonestMember() *machine {
	return sim.machines[(sim.byzantine.owner+1+sim.random.IntN(certificate.ManagerCount-1))%certificate.ManagerCount]
}

// runRejoinSchedule makes one honest manager close the adversary's next view, and lose its journal before any other has
// that vote. The adversary then helps it to rejoin, and forks as soon as it knows the nonce.
func (sim *simulator) runRejoinSchedule() {
	s := sim.newSchedule(500 * time.Millisecond)
	a := sim.addAdversary(sim.random.IntN(certificate.ManagerCount))
	target := sim.drawHonestMember()
	s.exceedsFaultBound, a.strategy, a.isStrategyFixed = true, strategy{relay: 1}, true
	sim.network.lossRate, sim.network.stallRate, sim.tuning.MaxTerm = 0, 0, drawElement(sim, 100*time.Millisecond, 400*time.Millisecond)
	sim.startAllProcesses()
	s.repeatAction(drawElement(sim, 30*time.Millisecond, 300*time.Millisecond), sim.submitCommand)
	sim.runFor(100*time.Millisecond + sim.drawDuration(200*time.Millisecond))
	if sim.violation != nil || !a.selectSender() {
		return
	}
	view := forge.FindOwnView(a.signer, target.running.node.Describe().View)
	sim.sendMessage(a.sender.machine, target.owner, &peerpb.PeerMessage{Epoch: 1, Complaints: []*peerpb.Vote{a.signer.SignComplaint(view)}}, 0)
	hasClosed := false
	a.onVote = func(sender *machine, vote *peerpb.Vote) {
		hasClosed = hasClosed || sender == target && vote.View == view && len(vote.Checkpoint) == 0
	}
	sim.network.filter = func(from, _ *machine, _ *peerpb.PeerMessage) bool { return from != target || !hasClosed }
	if sim.runUntil(100*time.Millisecond, func() bool { return hasClosed }) {
		s.loseDataOf(target, "lost journal")
		target.startProcess(false)
	}
	sim.network.filter = nil
	if sim.runUntil(200*time.Millisecond, func() bool { return !a.nonce.IsZero() }) && sim.drawChance(0.5) {
		a.strategy = strategy{relay: 1, vote: 1, complain: 1, fork: 1}
		clear(a.plans)
	}
	sim.submitCommand()
	s.endsAt = 0
	s.finishRun()
}
