package orchestrator

import (
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestKeyWithThePrefixOfAnotherWorkerDoesNotEnrol(t *testing.T) {
	for _, test := range []struct {
		runtime      api.Runtime
		prefixLength int
		isRejected   bool
	}{
		{api.Runtime_RUNTIME_CONTAINER, 12, true},
		{api.Runtime_RUNTIME_CONTAINER, 4, true},
		{api.Runtime_RUNTIME_CONTAINER, 3, false},
		{makeWorkerSpec(0).Runtime, 12, true},
		{makeWorkerSpec(0).Runtime, 11, false},
	} {
		s := newContainerSimulation(t, 2)
		var joining *api.WorkerSpec
		// About half of all byte strings are valid keys.
		for number, isValid := 2, false; !isValid; number++ {
			joining = makeWorkerSpec(number)
			joining.Runtime = test.runtime
			copy(joining.Key, makeWorkerSpec(0).Key[:test.prefixLength])
			_, err := spec.NormalizeWorker(joining)
			isValid = err == nil
		}
		s.runBlock(func(o *Orchestrator) {
			_, err := o.AddWorker(s.nextCommandID(), joining)
			s.require((err != nil) == test.isRejected && (err == nil || strings.Contains(err.Error(), `worker "worker-0"`)), "%+v: %v", test, err)
		})
	}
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
	s.require(len(s.readRoutes().Routes) == 1, "two routes have keys with the same first 4 bytes")
	st := s.fleet.store
	s.require(st.AwaitsRuntimeApproval(st.Workers.Get(1)), "the worker gets tasks of a runtime that its agent lacks")
	s.require(!st.NeedsCondition(1, &statepb.WorkerCondition{Runtime: new(api.Runtime_RUNTIME_CONTAINER)}), "the managers would report the condition without end")
}
