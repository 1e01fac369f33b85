package orchestrator

import (
	"errors"
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestEveryWorkerReceivesAServingTaskOfASharedHostname(t *testing.T) {
	s, service := newContainerSimulation(t, 4), makeNetworkedSpec("web", "v1", 2, 0)
	service.Task.Container = &api.ContainerSpec{Hostname: "shared"}
	s.deployService(service.CloneVT())
	s.runUntilSettled()
	service.Replicas = new(uint32(300))
	s.runBlock(func(o *Orchestrator) { s.submitDeploy(o, service) })
	var violation error
	for firstByte := range 256 {
		servingCount, unreadyCount := s.countSelectedEndpoints(directory.Selection{Scope: "backend", Name: "shared"}, certificate.PublicKey{byte(firstByte)})
		s.require(servingCount+unreadyCount > 0, "the hostname has no endpoint")
		if servingCount == 0 {
			violation = fmt.Errorf("worker %d receives only %d unready tasks", firstByte, unreadyCount)
		}
	}
	knownissue.ExpectFailure(t, "NET-5", violation)
}

func TestChangeOfRuntimeDoesNotDuplicateAMACAddress(t *testing.T) {
	s := newContainerSimulation(t, 1)
	var joining *api.WorkerSpec
	// About half of all byte strings are valid keys.
	for number, isValid := 1, false; !isValid; number++ {
		joining = makeWorkerSpec(number)
		copy(joining.Key, makeWorkerSpec(0).Key[:directory.MACPrefixLength])
		_, err := spec.NormalizeWorker(joining)
		isValid = err == nil
	}
	s.runBlock(func(o *Orchestrator) {
		_, err := o.AddWorker(s.nextCommandID(), joining)
		s.requireNoError(err)
		o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: joining.Key, Runtime: new(api.Runtime_RUNTIME_CONTAINER)})
	})
	var violation error
	if len(s.readRoutes().Routes) == 2 {
		violation = errors.New("two routes have keys with the same first 4 bytes")
	}
	knownissue.ExpectFailure(t, "SEC-1", violation)
}
