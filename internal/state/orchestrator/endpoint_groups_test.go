package orchestrator

import (
	"testing"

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
