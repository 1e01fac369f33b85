package orchestrator

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/query"
	"github.com/quorate/quorate/internal/state/store"
)

func TestRejectedOperationsChangeNothing(t *testing.T) {
	s, _ := newRolloutSimulation(t, 2, nil)
	s.deployService(&api.ServiceSpec{Name: "agent", Global: true, Task: &api.TaskSpec{Image: "v1"}})
	var id certificate.Hash
	deploy := func(mode api.WriteMode, service *api.ServiceSpec) func(*Orchestrator) error {
		return func(o *Orchestrator) error {
			_, err := o.DeployService(id, &api.DeployService{Spec: service, Mode: mode}, s.resolveSecret)
			return err
		}
	}
	scale := func(name string, replicas uint32) func(*Orchestrator) error {
		return func(o *Orchestrator) error {
			_, err := o.ScaleService(id, &api.ScaleService{Name: name, Replicas: replicas})
			return err
		}
	}
	addWorker := func(name string, keyNumber int) func(*Orchestrator) error {
		return func(o *Orchestrator) error {
			_, err := o.AddWorker(id, &api.WorkerSpec{Name: name, Key: makeWorkerSpec(keyNumber).GetKey()})
			return err
		}
	}
	update := func(operation *api.UpdateWorker) func(*Orchestrator) error {
		return func(o *Orchestrator) error { return o.UpdateWorker(id, operation) }
	}
	const invalid, missing = api.ResultCode_RESULT_CODE_INVALID, api.ResultCode_RESULT_CODE_NOT_FOUND
	const conflict, quota = api.ResultCode_RESULT_CODE_CONFLICT, api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED
	withSecret := &api.ServiceSpec{Name: "web", Task: &api.TaskSpec{Image: "v2", Secrets: []*api.SecretReference{{Name: "key"}}}}

	_, _, emptyHash := s.executeBlock(s.fleet, func(o *Orchestrator) *Orchestrator { return o })
	for _, test := range []struct {
		operation func(*Orchestrator) error
		code      api.ResultCode
		message   string
	}{
		{deploy(0, nil), invalid, `service name "" is invalid`},
		{deploy(9, makeServiceSpec("web", "v2", 1)), invalid, "unknown write mode 9"},
		{deploy(api.WriteMode_WRITE_MODE_CREATE, makeServiceSpec("web", "v2", 1)), conflict, "already exists"},
		{deploy(api.WriteMode_WRITE_MODE_UPDATE, makeServiceSpec("new", "v2", 1)), missing, "does not exist"},
		{deploy(0, makeServiceSpec("agent", "v2", 1)), conflict, "between replicated and global"},
		{deploy(0, withSecret), missing, `secret "key" does not exist`},
		{deploy(0, makeServiceSpec("new", "v1", math.MaxUint32)), quota, "4294967295 replicas exceed the quota of 250000"},
		{scale("web", store.MaxServiceReplicas+1), quota, "250001 replicas exceed"},
		{scale("agent", 2), invalid, "cannot be scaled"},
		{scale("no\x1b[2J", 2), missing, `service "no\x1b[2J" does not exist`},
		{func(o *Orchestrator) error { return o.RemoveService(id, nil) }, missing, "does not exist"},
		{func(o *Orchestrator) error { return o.RebalanceService(id, &api.RebalanceService{Name: "agent"}) }, invalid, "cannot be rebalanced"},
		{addWorker("worker-0", 9), conflict, "already exists"},
		{addWorker("new", 0), conflict, `already belongs to worker "worker-0"`},
		{update(&api.UpdateWorker{Name: "nobody"}), missing, "does not exist"},
		{update(&api.UpdateWorker{Name: "worker-0", Availability: new(api.Availability(7))}), invalid, "unknown availability 7"},
		{update(&api.UpdateWorker{Name: "worker-0", Availability: new(drain), RemoveLabels: []string{"disk"}}), missing, `has no label "disk"`},
	} {
		_, _, hash := s.executeBlock(s.fleet, func(o *Orchestrator) *Orchestrator {
			s.requireRejection(test.operation(o), test.code, test.message)
			return o
		})
		s.require(hash == emptyHash, "the rejection %q wrote to the state", test.message)
	}
}

func TestTotalQuotasAreFreedByRemoval(t *testing.T) {
	checkTotalQuota(newSimulation(t), 4_000_000)
	checkTotalQuota(newSimulation(level4Reporter{t}), 1_000_000)
}

