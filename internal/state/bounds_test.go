package state

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/stretchr/testify/require"
)

func buildAddBounded(name string, role api.Role, prefix string, bounds *api.OperatorBounds) *api.Operation {
	operation := buildAddOperator(name, role, prefix)
	operation.GetAddOperator().Bounds = bounds
	return operation
}

func buildUpdateOperator(update *api.UpdateOperator) *api.Operation {
	return &api.Operation{Kind: &api.Operation_UpdateOperator{UpdateOperator: update}}
}

func buildSuspend(name string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_SuspendOperator{SuspendOperator: &api.SuspendOperator{Name: name}}}
}

func buildEditedDeploy(name string, replicas uint32, edit func(*api.ServiceSpec)) *api.Operation {
	operation := buildDeploy(name, replicas)
	edit(operation.GetDeployService().Spec)
	return operation
}

func buildRollbackTo(name string, revision uint64) *api.Operation {
	return &api.Operation{Kind: &api.Operation_RollbackService{RollbackService: &api.RollbackService{Name: name, Revision: revision}}}
}

func setGlobal(spec *api.ServiceSpec) { spec.Global, spec.Replicas = true, nil }

func setCPUMillis(millis uint32) func(*api.ServiceSpec) {
	return func(spec *api.ServiceSpec) { spec.Task.CpuMillis = millis }
}

func TestDefaultQuotasLeaveRoomForOthers(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("shop", roleScaler, "shop-"), buildAddOperator("any", roleDeployer, ""), buildDeploy("shop-a", 1), buildDeploy("shop-b", 1))
	c.expectResult("shop", codeQuota, `250001 replicas, and the quota of operator "shop" is 1000`, buildScale("shop-a", store.MaxServiceReplicas))
	c.expectResult("shop", codeApplied, "", buildScale("shop-a", 999))
	c.expectResult("shop", codeQuota, "1001 replicas", buildScale("shop-b", 2))
	// Only the outcome of a command counts.
	c.expectResult("shop", codeApplied, "", buildScale("shop-b", 999), buildScale("shop-a", 1))
	// An administrator has no quota, and a key that is above its own can still reduce the usage.
	c.applyOperations(buildScale("shop-a", 5000))
	c.expectResult("shop", codeApplied, "", buildScale("shop-a", 4000))
	c.expectResult("shop", codeQuota, "5000 replicas", buildScale("shop-a", 4001))

	for number := range 14 {
		c.expectResult("any", codeApplied, "", buildDeploy(fmt.Sprint("s", number), 250_000))
	}
	c.expectResult("any", codeQuota, "only an administrator may exceed 3600000", buildDeploy("d", 100_000))
	c.applyOperations(buildDeploy("d", 200_000))

	c = newClusterAtLevel(t, 4)
	c.applyOperations(buildAddOperator("any", roleDeployer, ""))
	c.expectResult("any", codeApplied, "", buildDeploy("a", 250_000), buildDeploy("b", 250_000), buildDeploy("c", 250_000))
	c.expectResult("any", codeQuota, "only an administrator may exceed 900000", buildDeploy("d", 150_001))
	c.applyOperations(buildDeploy("d", 200_000))

	c = newCluster(t)
	c.applyOperations(buildAddWorker("w0"), buildAddWorker("w1"), buildAddOperator("shop", roleScaler, "shop-"), buildEditedDeploy("shop-a", 1, setCPUMillis(1000)))
	c.expectResult("shop", codeQuota, "65000 reserved CPU millis", buildScale("shop-a", 65))
	c.expectResult("shop", codeApplied, "", buildScale("shop-a", 64))
}

