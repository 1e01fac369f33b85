package orchestrator

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// makeSimilarWorkerSpec returns a worker whose key starts with prefixLength bytes of the key of worker-0.
func makeSimilarWorkerSpec(runtime api.Runtime, prefixLength int) *api.WorkerSpec {
	// About half of all byte strings are valid keys.
	for number := 2; ; number++ {
		joining := makeWorkerSpec(number)
		joining.Runtime = runtime
		copy(joining.Key, makeWorkerSpec(0).Key[:prefixLength])
		if _, err := spec.NormalizeWorker(joining); err == nil {
			return joining
		}
	}
}

func (s *simulation) addWorker(joining *api.WorkerSpec) {
	s.runBlock(func(o *Orchestrator) {
		_, err := o.AddWorker(s.nextCommandID(), joining)
		s.requireNoError(err)
	})
}

// getMACSuffix returns the kind and the bytes of the MAC address in the route with routeID.
func getMACSuffix(routeID []byte) string {
	keyPrefix, index := directory.DecodeRouteID(routeID)
	if index != nil {
		return "index " + string(index)
	}
	return "key " + string(keyPrefix[:directory.MACPrefixLength])
}

func TestKeyWithThePrefixOfAnotherWorkerDoesNotEnrol(t *testing.T) {
	for _, test := range []struct {
		level        reporter
		runtime      api.Runtime
		prefixLength int
		isRejected   bool
	}{
		{t, api.Runtime_RUNTIME_CONTAINER, 12, true},
		{t, api.Runtime_RUNTIME_CONTAINER, 11, false},
		{level4Reporter{t}, api.Runtime_RUNTIME_CONTAINER, 4, true},
		{level4Reporter{t}, api.Runtime_RUNTIME_CONTAINER, 3, false},
		{t, makeWorkerSpec(0).Runtime, 12, true},
		{t, makeWorkerSpec(0).Runtime, 11, false},
	} {
		s := newContainerSimulation(test.level, 2)
		s.runBlock(func(o *Orchestrator) {
			_, err := o.AddWorker(s.nextCommandID(), makeSimilarWorkerSpec(test.runtime, test.prefixLength))
			s.require((err != nil) == test.isRejected && (err == nil || strings.Contains(err.Error(), `worker "worker-0"`)), "%+v: %v", test, err)
		})
	}
}

func TestChangeOfRuntimeDoesNotDuplicateAMACAddressAtLevel4(t *testing.T) {
	s := newContainerSimulation(level4Reporter{t}, 1)
	joining := makeSimilarWorkerSpec(makeWorkerSpec(0).Runtime, directory.MACPrefixLength)
	s.addWorker(joining)
	s.runBlock(func(o *Orchestrator) {
		o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: joining.Key, Runtime: new(api.Runtime_RUNTIME_CONTAINER)})
	})
	s.require(len(s.readRoutes().Routes) == 1, "two routes have keys with the same first 4 bytes")
	st := s.fleet.store
	s.require(st.AwaitsRuntimeApproval(st.Workers.Get(1)), "the worker gets tasks of a runtime that its agent lacks")
	s.require(!st.NeedsCondition(1, &statepb.WorkerCondition{Runtime: new(api.Runtime_RUNTIME_CONTAINER)}), "the managers would report the condition without end")
}

func TestOnlyTheLaterOfTwoSimilarKeysGetsAnotherMACAddress(t *testing.T) {
	for _, runtime := range []api.Runtime{api.Runtime_RUNTIME_CONTAINER, makeWorkerSpec(0).Runtime} {
		s := newContainerSimulation(t, 1)
		first, joining := s.readRoutes().Routes[0], makeSimilarWorkerSpec(runtime, directory.MACPrefixLength)
		s.addWorker(joining)
		s.runBlock(func(o *Orchestrator) {
			o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: joining.Key, Runtime: new(api.Runtime_RUNTIME_CONTAINER)})
		})
		s.setWorkerCondition(0, &statepb.WorkerCondition{CpuMillis: 1000})
		routes := s.readRoutes().Routes
		s.require(routes[0].EqualVT(first), "the route of the earlier worker has changed to %v", routes[0])
		s.require(getMACSuffix(routes[1].KeyPrefix) == "index \x00\x00\x00\x01", "the later worker has the route %v", routes[1])

		s.runBlock(func(o *Orchestrator) {
			_, err := o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: "worker-0", Force: true})
			s.requireNoError(err)
		})
		s.require(s.readRoutes().Routes[0].EqualVT(routes[1]), "the removal of the earlier worker has changed the route of the later one")
	}
}