func checkTotalQuota(s *simulation, quota int) {
	s.runBlock(func(o *Orchestrator) {
		for number := range quota / store.MaxServiceReplicas {
			s.submitDeploy(o, makeServiceSpec(fmt.Sprint(number), "v1", store.MaxServiceReplicas))
		}
		_, err := o.DeployService(s.nextCommandID(), &api.DeployService{Spec: makeServiceSpec("more", "v1", 1)}, s.resolveSecret)
		s.requireRejection(err, api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, fmt.Sprintf("would have %d replicas", quota+1))
		s.requireNoError(o.RemoveService(s.nextCommandID(), &api.RemoveService{Name: "0"}))
		s.submitDeploy(o, makeServiceSpec("more", "v1", 1))
	})
	s.requireContains(s.getService("more").GetPendingReason(), "the cluster has no workers")
}

func TestGlobalServiceAndSpecSizeQuotas(t *testing.T) {
	s := newSimulation(t)
	s.runBlock(func(o *Orchestrator) {
		service := &api.ServiceSpec{Global: true, Task: &api.TaskSpec{Image: "v1"}}
		for number := range store.MaxGlobalServices {
			service.Name = fmt.Sprint(number)
			s.submitDeploy(o, service)
		}
		service.Name = "more"
		_, err := o.DeployService(s.nextCommandID(), &api.DeployService{Spec: service}, s.resolveSecret)
		s.requireRejection(err, api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "quota of 256 global services")

		o.store.Totals.SpecBytes = store.MaxTotalSpecBytes
		_, err = o.DeployService(s.nextCommandID(), &api.DeployService{Spec: makeServiceSpec("more", "v1", 1)}, s.resolveSecret)
		s.requireRejection(err, api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "quota of 256 MiB")
	})
}

// newMixedSimulation has running, pending, stopping and exited tasks, a rollout and a drain.
func newMixedSimulation(t reporter) *simulation {
	s, service := newRolloutSimulation(t, 5, &api.UpdatePolicy{StartFirst: true})
	s.secretVersions["key"] = 1
	limited := makeServiceSpec("shop_api", "v1", 7)
	limited.Stack, limited.Placement = "shop", &api.Placement{MaxReplicasPerWorker: 1}
	limited.Task.Secrets = []*api.SecretReference{{Name: "key"}}
	s.deployService(limited)
	s.deployService(makeServiceSpec("job", "crash", 2))
	s.deployService(&api.ServiceSpec{Name: "agent", Global: true, Task: &api.TaskSpec{Image: "v1"}})
	s.runStep(100)
	s.deployImage(service, "v2")
	s.setAvailability("worker-2", drain)
	s.scaleService("web", 4)
	return s
}

func TestPagesAddUpToTheWholeResponse(t *testing.T) {
	s := newMixedSimulation(t)
	for _, query := range []*api.Query{
		{Kind: api.QueryKind_QUERY_KIND_SERVICES}, {Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: "shop_api"},
		{Kind: api.QueryKind_QUERY_KIND_TASKS}, {Kind: api.QueryKind_QUERY_KIND_TASKS, Stack: "shop"},
		{Kind: api.QueryKind_QUERY_KIND_TASKS, Worker: "worker-0"}, {Kind: api.QueryKind_QUERY_KIND_WORKERS},
		{Kind: api.QueryKind_QUERY_KIND_ENDPOINTS}, {Kind: api.QueryKind_QUERY_KIND_WORKERS, Workers: []string{"worker-1", "worker-0"}},
	} {
		whole := s.readAllPages(query)
		for query.Limit = 1; query.Limit <= 3; query.Limit++ {
			s.require(s.readAllPages(query).EqualVT(whole), "the pages of %v differ from the whole response", query)
		}
		query.Limit = 1
		s.require(newReader(s.fleet).Query(query, "").GetNextPageToken() != nil, "%v fits on a page of one item", query)
	}
}

func TestQueriesHonorTheReadersPrefix(t *testing.T) {
	s := newMixedSimulation(t)
	for _, query := range []*api.Query{
		{Kind: api.QueryKind_QUERY_KIND_SERVICES}, {Kind: api.QueryKind_QUERY_KIND_TASKS}, {Kind: api.QueryKind_QUERY_KIND_WORKERS},
		{Kind: api.QueryKind_QUERY_KIND_TASKS, Worker: "worker-0"}, {Kind: api.QueryKind_QUERY_KIND_ENDPOINTS},
	} {
		encoded := api.Encode(newReader(s.fleet).Query(query, "shop_"))
		s.require(bytes.Contains(encoded, []byte("shop_api")) && !bytes.Contains(encoded, []byte("web")), "%v returns %q", query, encoded)
	}
	for code, query := range map[api.ResultCode]*api.Query{
		api.ResultCode_RESULT_CODE_PERMISSION_DENIED: {Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: "web"},
		api.ResultCode_RESULT_CODE_NOT_FOUND:         {Kind: api.QueryKind_QUERY_KIND_TASKS, Service: "shop_missing"},
		api.ResultCode_RESULT_CODE_INVALID:           {Kind: api.QueryKind_QUERY_KIND_TASKS, PageToken: []byte{1}},
	} {
		s.require(newReader(s.fleet).Query(query, "shop_").GetCode() == code, "%v returns %v", query, newReader(s.fleet).Query(query, "shop_"))
	}
	token := append(bytes.Repeat([]byte{0xff}, query.PageTokenHeaderBytes), "web"...)
	for token[0] = 0; token[0] < 6; token[0]++ {
		result := newReader(s.fleet).Query(&api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, PageToken: token}, "")
		s.require(result.GetNextPageToken() == nil, "a token past the end yields another page")
	}
}