func TestQuotaCoversEveryOperation(t *testing.T) {
	setImage := func(spec *api.ServiceSpec) { spec.Task.Image = "next" }
	for name, run := range map[string]func(*cluster){
		"global service": func(c *cluster) {
			c.expectResult("team", codeApplied, "", buildDeploy("t-a", 8))
			c.expectResult("team", codeQuota, "11 replicas", buildEditedDeploy("t-b", 0, setGlobal))
		},
		"rollback to a larger reservation": func(c *cluster) {
			c.expectResult("team", codeApplied, "", buildEditedDeploy("t-a", 1, setCPUMillis(4000)))
			c.settleTasks()
			c.expectResult("team", codeApplied, "", buildDeploy("t-a", 1))
			c.settleTasks()
			c.expectResult("team", codeApplied, "", buildScale("t-a", 2))
			c.expectResult("team", codeQuota, "8000 reserved CPU", buildRollbackTo("t-a", 1))
		},
		"scale during an update to a smaller reservation": func(c *cluster) {
			c.expectResult("team", codeApplied, "", buildEditedDeploy("t-a", 1, setCPUMillis(4000)))
			c.settleTasks()
			c.expectResult("team", codeQuota, "8000 reserved CPU", buildDeploy("t-a", 1), buildScale("t-a", 2))
		},
		"replicas that a rollback would restore": func(c *cluster) {
			c.expectResult("team", codeApplied, "", buildDeploy("t-a", 10))
			c.settleTasks()
			c.expectResult("team", codeApplied, "", buildEditedDeploy("t-a", 1, setImage))
			c.expectResult("team", codeQuota, "11 replicas", buildDeploy("t-b", 1))
			c.settleTasks()
			c.expectResult("team", codeApplied, "", buildDeploy("t-b", 9))
		},
		"tasks that are slow to stop": func(c *cluster) {
			for range 2 {
				c.expectResult("team", codeApplied, "", buildDeploy("t-a", 10))
				c.expectResult("team", codeApplied, "", buildRemoveService("t-a"))
			}
			c.expectResult("team", codeQuota, "20 stopping tasks", buildDeploy("t-a", 1))
			c.settleTasks()
			c.expectResult("team", codeApplied, "", buildDeploy("t-a", 10))
		},
		"services whose removal is in progress": func(c *cluster) {
			c.expectResult("team", codeApplied, "", buildDeploy("t-a", 1), buildDeploy("t-b", 1), buildDeploy("t-c", 1))
			c.expectResult("team", codeQuota, "4 services", buildRemoveService("t-a"), buildDeploy("t-a", 1))
		},
		"secrets": func(c *cluster) {
			c.expectResult("team", codeApplied, "", c.buildPutSecret("t-a", "1"), c.buildPutSecret("t-a", "2"))
			c.expectResult("team", codeQuota, "2 secrets", c.buildPutSecret("t-b", "1"))
		},
		"new bounds": func(c *cluster) {
			c.expectResult("team", codeDenied, "needs the role admin", buildUpdateOperator(&api.UpdateOperator{Name: "team", Bounds: &api.OperatorBounds{}}))
			c.applyOperations(buildUpdateOperator(&api.UpdateOperator{Name: "team", Bounds: &api.OperatorBounds{ReplicaQuota: 20}}))
			c.expectResult("team", codeApplied, "", buildDeploy("t-a", 20))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.applyOperations(buildAddWorker("w0"), buildAddWorker("w1"), buildAddWorker("w2"),
				buildAddBounded("team", roleDeployer, "t-", &api.OperatorBounds{ReplicaQuota: 10, ServiceQuota: 3, SecretQuota: 1, CpuMillisQuota: 4000}))
			run(c)
		})
	}
}

func TestReplicaRangeBindsAScaler(t *testing.T) {
	c := newCluster(t)
	bounds := &api.OperatorBounds{MinReplicas: 2, MaxReplicas: 5}
	c.applyOperations(buildAddBounded("scaler", roleScaler, "", bounds), buildDeploy("web", 3))
	for replicas, code := range []api.ResultCode{codeDenied, codeDenied, codeApplied, codeApplied, codeApplied, codeApplied, codeDenied} {
		c.expectResult("scaler", code, "", buildScale("web", uint32(replicas)))
	}
	require.Equal(t, uint32(5), c.getService("web").Spec.GetReplicas(), "replicas")
	c.expectResult("root", codeInvalid, "cannot bind it", buildAddBounded("other", roleDeployer, "", bounds))
	c.expectResult("root", codeInvalid, "only a scaler or a deployer", buildAddBounded("other", roleAdmin, "", &api.OperatorBounds{ReplicaQuota: 1}))
	c.expectResult("root", codeInvalid, "at most max_replicas", buildAddBounded("other", roleScaler, "", &api.OperatorBounds{MinReplicas: 2, MaxReplicas: 1}))
	c.expectResult("root", codeInvalid, "exceeds the limit", buildAddBounded("other", roleScaler, "", &api.OperatorBounds{ReplicaQuota: 1 << 63}))
	c.expectResult("root", codeInvalid, "unknown attribute", buildAddBounded("other", roleScaler, "", &api.OperatorBounds{Constraints: []string{"team==a"}}))
}

