package orchestrator

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/spec/taskspec"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func makeTunnel(seed byte) *api.WorkerTunnel {
	return &api.WorkerTunnel{PublicKey: bytes.Repeat([]byte{seed}, 32), Port: 7406}
}

func (s *simulation) setWorkerCondition(number int, condition *statepb.WorkerCondition) {
	condition.WorkerKey = makeWorkerSpec(number).Key
	s.runBlock(func(o *Orchestrator) { o.SetWorkerCondition(condition) })
}

func (s *simulation) readRoutes() *workerpb.DirectoryRoutes {
	routes := &workerpb.DirectoryRoutes{}
	for leaf := range s.fleet.store.Trees.Directory.FindNested(directory.RoutesScope).ListLeaves() {
		s.requireNoError(routes.UnmarshalVT(leaf.Value))
	}
	return routes
}

func (s *simulation) listEndpoints(name string) (endpoints []*workerpb.DirectoryEndpoint) {
	for service := range s.fleet.store.Trees.Directory.FindNested("backend").FindNested(name).ListLeaves() {
		for leaf := range service.Nested.ListLeaves() {
			endpoint := &workerpb.DirectoryEndpoint{}
			s.requireNoError(endpoint.UnmarshalVT(leaf.Value))
			endpoints = append(endpoints, endpoint)
		}
	}
	return endpoints
}

func (s *simulation) hasEvent(action string) bool {
	return slices.ContainsFunc(s.events, func(event Event) bool { return event.Action == action })
}

func makeHostnameSpec(image string) *api.ServiceSpec {
	service := makeNetworkedSpec("web", image, 2, 8080)
	service.Task.Container = &api.ContainerSpec{Hostname: "Node-{{.Task.Slot}}"}
	service.Task.Networks[0].Internal = true
	return service
}

func TestUnreadyTasksAndHostnamesArePublished(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployService(makeHostnameSpec("v1"))
	endpoints := s.listEndpoints("web")
	s.require(len(endpoints) == 2 && endpoints[0].IsUnready && endpoints[0].IsFallback, "new tasks: %v", endpoints)
	s.deployService(makeHostnameSpec("v2"))
	for range 40 {
		s.requireDirectoryOfServingTasks()
		s.runStep(1000)
	}
	hosts := s.listEndpoints("node-2")
	s.require(len(hosts) == 1 && !hosts[0].IsUnready && hosts[0].Hostname == "node-2", "tasks named node-2: %v", hosts)
	s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "web"}))
	})
	s.runUntilSettled()
	s.require(s.fleet.store.Trees.Directory.FindNested("backend") == nil, "the network outlives its last service")
}

func TestHostnameExpandsAsOnTheWorker(t *testing.T) {
	s := newSimulation(t)
	for _, slot := range []uint32{0, 3} {
		for _, hostname := range []string{
			"db", "{{.Service.Name}}-{{ .Task.Slot }}.{{.Node.Hostname}}", "{{.Task.Name}}",
			"{{.Service.ID}}{{.Node.ID}}{{.Task.ID}}",
		} {
			expected, err := taskspec.ExpandText(
				hostname,
				taskspec.Identity{Service: "web", Worker: "w1", TaskID: 70, Slot: slot},
			)
			s.requireNoError(err)
			actual := spec.ExpandHostname(hostname, "web", "w1", 70, slot)
			s.require(actual == expected, "%s in slot %d expands to %q, expected %q", hostname, slot, actual, expected)
		}
	}
}

func TestUpgradedClusterUsesVXLANUntilEveryWorkerHasAKey(t *testing.T) {
	s := newSimulation(t)
	s.fleet, s.checked = New(store.New(2)), false
	s.addWorkers(0, 2, func(_ int, worker *api.WorkerSpec) { worker.Runtime = api.Runtime_RUNTIME_CONTAINER })
	s.deployService(makeHostnameSpec("v1"))
	subnet := s.readRoutes().Routes[0].Subnet
	s.require(
		s.readRoutes().Settings == nil && len(s.listEndpoints("web")) == 0,
		"level 2 publishes more than its release",
	)

	s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(3) })
	s.requireDirectoryOfServingTasks()
	s.require(len(s.listEndpoints("node-1")) == 1, "the host name of an existing task is missing")
	s.require(
		s.fleet.store.Trees.Directory.FindNested("backend").FindNested(directory.InternalName) != nil,
		"the network is not internal",
	)
	s.setWorkerCondition(0, &statepb.WorkerCondition{Tunnel: makeTunnel(1)})
	s.setWorkerCondition(1, &statepb.WorkerCondition{Tunnel: makeTunnel(1)})
	routes := s.readRoutes()
	s.require(routes.Routes[1].Tunnel == nil, "a worker has taken the key of another one")
	s.require(
		routes.Settings.GetTunnel() == api.TunnelKind_TUNNEL_KIND_UNSPECIFIED && routes.Routes[0].Subnet == subnet,
		"routes: %v",
		routes,
	)

	s.setWorkerCondition(1, &statepb.WorkerCondition{Tunnel: makeTunnel(2)})
	s.addWorkers(2, 1, func(_ int, worker *api.WorkerSpec) { worker.Runtime = api.Runtime_RUNTIME_CONTAINER })
	s.require(
		s.readRoutes().Settings.GetTunnel() == api.TunnelKind_TUNNEL_KIND_WIREGUARD && s.hasEvent("network.encrypted"),
		"routes: %v",
		s.readRoutes(),
	)
	s.requireDirectoryOfServingTasks()
}