func TestDamagedSnapshotIsRefusedWithoutPanic(t *testing.T) {
	s := newMixedSimulation(t)
	snapshot := encodeSnapshot(s.fleet)
	for offset := range snapshot {
		_, err := decodeSnapshot(snapshot[:offset])
		s.require(err != nil, "a snapshot truncated at %d is accepted", offset)
		// The caller's checksum finds damage that leaves the references intact.
		damaged := slices.Clone(snapshot)
		damaged[offset] ^= 1 << (offset % 8)
		if o, err := decodeSnapshot(damaged); err == nil {
			newReader(o).Query(&api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS}, "")
		}
	}
}

func TestOneVersionServesConcurrentForksAndReaders(t *testing.T) {
	s := newMixedSimulation(t)
	statusUpdates, snapshot := s.listStatusUpdates(), encodeSnapshot(s.fleet)
	var hashes [4]certificate.Hash
	var group sync.WaitGroup
	for index := range hashes {
		group.Go(func() {
			newReader(s.fleet).Query(&api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS}, "")
			_, _, hashes[index] = s.executeBlock(s.fleet, func(o *Orchestrator) *Orchestrator {
				for _, statusUpdate := range statusUpdates {
					o.ApplyStatusUpdate(statusUpdate)
				}
				_, _ = o.ScaleService(certificate.Hash{1}, &api.ScaleService{Name: "web", Replicas: 50})
				return o
			})
			encodeSnapshot(s.fleet)
		})
	}
	group.Wait()
	s.require(len(slices.Compact(hashes[:])) == 1 && bytes.Equal(snapshot, encodeSnapshot(s.fleet)), "concurrent forks interfere")
}

// Replicas that run different releases must compute the same hashes. A change that alters these values, such as a
// new record field, cost or tie-break, needs a new feature level.
func TestGoldenHashes(t *testing.T) {
	s := newMixedSimulation(level1Reporter{t})
	s.checked = false
	s.deployService(makeServiceSpec("large", "v1", 1000))
	s.runStep(250)
	for name, test := range map[string]struct {
		actual   certificate.Hash
		expected string
	}{
		"writes":           {s.hash, "94520691f4d0a3a2d6faa6a11f12d4b2b17056249b485ff8fd2d8c7490057f17"},
		"assignments root": {s.fleet.store.Trees.AssignmentsRoot(), "45f49573c9613306799ce4c6f388370d46fa71ab43976241d577c97b29efe3a2"},
		"snapshot":         {sha256.Sum256(encodeSnapshot(s.fleet)), "02e5b17b4808f3d639cbc7ae068a65b0bdf51be3832d58a661489c84adac8825"},
	} {
		if test.actual.String() != test.expected {
			t.Errorf("the hash of the %s is %s, expected %s", name, test.actual, test.expected)
		}
	}
}

func TestQuerySelectsServicesByPrefixAndSecret(t *testing.T) {
	s := newRegionalSimulation(t, 2)
	s.secretVersions["password"] = 1
	for _, name := range []string{"blog_web", "shop_db", "shop_web", "shopping"} {
		service := makeServiceSpec(name, "v1", 1)
		if strings.HasSuffix(name, "web") {
			service.Task.Secrets = []*api.SecretReference{{Name: "password"}}
		}
		s.deployService(service)
	}
	for _, test := range []struct{ readerPrefix, prefix, secret, expected string }{
		{"", "shop_", "", "shop_db shop_web"},
		{"", "", "password", "blog_web shop_web"},
		{"shop", "", "password", "shop_web"},
		{"shop_web", "shop_", "", "shop_web"},
		{"blog", "shop_", "", ""},
	} {
		var names []string
		query := &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES, ServicePrefix: test.prefix, Secret: test.secret}
		for _, info := range newReader(s.fleet).Query(query, test.readerPrefix).GetServices() {
			names = append(names, info.GetSpec().GetName())
		}
		s.require(strings.Join(names, " ") == test.expected, "%+v selects %q", test, names)
	}
}