func TestConstraintsKeepTasksOnTheKeysWorkers(t *testing.T) {
	c := newCluster(t)
	own := buildAddWorker("own")
	own.GetAddWorker().Spec.Labels = []*api.Label{{Key: "team", Value: "shop"}}
	c.applyOperations(buildAddWorker("other"), own, buildAddBounded("team", roleDeployer, "", &api.OperatorBounds{Constraints: []string{"node.labels.team==shop"}}))
	setConstraint := func(expression string) func(*api.ServiceSpec) {
		return func(spec *api.ServiceSpec) { spec.Placement = &api.Placement{Constraints: []string{expression}} }
	}
	c.expectResult("team", codeApplied, "", buildDeploy("web", 4), buildEditedDeploy("agent", 0, setGlobal),
		buildEditedDeploy("pinned", 1, setConstraint("node.hostname==other")), buildEditedDeploy("negated", 1, setConstraint("node.labels.team!=shop")),
		buildEditedDeploy("spelled", 1, setConstraint("node.labels.team == SHOP")))
	c.settleTasks()
	require.Equal(t, "0 6", fmt.Sprint(len(c.listTaskIDs(0)), len(c.listTaskIDs(1))), "task counts")
	require.Equal(t, 1, len(c.getService("spelled").Spec.Placement.Constraints), "constraint count")
	version := c.getService("web").Version
	c.expectResult("team", codeApplied, "", buildDeploy("web", 4))
	require.Equal(t, version, c.getService("web").Version, "version after an equal deploy")

	c.applyOperations(c.buildPutSecret("script", "1"), buildDeploy("shared", 2, "script"))
	c.settleTasks()
	rebalance := &api.Operation{Kind: &api.Operation_RebalanceService{RebalanceService: &api.RebalanceService{Name: "shared"}}}
	for _, operation := range []*api.Operation{buildScale("shared", 3), buildDeploy("shared", 3), c.buildPutSecret("script", "2"), rebalance} {
		c.expectResult("team", codeDenied, "without that constraint", operation)
	}
	c.expectResult("team", codeApplied, "", buildScale("shared", 1), buildDeploy("shared", 1))
	c.expectResult("team", codeDenied, "without that constraint", buildScale("shared", 3))
	c.settleTasks()
	c.expectResult("team", codeApplied, "", buildScale("shared", 3))
	c.expectResult("team", codeDenied, "without that constraint", buildRollbackTo("shared", 1))
	c.settleTasks()
	require.Zero(t, len(c.listTaskIDs(0)), "task count of the other worker")
}

func TestExpiredAndSuspendedKeysHaveNoRights(t *testing.T) {
	c := newCluster(t)
	add, key := buildAddOperator("ci", roleDeployer, ""), deriveKey("ci").Public()
	add.GetAddOperator().ExpiresAtMs = c.clockMs
	c.expectResult("root", codeInvalid, "more than the cluster time", add)
	add.GetAddOperator().ExpiresAtMs = c.clockMs + 10_000
	c.applyOperations(add)
	expectInactive := func(cause string) {
		t.Helper()
		require.Zero(t, len(c.executeBlock(nil, c.openSession("ci").buildCommand(buildDeploy("web", 1))).Results), "result count")
		result := c.queryAs("ci", &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES})
		if _, found := c.state.FindOperator(key); found || result.Code != codeDenied || !strings.Contains(result.Message, cause) {
			t.Fatalf("FindOperator gives %v and a read %v, expected a key that %s", found, result, cause)
		}
		reuse := buildAddOperator("other", roleDeployer, "")
		reuse.GetAddOperator().Key = key[:]
		c.expectResult("root", codeConflict, `already belongs to operator "ci"`, reuse)
	}
	advanceTime := func(durationMs int64) bool {
		c.clockMs += durationMs
		return c.executeBlock(c.buildReports(nil, 0, 1, 2, 3)).AccessRevoked
	}
	require.False(t, advanceTime(9999), "AccessRevoked before the expiry")
	c.expectResult("ci", codeApplied, "", buildDeploy("web", 1))
	c.state = reloadState(t, c.state)
	require.True(t, advanceTime(1), "AccessRevoked at the expiry")
	events := c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS, Limit: 1}).Events
	require.Equal(t, "operator.expire ci", events[0].Action+" "+events[0].Target, "newest event")
	expectInactive("has expired")

	c.applyOperations(buildUpdateOperator(&api.UpdateOperator{Name: "ci", ExpiresAtMs: new(c.clockMs + 5000)}))
	c.expectResult("ci", codeApplied, "", buildDeploy("web", 1))
	require.True(t, c.applyOperations(buildSuspend("ci")).AccessRevoked, "AccessRevoked")
	expectInactive("is suspended")
	c.applyOperations(buildUpdateOperator(&api.UpdateOperator{Name: "ci", Resume: true}))
	c.expectResult("ci", codeApplied, "", buildDeploy("web", 1))
	require.True(t, advanceTime(5000), "AccessRevoked at the second expiry")
	require.False(t, advanceTime(5000), "AccessRevoked after it")
}

