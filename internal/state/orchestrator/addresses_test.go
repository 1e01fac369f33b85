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
