package simulation

import (
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// runSchedule runs the kind of schedule that seed selects. Most are short, because honest managers exclude a leader after
// its first fork. Only the ledger's commands stay valid through a long outage.
func (w *world) runSchedule(seed uint64) {
	switch _, isLedger := w.workload.(*ledgerWorkload); {
	case isLedger && seed%50_000 == 49_998:
		w.runOutageSchedule(time.Hour + w.drawDuration(2*time.Hour))
	case isLedger && seed%1000 == 198:
		w.runOutageSchedule(time.Minute + w.drawDuration(2*time.Minute))
	case seed%16 == 5:
		w.runRandomSchedule(false)
	case seed%16 == 4:
		w.runRandomSchedule(true)
	case seed%32 == 3:
		w.runRejoinSchedule()
	default:
		w.runViewChangeSchedule()
	}
}

// runViewChangeSchedule leaves all faults to the adversary, which leads one of the first views.
func (w *world) runViewChangeSchedule() {
	s := w.newSchedule(100*time.Millisecond + w.drawDuration(drawElement(w, 200*time.Millisecond, 800*time.Millisecond)))
	w.tuning.MaxTerm = drawElement(w, 0, 30*time.Millisecond, 100*time.Millisecond, 400*time.Millisecond)
	w.addAdversary(drawElement(w, 0, 1, 1, 1, 2, 2, 3)).schedule = s
	if w.drawChance(0.7) {
		w.adversary.tactic, w.adversary.dormantBlocks = tactic{relay: 1}, drawElement(w, 1, 1, 4, 7)
	}
	w.adversary.varyTactic(drawElement(w, 200*time.Millisecond, 3*time.Second))
	w.startAll()
	w.submitCommand()
	s.repeatAction(drawElement(w, 10*time.Millisecond, 30*time.Millisecond, 100*time.Millisecond), w.submitCommand)
	s.repeatAction(20*time.Millisecond, w.checker.startRead)
	if w.drawChance(0.1) {
		s.repeatAction(50*time.Millisecond, s.advanceReplacement)
	}
	s.finishRun()
}

// crashSigner restarts target, which has just signed, soon enough for the same view to be undecided.
func (s *schedule) crashSigner(target *machine) {
	s.countEvent("adversary: crash after a signature", target)
	if s.drawChance(0.3) {
		s.loseDataOf(target, drawElement(s.world, "wipe", "lost journal"))
	} else {
		s.stopMachine(target)
	}
	target.scheduleRestart(s.drawDuration(10 * time.Millisecond))
}

func (w *world) runOutageSchedule(duration time.Duration) {
	w.newSchedule(duration)
	w.tuning.MaxTimeout = node.DefaultTuning.MaxTimeout
	w.addAdversary(w.random.IntN(certificate.ManagerCount)).varyTactic(drawElement(w, 3*time.Second, duration/10, duration))
	w.runOutage(w.drawHonestMember(), duration)
}

// runOutage keeps the honest manager target down for duration, during which nothing commits without the adversary.
func (w *world) runOutage(target *machine, duration time.Duration) {
	s := &schedule{world: w, endsAt: time.Second + duration}
	w.startAll()
	s.repeatAction(duration/200, w.submitCommand)
	s.repeatAction(duration/50, w.checker.startRead)
	s.repeatAction(duration/10, w.checkStoredBytes)
	w.ScheduleAfter(w.drawDuration(time.Second), func() {
		w.countEvent("long outage", target)
		target.killProcess()
		target.disk.losePower(false)
	})
	s.finishRun()
}

func (w *world) drawHonestMember() *machine {
	return w.machines[(w.faulty.owner+1+w.random.IntN(certificate.ManagerCount-1))%certificate.ManagerCount]
}

// runRejoinSchedule makes one honest manager close the adversary's next view, and lose its journal before any other has
// that vote. The adversary then helps it to rejoin, and forks as soon as it knows the nonce.
func (w *world) runRejoinSchedule() {
	s := w.newSchedule(500 * time.Millisecond)
	a := w.addAdversary(w.random.IntN(certificate.ManagerCount))
	target := w.drawHonestMember()
	s.exceedsFaultBound, a.tactic, a.isTacticFixed = true, tactic{relay: 1}, true
	w.network.lossRate, w.network.stallRate, w.tuning.MaxTerm = 0, 0, drawElement(w, 100*time.Millisecond, 400*time.Millisecond)
	w.startAll()
	s.repeatAction(drawElement(w, 30*time.Millisecond, 300*time.Millisecond), w.submitCommand)
	w.runFor(100*time.Millisecond + w.drawDuration(200*time.Millisecond))
	if w.violation != nil || !a.selectSender() {
		return
	}
	view := a.findOwnView(target.running.node.Describe().View)
	w.sendMessage(a.sender.machine, target.owner, &peerpb.PeerMessage{Epoch: 1, Complaints: []*peerpb.Vote{a.signer.SignComplaint(view)}}, 0)
	hasClosed := false
	a.onVote = func(sender *machine, vote *peerpb.Vote) {
		hasClosed = hasClosed || sender == target && vote.View == view && len(vote.Checkpoint) == 0
	}
	w.network.filter = func(from, _ *machine, _ *peerpb.PeerMessage) bool { return from != target || !hasClosed }
	if w.runUntil(100*time.Millisecond, func() bool { return hasClosed }) {
		s.loseDataOf(target, "lost journal")
		target.startProcess(false)
	}
	w.network.filter = nil
	if w.runUntil(200*time.Millisecond, func() bool { return !a.nonce.IsZero() }) && w.drawChance(0.5) {
		a.tactic = tactic{relay: 1, vote: 1, complain: 1, fork: 1}
		clear(a.plans)
	}
	w.submitCommand()
	s.endsAt = 0
	s.finishRun()
}