func TestBackupKeyMayOnlyReadTheCluster(t *testing.T) {
	c := newCluster(t)
	add := buildAddOperator("backup", api.Role_ROLE_VIEWER, "")
	add.GetAddOperator().BackupOnly = true
	c.expectResult("root", codeInvalid, "no other role", add)
	add.GetAddOperator().Role = api.Role_ROLE_UNSPECIFIED
	c.applyOperations(add)
	for kind := range api.QueryKind_name {
		code := c.queryAs("backup", &api.Query{Kind: api.QueryKind(kind)}).Code
		require.Equal(t, api.QueryKind(kind) != api.QueryKind_QUERY_KIND_CLUSTER, code == codeDenied, fmt.Sprint("denial of query kind ", kind))
	}
	fields := (&api.Operation{}).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		operation := &api.Operation{}
		operation.ProtoReflect().Mutable(fields.Get(index))
		c.expectResult("backup", codeDenied, "", operation)
	}
}

func TestRaiseOfTheFeatureLevelLeavesRoomToGrow(t *testing.T) {
	c := newClusterAtLevel(t, 1)
	c.expectResult("root", codeInvalid, "at feature level 1", buildAddBounded("other", roleScaler, "", &api.OperatorBounds{ReplicaQuota: 1}))
	c.applyOperations(buildAddOperator("shop", roleScaler, "shop-"), buildAddOperator("idle", roleScaler, "idle-"), buildDeploy("shop-a", 1), buildDeploy("idle-a", 1))
	c.expectResult("shop", codeApplied, "", buildScale("shop-a", 3000))
	c.executeReports(&statepb.Report{FeatureLevel: 2}, 0, 1, 2, 3)
	c.applyOperations(&api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: 2}}})
	c.expectResult("shop", codeApplied, "", buildScale("shop-a", 6000))
	c.expectResult("shop", codeQuota, "is 6000", buildScale("shop-a", 6001))
	c.expectResult("idle", codeQuota, "is 1000", buildScale("idle-a", 1001))
}

// TestQuotaHoldsInGeneratedHistories lets one key send random commands while tasks crash and updates roll back. The sums
// of the state, which are kept incrementally, are compared with queries and with those that a snapshot rebuilds.
func TestQuotaHoldsInGeneratedHistories(t *testing.T) {
	const replicaQuota, cpuMillisQuota = 14, 3000
	prefixes, rejectionCount := []string{"w", "web", "web-", "web-1", "web-10", "web-2", "web-a"}, 0
	for seed := range uint64(8) {
		g := &historyGenerator{cluster: newCluster(t), random: rand.New(rand.NewPCG(seed, 2)), workerCount: 3, maxReplicas: 10}
		g.applyOperations(buildAddWorker("w0"), buildAddWorker("w1"), buildAddWorker("w2"),
			buildAddBounded("team", roleDeployer, "web", &api.OperatorBounds{ReplicaQuota: replicaQuota, CpuMillisQuota: cpuMillisQuota}))
		for _, prefix := range prefixes {
			g.applyOperations(buildAddOperator("viewer-"+prefix, api.Role_ROLE_VIEWER, prefix))
		}
		for range 400 {
			operations := []*api.Operation{g.drawFleetOperation(), buildRemoveService(g.drawServiceName(20))}[:1+g.random.IntN(2)]
			for _, result := range g.executeBlock(g.drawReports(), g.openSession("team").buildCommand(operations...)).Results {
				if result.Code == codeQuota {
					rejectionCount++
				}
			}
			var replicas, cpuMillis int64
			for _, service := range g.queryAs("team", &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES}).Services {
				replicas += int64(service.DesiredTasks)
				cpuMillis += int64(service.DesiredTasks * service.Spec.Task.CpuMillis)
			}
			used := g.state.measureUsage("web", true)
			if replicas > used[store.ResourceReplicas] || used[store.ResourceReplicas] > replicaQuota ||
				cpuMillis > used[store.ResourceCPUMillis] || used[store.ResourceCPUMillis] > cpuMillisQuota {
				t.Fatalf("seed %d, height %d: the services have %d replicas and %d CPU millis, and the usage is %v", seed, g.state.Height(), replicas, cpuMillis, used)
			}
			reloaded := reloadState(t, g.state)
			for _, prefix := range append(prefixes, "") {
				require.Equal(t, reloaded.measureUsage(prefix, true), g.state.measureUsage(prefix, true), "usage of "+prefix)
			}
		}
	}
	if rejectionCount < 100 {
		t.Fatalf("%d commands exceeded the quota, expected at least 100", rejectionCount)
	}
}
