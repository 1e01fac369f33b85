package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/directory"
)

func TestVirtualAddressIsReusedOnlyAfterAllOthers(t *testing.T) {
	s, isUsed := newContainerSimulation(t, 1), map[uint32]bool{}
	createService := func(name string) {
		s.deployService(makeNetworkedSpec(name, "v1", 1, 0))
		service, err := s.fleet.store.FindServiceByName(name)
		s.requireNoError(err)
		address := directory.GetServiceAddress(s.fleet.store.Network.AddressRange, service.ID)
		s.require(!isUsed[address], "service %q has got the virtual address %x again", name, address)
		isUsed[address] = true
	}
	for _, name := range []string{"first", "second", "third"} {
		createService(name)
	}
	// The indexes wrap around during the loop, and meet those of the existing services.
	s.runBlock(func(o *Orchestrator) { o.store.ServiceSequence = 1<<store.ServiceIndexBits - 2 })
	for range 6 {
		createService("web")
		s.runBlock(func(o *Orchestrator) {
			s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "web"}))
		})
		s.runUntilSettled()
	}
}

func TestPreviousAddressRangeIsReleasedWithItsLastTask(t *testing.T) {
	for _, replicaCount := range []uint32{0, 3} {
		s := newContainerSimulation(t, 2)
		s.deployService(makeNetworkedSpec("web", "v1", replicaCount, 8080))
		s.runUntilSettled()
		s.runBlock(func(o *Orchestrator) {
			s.requireNoError(o.UpdateNetwork(&api.UpdateNetwork{AddressRange: &api.AddressRange{Address: 10 << 24, PrefixLength: 12}}))
		})
		s.deployService(makeNetworkedSpec("web", "v2", replicaCount, 8080))
		for range 40 {
			isInUse := s.fleet.store.FindServiceInPreviousRange() != ""
			s.require((s.readRoutes().Routes[0].PreviousSubnet != 0) == isInUse, "isInUse is %t, and the routes are %v", isInUse, s.readRoutes())
			s.requireDirectoryOfServingTasks()
			s.runStep(1000)
		}
		s.require(!s.fleet.store.Network.HasPreviousAddressRange, "the previous range outlasts its tasks")
	}
}
