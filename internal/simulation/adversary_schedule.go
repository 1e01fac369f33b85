package simulation

import (
	"time"

	"github.com/quorate/quorate/certificate"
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
	default:
		w.runViewChangeSchedule()
	}
}

// runViewChangeSchedule leaves all faults to the adversary, which leads one of the first views.
func (w *world) runViewChangeSchedule() {
	s := w.newSchedule(100*time.Millisecond + w.drawDuration(drawElement(w, 200*time.Millisecond, 800*time.Millisecond)))
	w.tuning.MaxTerm = drawElement(w, 0, 30*time.Millisecond, 100*time.Millisecond, 400*time.Millisecond)
	w.addAdversary(drawElement(w, 0, 1, 1, 1, 2, 2, 3)).schedule = s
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
	w.addAdversary(w.random.IntN(certificate.ManagerCount)).varyTactic(drawElement(w, 3*time.Second, duration/10, duration))
	w.runOutage(w.machines[(w.liar.owner+1+w.random.IntN(certificate.ManagerCount-1))%certificate.ManagerCount], duration)
}

// runOutage keeps the honest manager target down for duration, during which nothing commits without the adversary.
func (w *world) runOutage(target *machine, duration time.Duration) {
	s := &schedule{world: w, endsAt: time.Second + duration}
	w.startAll()
	s.repeatAction(duration/200, w.submitCommand)
	s.repeatAction(duration/50, w.checker.startRead)
	s.repeatAction(duration/10, w.checkStoredBytes)
	w.scheduleEvent(w.drawDuration(time.Second), func() {
		w.countEvent("long outage", target)
		target.killProcess()
		target.disk.losePower(false)
	})
	s.finishRun()
}
