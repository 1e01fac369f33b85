package orchestrator

import (
	"crypto/sha256"
	"strconv"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// makeCurrentTunnel returns what this release's agent of the worker with number states.
func makeCurrentTunnel(number int) *api.WorkerTunnel {
	key := sha256.Sum256([]byte(strconv.Itoa(number)))
	return &api.WorkerTunnel{PublicKey: key[:], Port: 7406, SendsTaskNumbers: true}
}

func (s *simulation) enableRoutesOnDemand() (err error) {
	s.runBlock(func(o *Orchestrator) { err = o.UpdateNetwork(&api.UpdateNetwork{EnableRoutesOnDemand: true}) })
	return err
}

// findRouteOnDemand returns the route of the worker with number in directory.WorkersScope, or nil.
func (s *simulation) findRouteOnDemand(number int) (route *workerpb.DirectoryRoute) {
	name := directory.Selection{Scope: directory.WorkersScope, Name: directory.FormatRouteName(makeWorkerSpec(number).Key)}
	for leaf := range name.FindContent(s.fleet.store.Trees.Directory).ListLeaves() {
		route = &workerpb.DirectoryRoute{}
		s.requireNoError(route.UnmarshalVT(leaf.Value))
	}
	return route
}

// requireRoutesInEndpoints checks that each endpoint of "web" has the route that its worker has by name, and leads to it.
func (s *simulation) requireRoutesInEndpoints(expectedCount int) {
	s.t.Helper()
	endpoints, header := s.listEndpoints("web"), s.readRoutes()
	s.require(len(endpoints) == expectedCount && len(header.Routes) == 0, "%d endpoints, and the routes %v", len(endpoints), header.Routes)
	for _, endpoint := range endpoints {
		route := &workerpb.DirectoryRoute{}
		s.requireNoError(route.UnmarshalVT(endpoint.Route))
		s.require(route.EqualVT(s.findRouteOnDemand(int(route.WorkerIndex))), "an endpoint has the outdated route %v", route)
		directory.SetSubnets(route, route.WorkerIndex, header.Settings, header.SubnetOffset)
		subnet := endpoint.Address - endpoint.Address%directory.SubnetSize
		s.require(subnet == route.Subnet || subnet == route.PreviousSubnet, "the address %x is outside the route %v", endpoint.Address, route)
	}
}

// After each block, the simulation checks that a snapshot yields the same directory.
func TestEndpointsFollowTheRouteOfTheirWorker(t *testing.T) {
	s := newContainerSimulation(t, 3)
	for number := range 3 {
		s.setWorkerCondition(number, &statepb.WorkerCondition{Tunnel: makeCurrentTunnel(number)})
	}
	s.runBlock(func(o *Orchestrator) { s.submitDeploy(o, makeNetworkedSpec("web", "nginx", 6, 8080)) })
	s.require(s.listEndpoints("web")[0].Route == nil, "an endpoint of a full mesh has a route")
	s.requireNoError(s.enableRoutesOnDemand())
	s.requireRoutesInEndpoints(6)

	s.setWorkerCondition(1, &statepb.WorkerCondition{Address: "moved.test"})
	s.require(s.findRouteOnDemand(1).Address == "moved.test", "the route is %v", s.findRouteOnDemand(1))
	s.requireRoutesInEndpoints(6)

	s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.UpdateNetwork(&api.UpdateNetwork{AddressRange: &api.AddressRange{Address: 172<<24 | 16<<16, PrefixLength: 12}}))
		_, err := o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: "worker-2", Force: true})
		s.requireNoError(err)
	})
	s.require(s.findRouteOnDemand(2) == nil, "a removed worker has a route")
	s.requireRoutesInEndpoints(6)
}

func TestRoutesOnDemandCanPrecedeTheFirstWorker(t *testing.T) {
	s := newSimulation(t)
	s.requireNoError(s.enableRoutesOnDemand())
	s.addWorkers(0, 1, func(_ int, worker *api.WorkerSpec) { worker.Runtime = api.Runtime_RUNTIME_CONTAINER })
	s.require(s.findRouteOnDemand(0) == nil && s.readRoutes().SubnetOffset != 0, "the settings are %v", s.readRoutes())
	s.setWorkerCondition(0, &statepb.WorkerCondition{Tunnel: makeTunnel(1)})
	s.requireContains(s.fleet.store.Workers.Get(0).Problem.GetMessage(), "upgrade the agent")
}

func TestCopiedTunnelKeyImpairsTheCopyWithRoutesOnDemand(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.requireNoError(s.enableRoutesOnDemand())
	for number := range 2 {
		s.setWorkerCondition(number, &statepb.WorkerCondition{Tunnel: makeCurrentTunnel(0)})
	}
	s.require(s.fleet.store.Workers.Get(0).Problem == nil && s.findRouteOnDemand(1) == nil, "the copy has displaced the original")
	s.requireContains(s.fleet.store.Workers.Get(1).Problem.GetMessage(), "wireguard.key")
}

