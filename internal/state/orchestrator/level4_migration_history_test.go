package orchestrator

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
)

func drawLevel4Spec(random *rand.Rand, name string) *api.ServiceSpec {
	var texts []string
	for range random.IntN(3) {
		texts = append(texts, pickOne(random, namedText, namedText, readerText, perSlotText, hostPathText, networkText, `source: "logs"`, `source: "data-1"`))
	}
	service := setImage(pickOne(random, "v1", "v2", name), makeMountingSpec(name, random.Uint32N(5), texts...))
	if service.Stack, _, _ = strings.Cut(name, "_"); random.IntN(3) == 0 {
		constrainToWorker(fmt.Sprint("worker-", random.IntN(3)), service)
	}
	if name == "b_agent" {
		convertToGlobal(service)
	}
	return service
}

// runLevel4History deploys, moves and removes services at random. It then removes those that the raise cannot convert.
func runLevel4History(s *simulation, random *rand.Rand) {
	drawName := func() string { return pickOne(random, "a_db", "a_web", "a_backup", "b_db", "b_agent") }
	for range 2 + random.IntN(8) {
		switch choice := random.IntN(8); choice {
		case 0:
			_ = s.runOperation(func(o *Orchestrator) error {
				return o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: drawName()})
			})
		case 1:
			_ = s.runOperation(func(o *Orchestrator) error {
				return o.MoveTask(s.nextCommandID(), &api.MoveTask{Service: drawName(), Slot: 1 + random.Uint32N(2)})
			})
		case 2:
			_ = s.tryDeploy(drawLevel4Spec(random, "a_db"), drawLevel4Spec(random, "a_web"))
		default:
			_ = s.tryDeploy(drawLevel4Spec(random, drawName()))
		}
		s.runUntilSettled()
	}
	for {
		obstacles := s.fleet.Fork().ListRaiseObstacles()
		// An update that waits for a volume pauses, and a later deploy would continue it.
		for name, index := range s.fleet.store.ServicesByName.All() {
			if current := s.fleet.store.Services.Get(index); len(current.Config.Retained) > 0 || current.GetPendingCount() > 0 {
				obstacles = append(obstacles, fmt.Sprintf("%q", name))
			}
		}
		if len(obstacles) == 0 {
			return
		}
		s.removeNamedService(strings.Split(obstacles[0], `"`)[1])
		s.runUntilSettled()
	}
}

func TestRandomHistoriesOfLevel4AreRaisedWithoutRestartsAndStayUpdatable(t *testing.T) {
	for shard := range uint64(4) {
		t.Run(fmt.Sprint(shard), func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed + shard; seed < *firstSeed+*historyCount/2 && !t.Failed(); seed += 4 {
				t.Run(fmt.Sprint(seed), func(t *testing.T) { checkRaisedHistory(t, seed) })
			}
		})
	}
}

func checkRaisedHistory(t *testing.T, seed uint64) {
	s, random := newLevel4Simulation(t, 3), rand.New(rand.NewPCG(seed, 5))
	s.checked = false
	runLevel4History(s, random)
	if s.checked = seed%8 == 0; seed%4 == 1 {
		s.budget = &tinyBudget
	}
	s.raiseWithoutChanges()
	defer func() {
		if t.Failed() {
			t.Log(s.formatStatedKeys(), "|", s.formatInstances())
			for name := range s.fleet.store.ServicesByName.All() {
				t.Log(s.getStoredSpec(name))
			}
		}
	}()
	s.budget = &blockBudget
	s.requireUpdatesInPlace()
	// A replica returns to its directory after a scale-down.
	for name, index := range s.fleet.store.ServicesByName.All() {
		current := s.fleet.store.Services.Get(index)
		if current.IsGlobal() || current.Replicas == 0 {
			continue
		}
		s.scaleService(name, 0)
		s.runUntilSettled()
		s.scaleService(name, current.Replicas)
		s.runUntilSettled()
		for slot := uint32(1); slot <= current.Replicas && len(current.Config.Bindings) > 0; slot++ {
			s.require(s.getSlotTask(name, slot).IsServing(), "slot %d of %s has not returned: %v", slot, name, s.getService(name))
			s.requireLevel4Directories(s.getSlotTask(name, slot))
		}
	}
}