func TestOutdatedAgentThatWouldMissItsRouteIsImpaired(t *testing.T) {
	s, joining := newContainerSimulation(t, 1), makeSimilarWorkerSpec(api.Runtime_RUNTIME_CONTAINER, directory.MACPrefixLength)
	s.addWorker(joining)
	for _, isOutdated := range []bool{true, false} {
		tunnel := makeTunnel(1)
		tunnel.SendsTaskNumbers = !isOutdated
		s.runBlock(func(o *Orchestrator) {
			o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: joining.Key, Tunnel: tunnel})
		})
		problem := s.fleet.store.Workers.Get(1).Problem
		s.require((problem.GetScope() == api.ProblemScope_PROBLEM_SCOPE_SERVICE_NETWORKS) == isOutdated, "isOutdated is %v, and the problem %v", isOutdated, problem)
	}
}

// listRandomKeys returns store.MaxWorkers byte strings, of which about half are valid keys.
func listRandomKeys() [][]byte {
	random := rand.NewChaCha8([32]byte{})
	return lo.Times(store.MaxWorkers, func(int) []byte {
		key := make([]byte, 32)
		_, _ = random.Read(key)
		return key
	})
}

// requireDistinctMACAddresses enrols a container worker for each of keys, whose middle byte it changes until the key is valid.
func requireDistinctMACAddresses(t reporter, keys [][]byte) {
	s := newSimulation(t)
	s.checked = false
	s.runBlock(func(o *Orchestrator) {
		for number, key := range keys {
			joining := &api.WorkerSpec{
				Name: "worker-" + strconv.Itoa(number), Key: key, Region: "east", Address: "host.test",
				CpuMillis: 1000, MemoryMib: 1024, Runtime: api.Runtime_RUNTIME_CONTAINER,
			}
			_, err := o.AddWorker(s.nextCommandID(), joining)
			for attempt := 0; attempt < 256 && err != nil && rejection.GetCode(err) == api.ResultCode_RESULT_CODE_INVALID; attempt++ {
				key[16]++
				_, err = o.AddWorker(s.nextCommandID(), joining)
			}
			s.requireNoError(err)
		}
	})
	suffixes, indexMACCount := map[string]bool{}, 0
	for w := range s.fleet.store.ListContainerWorkers() {
		suffixes[getMACSuffix(directory.EncodeRouteID(w.Spec.Key, w.Index, w.HasIndexMAC))] = true
		indexMACCount += store.CountIf(w.HasIndexMAC)
	}
	s.require(len(suffixes) == len(keys), "%d workers have %d MAC addresses", len(keys), len(suffixes))
	s.require(indexMACCount > 0, "no two keys have collided")
}

// This test omits the keys whose first 3 bytes are unique. BenchmarkEnrolmentOfRandomKeys has all.
func TestRandomKeysOfTheLargestFleetEnrolWithDistinctMACAddresses(t *testing.T) {
	keys, getPrefix := listRandomKeys(), func(key []byte) [3]byte { return [3]byte(key) }
	counts := lo.CountValuesBy(keys, getPrefix)
	requireDistinctMACAddresses(t, lo.Filter(keys, func(key []byte, _ int) bool { return counts[getPrefix(key)] > 1 }))
}

func BenchmarkEnrolmentOfRandomKeys(b *testing.B) {
	for b.Loop() {
		requireDistinctMACAddresses(b, listRandomKeys())
	}
}
