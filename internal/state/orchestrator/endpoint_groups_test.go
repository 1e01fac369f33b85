package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// countSelectedEndpoints returns how many serving and unready tasks the worker with workerKey receives for name.
func (s *simulation) countSelectedEndpoints(name directory.Selection, workerKey certificate.PublicKey) (servingCount, unreadyCount int) {
	root, _ := s.fleet.store.Trees.GetDirectory()
	query := directory.Query{Selection: name, WorkerKey: workerKey}
	verified, err := query.Verify(root.GetHash(), query.Prove(root, 0), nil)
	s.requireNoError(err)
	for service := range name.FindContent(verified).ListLeaves() {
		for leaf := range service.Nested.ListLeaves() {
			var endpoint workerpb.DirectoryEndpoint
			s.requireNoError(endpoint.UnmarshalVT(leaf.Value))
			if endpoint.IsUnready {
				unreadyCount++
			} else if !endpoint.IsFallback {
				servingCount++
			}
		}
	}
	return servingCount, unreadyCount
}

func TestEveryWorkerReceivesTheServingTasksOfALargeService(t *testing.T) {
	s := newContainerSimulation(t, 4)
	scaleAndCheck := func(replicaCount uint32, expectsUnready bool) {
		s.runBlock(func(o *Orchestrator) { s.submitDeploy(o, makeNetworkedSpec("web", "v1", replicaCount, 8080)) })
		s.requireDirectoryOfServingTasks()
		for firstByte := range 256 {
			key := certificate.PublicKey{byte(firstByte)}
			servingCount, unreadyCount := s.countSelectedEndpoints(directory.Selection{Scope: "backend", Name: "web"}, key)
			ingressCount, _ := s.countSelectedEndpoints(directory.Selection{Scope: directory.IngressScope, Name: "8080/tcp"}, key)
			s.require(servingCount == 2 && ingressCount == 2 && (unreadyCount > 0) == expectsUnready,
				"at %d replicas, worker %d has %d serving, %d ingress and %d unready endpoints",
				replicaCount, firstByte, servingCount, ingressCount, unreadyCount)
		}
		s.runUntilSettled()
		s.requireDirectoryOfServingTasks()
	}
	s.deployService(makeNetworkedSpec("web", "v1", 2, 8080))
	s.runUntilSettled()
	scaleAndCheck(300, true)
	scaleAndCheck(2, false)
	leafCount := s.fleet.store.Trees.Directory.FindNested("backend").FindNested("web").Len()
	s.require(leafCount == 1, "a service with 2 tasks has %d leaves, expected 1", leafCount)
}

func TestEveryWorkerReceivesAServingTaskOfASharedHostname(t *testing.T) {
	s, service := newContainerSimulation(t, 4), makeNetworkedSpec("web", "v1", 2, 8080)
	service.Task.Container = &api.ContainerSpec{Hostname: "shared"}
	s.deployService(service.CloneVT())
	s.runUntilSettled()
	for _, replicaCount := range []uint32{300, 2} {
		service.Replicas = &replicaCount
		s.runBlock(func(o *Orchestrator) { s.submitDeploy(o, service.CloneVT()) })
		s.requireDirectoryOfServingTasks()
		for firstByte := range 256 {
			servingCount, _ := s.countSelectedEndpoints(directory.Selection{Scope: "backend", Name: "shared"}, certificate.PublicKey{byte(firstByte)})
			s.require(servingCount == 2, "at %d replicas, worker %d receives %d serving tasks", replicaCount, firstByte, servingCount)
		}
		s.runUntilSettled()
		s.requireDirectoryOfServingTasks()
		endpointCount := len(s.listEndpointAddresses("backend", "shared"))
		s.require(endpointCount == int(replicaCount), "the hostname has %d endpoints, expected %d", endpointCount, replicaCount)
	}
	s.require(s.fleet.store.Trees.Directory.FindNested(directory.HostGroupsScope) == nil, "the groups outlast the scale-down")
}