func TestLargeFleetKeepsItsFullMeshWhileAnAgentIsOutdated(t *testing.T) {
	for _, hasOutdatedAgent := range []bool{false, true} {
		s := newSimulation(t)
		s.checked = false
		runContainers := func(_ int, worker *api.WorkerSpec) { worker.Runtime = api.Runtime_RUNTIME_CONTAINER }
		s.addWorkers(0, store.MaxFullMeshWorkers, runContainers)
		s.require(!s.fleet.store.HasRoutesOnDemand(), "the largest full mesh has routes on demand")
		if hasOutdatedAgent {
			s.setWorkerCondition(7, &statepb.WorkerCondition{Tunnel: makeTunnel(7)})
		}
		s.addWorkers(store.MaxFullMeshWorkers, 1, runContainers)
		if hasOutdatedAgent {
			s.requireRejection(s.enableRoutesOnDemand(), api.ResultCode_RESULT_CODE_CONFLICT, `"worker-7"`)
			s.require(!s.fleet.store.HasRoutesOnDemand(), "an outdated agent has lost its routes")
			s.setWorkerCondition(7, &statepb.WorkerCondition{Tunnel: makeCurrentTunnel(7)})
		}
		s.require(s.hasEvent("network.routes-on-demand"), "the change has not begun")
		s.runBlock(nil)
		s.runBlock(nil)
		s.require(s.fleet.store.HasRoutesOnDemand(), "the fleet has a full mesh")
	}
}

func TestJoinKeepsTheFullMeshWhileTheAddressRangeCanHaveOtherHosts(t *testing.T) {
	for _, test := range []struct {
		name               string
		addressRange       *api.AddressRange
		processWorkerCount int
	}{
		{"subnets beyond the fleet", &api.AddressRange{Address: 10 << 24, PrefixLength: 8}, 0},
		{"subnet of a process worker", nil, 1},
	} {
		s := newSimulation(t)
		s.checked = false
		s.runBlock(func(o *Orchestrator) {
			s.requireNoError(o.UpdateNetwork(&api.UpdateNetwork{AddressRange: test.addressRange}))
		})
		s.addWorkers(0, test.processWorkerCount, nil)
		s.addWorkers(test.processWorkerCount, store.MaxFullMeshWorkers+1, func(_ int, worker *api.WorkerSpec) { worker.Runtime = api.Runtime_RUNTIME_CONTAINER })
		s.require(!s.fleet.store.HasChosenRoutesOnDemand(), "%s: a join has begun the change", test.name)
		s.require(s.hasEvent("network.full-mesh-outgrown"), "%s: no event asks for the change", test.name)
		s.requireNoError(s.enableRoutesOnDemand())
		s.require(s.fleet.store.HasChosenRoutesOnDemand(), "%s: the command has not begun the change", test.name)
	}
}

func TestEndOfTheLastOutdatedAgentAsksALargeFleetForRoutesOnDemand(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		s := newSimulation(t)
		s.checked = false
		runContainers := func(_ int, worker *api.WorkerSpec) { worker.Runtime = api.Runtime_RUNTIME_CONTAINER }
		s.addWorkers(0, 1, nil)
		s.addWorkers(1, 1, runContainers)
		s.setWorkerCondition(1, &statepb.WorkerCondition{Tunnel: makeTunnel(1)})
		s.addWorkers(2, store.MaxFullMeshWorkers+1, runContainers)
		s.require(!s.hasEvent("network.full-mesh-outgrown"), "an event asks for a change that the outdated agent prevents")
		if isRemoved {
			s.runBlock(func(o *Orchestrator) {
				_, err := o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: "worker-1"})
				s.requireNoError(err)
			})
		} else {
			s.setWorkerCondition(1, &statepb.WorkerCondition{Tunnel: makeCurrentTunnel(1)})
		}
		s.require(s.hasEvent("network.full-mesh-outgrown"), "no event asks for the change; isRemoved is %t", isRemoved)
		s.events = nil
		s.setWorkerCondition(2, &statepb.WorkerCondition{Tunnel: makeCurrentTunnel(2)})
		s.require(!s.hasEvent("network.full-mesh-outgrown"), "the condition of another worker has repeated the event")
	}
}

func TestChangeToRoutesOnDemandSpansBlocksAndKeepsTheFullMeshUntilItsEnd(t *testing.T) {
	const workerCount, replicaCount = 12, 3600
	s := newContainerSimulation(t, workerCount)
	s.checked = false
	for number := range workerCount {
		s.setWorkerCondition(number, &statepb.WorkerCondition{Tunnel: makeCurrentTunnel(number)})
	}
	s.runBlock(func(o *Orchestrator) { s.submitDeploy(o, makeNetworkedSpec("web", "nginx", replicaCount, 8080)) })
	for blockCount := 0; s.countTasks() < replicaCount; blockCount++ {
		s.require(blockCount < 100, "%d tasks after %d blocks", s.countTasks(), blockCount)
		s.runBlock(nil)
	}
	s.checked = true
	s.requireNoError(s.enableRoutesOnDemand())
	s.require(s.findRouteOnDemand(0) != nil && s.findRouteOnDemand(workerCount-1) == nil, "the first block has not scanned a part of the workers")
	s.require(len(s.readRoutes().Routes) == workerCount, "the full mesh has the routes %v", s.readRoutes().Routes)

	// One worker is behind the scan, and the other one ahead of it.
	s.runBlock(func(o *Orchestrator) {
		s.require(o.HasWork(), "the scan causes no block")
		for _, index := range []uint32{0, workerCount - 1} {
			o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: o.store.Workers.Get(index).Spec.Key, Address: "moved.test"})
		}
		s.requireNoError(o.UpdateNetwork(&api.UpdateNetwork{EnableRoutesOnDemand: true}))
	})
	s.require(s.fleet.store.HasRoutesOnDemand() && !s.fleet.store.HasRouteScan(), "the scan has not ended in its second block")
	s.require(s.findRouteOnDemand(0).Address == "moved.test" && s.findRouteOnDemand(workerCount-1).Address == "moved.test", "a route is outdated")
	s.requireRoutesInEndpoints(replicaCount)
}