func TestAddressRangeChangesWhileTasksKeepTheirAddresses(t *testing.T) {
	s := newContainerSimulation(t, 1)
	s.deployService(makeNetworkedSpec("web", "v1", 1, 8080))
	firstSubnet := s.readRoutes().Routes[0].Subnet
	updateRange := func(address, prefixLength uint32) (err error) {
		s.runBlock(func(o *Orchestrator) {
			err = o.UpdateNetwork(
				&api.UpdateNetwork{AddressRange: &api.AddressRange{Address: address, PrefixLength: prefixLength}},
			)
		})
		return err
	}
	s.requireContains(updateRange(8<<24, 8).Error(), "is not within")
	s.requireContains(updateRange(0, 0).Error(), "is not within")
	s.requireContains(updateRange(10<<24, 16).Error(), "too small")
	s.requireContains(updateRange(10<<24|1, 12).Error(), "bits set")
	s.requireNoError(updateRange(172<<24|16<<16, 12))
	route := s.readRoutes().Routes[0]
	s.require(route.PreviousSubnet == firstSubnet && route.Subnet == 172<<24|18<<16, "route: %v", route)
	s.requireContains(updateRange(172<<24|16<<16, 13).Error(), "overlaps")
	s.requireRejection(updateRange(10<<24, 12), api.ResultCode_RESULT_CODE_CONFLICT, `service "web" still has a task`)

	s.deployService(makeNetworkedSpec("web", "v2", 1, 8080))
	s.runUntilSettled()
	s.require(s.listEndpoints("web")[0].Address>>24 == 172, "endpoints: %v", s.listEndpoints("web"))
	s.requireNoError(updateRange(10<<24, 12))
	s.requireDirectoryOfServingTasks()
}

func TestProblemBlocksOnlyTheTasksInItsScope(t *testing.T) {
	for scope, expectedCount := range map[api.ProblemScope]uint32{
		api.ProblemScope_PROBLEM_SCOPE_UNSPECIFIED: 3, api.ProblemScope_PROBLEM_SCOPE_SERVICE_NETWORKS: 2,
		api.ProblemScope_PROBLEM_SCOPE_TASK_INTERFACES: 1, api.ProblemScope_PROBLEM_SCOPE_CONTAINERS: 0,
	} {
		s := newContainerSimulation(t, 1)
		s.checked = false
		s.setWorkerCondition(
			0,
			&statepb.WorkerCondition{Problem: &api.WorkerProblem{Scope: scope, Message: "port 7406 is blocked"}},
		)
		networked, plain, host := makeNetworkedSpec(
			"networked",
			"v1",
			1,
			0,
		), makeServiceSpec(
			"plain",
			"v1",
			1,
		), makeServiceSpec(
			"host",
			"v1",
			1,
		)
		plain.Task.UnresolvedImage, host.Task.UnresolvedImage, host.Task.Container = true, true, &api.ContainerSpec{
			HostNetwork: true,
		}
		for _, service := range []*api.ServiceSpec{networked, plain, host} {
			s.deployService(service)
		}
		worker := s.getWorker("worker-0")
		s.require(
			worker.TaskCount == expectedCount && worker.Message == "port 7406 is blocked" &&
				s.hasEvent("worker.problem"),
			"scope %v: %v",
			scope,
			worker,
		)

		s.setWorkerCondition(0, &statepb.WorkerCondition{})
		s.runUntilSettled()
		s.require(
			s.getWorker("worker-0").TaskCount == 3 && s.hasEvent("worker.problem-resolved"),
			"after scope %v: %v",
			scope,
			s.getWorker("worker-0"),
		)
	}
}

func TestFullSubnetLeavesTasksPending(t *testing.T) {
	s := newContainerSimulation(t, 1)
	s.checked = false
	service := makeNetworkedSpec("web", "v1", store.HostNumberCount+1, 0)
	service.Task.CpuMillis, service.Task.MemoryMib = 0, 0
	s.deployService(service)
	s.runSteps(5)
	tasks := s.fleet.store.Workers.Get(0).Tasks.Collect()
	hasNoAddress := func(t *store.Task) bool { return t.Address == 0 }
	s.require(
		len(tasks) == store.HostNumberCount && !slices.ContainsFunc(tasks, hasNoAddress),
		"the worker has %d tasks",
		len(tasks),
	)
}

func TestHostPortAndIngressPortExcludeEachOther(t *testing.T) {
	s := newContainerSimulation(t, 1)
	makeHostPortSpec := func(name string, port uint32) *api.ServiceSpec {
		service := makeNetworkedSpec(name, "v1", 1, 0)
		service.Task.Ports[0].Published = port
		return service
	}
	s.deployService(makeNetworkedSpec("web", "v1", 1, 8080))
	s.deployService(makeHostPortSpec("proxy", 8081))
	s.runBlock(func(o *Orchestrator) {
		_, err := o.DeployService(
			s.nextCommandID(),
			&api.DeployService{Spec: makeHostPortSpec("other", 8080)},
			s.resolveSecret,
		)
		s.requireRejection(err, api.ResultCode_RESULT_CODE_CONFLICT, `8080/tcp is the ingress port of service "web"`)
		_, err = o.DeployService(
			s.nextCommandID(),
			&api.DeployService{Spec: makeNetworkedSpec("other", "v1", 1, 8081)},
			s.resolveSecret,
		)
		s.requireRejection(err, api.ResultCode_RESULT_CODE_CONFLICT, `8081/tcp is a host port of service "proxy"`)
		s.submitDeploy(o, makeNetworkedSpec("proxy", "v1", 1, 8081))
	})
}
