package orchestrator

import (
	"maps"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func newContainerSimulation(t reporter, workerCount int) *simulation {
	s := newSimulation(t)
	s.addWorkers(0, workerCount, func(_ int, worker *api.WorkerSpec) { worker.Runtime = api.Runtime_RUNTIME_CONTAINER })
	return s
}

func makeNetworkedSpec(name, image string, replicas, ingressPort uint32) *api.ServiceSpec {
	service := makeServiceSpec(name, image, replicas)
	service.Task.UnresolvedImage = true
	service.Task.Networks = []*api.NetworkAttachment{{Name: "backend", Aliases: []string{"Alias"}}}
	service.Task.Ports = []*api.Port{{Target: 80, Ingress: ingressPort}}
	return service
}

// listEndpointAddresses verifies the directory, and returns the addresses of the serving tasks under a name.
func (s *simulation) listEndpointAddresses(scope, name string) map[uint64]uint32 {
	root, path := s.fleet.store.Trees.GetDirectory()
	s.requireNoError(certificate.VerifyMerkleProof(s.fleet.store.Trees.AssignmentsRoot(), directory.EncodeRootLeaf(root.GetHash()), path))
	addresses := map[uint64]uint32{}
	for service := range root.FindNested(scope).FindNested(name).ListLeaves() {
		for leaf := range service.Nested.ListLeaves() {
			var endpoint workerpb.DirectoryEndpoint
			if s.requireNoError(endpoint.UnmarshalVT(leaf.Value)); !endpoint.IsFallback {
				addresses[directory.DecodeID(leaf.Key)] = endpoint.Address
			}
		}
	}
	return addresses
}

func (s *simulation) requireDirectoryOfServingTasks() {
	expected := map[uint64]uint32{}
	for index := range newReader(s.fleet).ListWorkers() {
		assignment, encoded, path := newReader(s.fleet).GetAssignment(index)
		s.requireNoError(certificate.VerifyMerkleProof(s.fleet.store.Trees.AssignmentsRoot(), encoded, path))
		for _, assigned := range assignment.Tasks {
			if s.fleet.store.FindTask(assigned.Id).IsServing() {
				expected[assigned.Id] = assigned.Address
			}
		}
	}
	for _, name := range [][2]string{{"backend", "web"}, {"backend", "alias"}, {directory.IngressScope, "8080/tcp"}} {
		actual := s.listEndpointAddresses(name[0], name[1])
		s.require(maps.Equal(actual, expected), "%s has the endpoints %v, expected %v", name, actual, expected)
	}
	loaded, err := decodeSnapshot(encodeSnapshot(s.fleet))
	s.requireNoError(err)
	s.require(loaded.store.Trees.AssignmentsRoot() == s.fleet.store.Trees.AssignmentsRoot(), "a snapshot changes the assignments root")
}

func TestDirectoryFollowsTheServingTasks(t *testing.T) {
	s := newContainerSimulation(t, 4)
	for _, change := range []func(*Orchestrator){
		func(o *Orchestrator) { s.submitDeploy(o, makeNetworkedSpec("web", "v1", 5, 8080)) },
		func(o *Orchestrator) { s.submitDeploy(o, makeNetworkedSpec("web", "v2", 6, 8080)) },
		func(o *Orchestrator) { s.submitAvailability(o, "worker-1", api.Availability_AVAILABILITY_DRAIN) },
		func(o *Orchestrator) { o.SetWorkerDown(2) },
		func(o *Orchestrator) {
			_, err := o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: "worker-0", Force: true})
			s.requireNoError(err)
		},
	} {
		s.runBlock(change)
		for range 40 {
			s.requireDirectoryOfServingTasks()
			s.runStep(1000)
		}
		s.require(len(s.listEndpointAddresses("backend", "web")) >= 4, "the service has fewer than 4 endpoints")
	}
	encoded, path := s.fleet.store.Trees.GetFinalAssignment(certificate.PublicKey(makeWorkerSpec(0).Key))
	s.requireNoError(certificate.VerifyMerkleProof(s.fleet.store.Trees.AssignmentsRoot(), encoded, path))
	s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "web"}))
	})
	s.require(s.fleet.store.Trees.Directory.Len() == 1, "the directory has %d scopes, expected only the routes", s.fleet.store.Trees.Directory.Len())
}

func TestIngressPortBelongsToOneService(t *testing.T) {
	s := newContainerSimulation(t, 1)
	s.runBlock(func(o *Orchestrator) {
		s.submitDeploy(o, makeNetworkedSpec("web", "v1", 1, 8080))
		_, err := o.DeployService(s.nextCommandID(), &api.DeployService{Spec: makeNetworkedSpec("other", "v1", 1, 8080)}, s.resolveSecret)
		s.requireRejection(err, api.ResultCode_RESULT_CODE_CONFLICT, `8080/tcp belongs to service "web"`)
		s.submitDeploy(o, makeNetworkedSpec("web", "v1", 1, 8081))
	})
	s.runUntilSettled()
	s.runBlock(func(o *Orchestrator) {
		s.submitDeploy(o, makeNetworkedSpec("other", "v1", 1, 8080))
		_, err := o.RollbackService(s.nextCommandID(), &api.RollbackService{Name: "web"}, s.resolveSecret)
		s.requireRejection(err, api.ResultCode_RESULT_CODE_CONFLICT, `8080/tcp belongs to service "other"`)
	})
}

func TestAddressIsReusedOnlyAfterAllOthers(t *testing.T) {
	s := newContainerSimulation(t, 1)
	s.deployService(makeNetworkedSpec("web", "v1", 1, 0))
	o, counts := s.fleet.Fork(), map[uint32]int{}
	running := o.store.Workers.Get(0).Tasks.Collect()[0]
	for range 2 * (store.HostNumberCount - 1) {
		counts[o.store.AllocateAddress(0, running.Template.Spec)]++
	}
	for address, count := range counts {
		hostNumber := address - o.store.GetSubnet(0)
		s.require(count == 2 && address != running.Address && hostNumber > 1 && hostNumber < directory.SubnetSize-1, "host number %d is allocated %d times", hostNumber, count)
	}
}
