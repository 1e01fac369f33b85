package simulation

import (
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/consensustest"
)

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

func (sim *simulator) addLearner(trust *certificate.Trust) *machine {
	learner := sim.addMachine(certificate.ManagerCount+len(sim.sets)-1, trust)
	learner.startProcess(false)
	return learner
}

func (sim *simulator) submitReconfiguration(learner *machine, index int) {
	sim.countEvent("reconfiguration", learner)
	owners := sim.sets[len(sim.sets)-1]
	owners[index] = learner.owner
	sim.sets = append(sim.sets, owners)
	next := consensustest.BuildManagerSet(uint64(len(sim.sets)), owners)
	sim.submitCommands(sim.workload.CreateReconfiguration(sim.GetTime(), learner.keys.Trust.Current(), index, next)...)
}
