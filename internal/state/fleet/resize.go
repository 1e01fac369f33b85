package fleet

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
)

// resize attributes to cause the slots that are added or removed until their number is target.
type resize struct {
	cause  *api.Cause
	target uint32
}

// setReplicas sets the replica count, and reports whether it changed. Earlier commands keep the part of their
// unfinished resize that still lies between the current number of slots and replicas.
func (f *Fleet) setReplicas(s *service, replicas uint32, cause *api.Cause) (changed bool) {
	if replicas == s.replicas {
		return false
	}
	f.totals.replicas += int(replicas) - int(s.replicas)
	s.replicas = replicas
	reached := uint32(s.slots.Len())
	direction := cmp.Compare(replicas, reached)
	path := make([]resize, 0, len(s.resizes)+1)
	for _, step := range s.resizes[:min(len(s.resizes), maxResizes-1)] {
		if reached == replicas || cmp.Compare(step.target, reached) != direction {
			break
		}
		if cmp.Compare(step.target, replicas) == direction {
			step.target = replicas
		}
		path, reached = append(path, step), step.target
	}
	if reached != replicas {
		path = append(path, resize{cause: cause, target: replicas})
	}
	s.resizes = path
	return true
}

// finishResizeStep drops the first resize once its target is reached.
func (s *service) finishResizeStep() {
	if s.resizes[0].target != uint32(s.slots.Len()) {
		return
	}
	if s.resizes = s.resizes[1:]; len(s.resizes) == 0 {
		s.resizes = nil
	}
}

// removeExcessSlots scales a service down. It removes slots that are not steady first, and then those on the most
// crowded workers.
func (f *Fleet) removeExcessSlots(s *service) {
	var victims *selector
	for s.slots.Len() > int(s.replicas) && f.hasBudget() {
		var number uint32
		if key, _, found := s.unsteadySlots.Min(); found {
			number = getSlotNumber(key)
		} else if s.replicas == 0 {
			index, _ := s.slots.Seek(0)
			number = index + 1
		} else {
			if victims == nil {
				victims = f.newVictimSelector(s)
			}
			workerIndex, _ := victims.peek()
			victims.advance()
			number = f.chooseVictimSlot(s, f.workers.Get(workerIndex))
		}
		f.removeSlot(s, number, s.resizes[0].cause)
		s.finishResizeStep()
	}
}

// chooseVictimSlot returns the slot to remove among a service's tasks on one worker: one that is not ready, or else
// an outdated one, and among equals the highest.
func (f *Fleet) chooseVictimSlot(s *service, w *worker) uint32 {
	const tasksPerCostUnit = 16
	f.block.searchCost += len(w.tasks) / tasksPerCostUnit
	var best uint64
	for _, t := range w.tasks {
		if t.template.serviceID == s.id && !t.isStopping() {
			preference := 2*countIf(!t.isReady()) + countIf(t.template.hash != s.config.template.hash)
			best = max(best, uint64(preference)<<slotNumberBits|uint64(t.slot))
		}
	}
	return getSlotNumber(best)
}

// fillSlots places the tasks of vacant slots and of missing replicas, the direct effects of commands first.
func (f *Fleet) fillSlots(s *service) {
	var targets *selector
	for f.hasBudget() {
		number, vacant := s.findFirstSlot(phaseVacant)
		if vacant == nil && s.getMissingCount() == 0 {
			f.setBlocked(s, false)
			return
		}
		if targets == nil {
			targets = f.newTargetSelector(s)
		}
		workerIndex, found := targets.peek()
		if !found {
			f.blockService(s)
			return
		}
		targets.advance()
		if vacant != nil && (isDirect(vacant.cause) || s.getMissingCount() == 0 || !isDirect(s.resizes[0].cause)) {
			f.startTask(s, number, *vacant, workerIndex)
		} else {
			f.startTask(s, s.slots.FindFreeIndex()+1, slot{cause: s.resizes[0].cause}, workerIndex)
			s.finishResizeStep()
		}
	}
	if targets != nil {
		f.setBlocked(s, false)
	}
}

// blockService makes a service wait for capacity. Its later placements are no longer direct effects of commands.
func (f *Fleet) blockService(s *service) {
	f.setBlocked(s, true)
	if slices.ContainsFunc(s.resizes, func(step resize) bool { return isDirect(step.cause) }) {
		s.resizes = []resize{{cause: deferCause(s.resizes[len(s.resizes)-1].cause), target: s.replicas}}
	}
	f.deferSlots(s, phaseVacant)
}
