package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestQuotaCountsTheSecondTasksOfAStartFirstUpdate(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), buildAddBounded("shop", roleDeployer, "shop", &api.OperatorBounds{CpuMillisQuota: 5000}))
	c.expectResult("shop", codeApplied, "", buildEditedDeploy("shop", 4, setCPUMillis(1000)))
	c.settleTasks()
	buildUpdate := func(parallelism uint32) *api.Operation {
		return buildEditedDeploy("shop", 4, func(spec *api.ServiceSpec) {
			spec.Task.Image, spec.Task.CpuMillis, spec.Update = "next", 1000, &api.UpdatePolicy{StartFirst: true, Parallelism: &parallelism}
		})
	}
	c.expectResult("shop", codeQuota, "8000 reserved CPU", buildUpdate(0))
	c.expectResult("shop", codeApplied, "", buildUpdate(1))
	c.state = reloadState(t, c.state)
	c.expectResult("shop", codeQuota, "6000 reserved CPU", buildScale("shop", 5))
	c.settleTasks()
	c.expectResult("shop", codeApplied, "", buildScale("shop", 5))
}

func TestDefaultQuotaAllowsNoReservationWithoutWorkers(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("shop", roleDeployer, "shop"))
	c.expectResult("shop", codeQuota, "is 0 until a worker", buildEditedDeploy("shop", 8, setCPUMillis(1000)))
	c.expectResult("shop", codeApplied, "", buildDeploy("shop", 8))
}

func TestQuotaCountsTheLabelsOfSecrets(t *testing.T) {
	for _, level := range []uint32{3, 4} {
		c := newClusterAtLevel(t, level)
		c.applyOperations(c.buildPutSecret("a", "x"), c.buildStackSecret("b", "x", "b"))
		c.activateLevel4()
		c.applyOperations(c.buildPutSecret("b", "y"))
		measureBytes := func(prefix string) int64 { return c.state.measureUsage(prefix, true)[resourceSecretBytes] }
		require.Greater(t, measureBytes("b"), measureBytes("a"))
		require.Equal(t, measureBytes("a")+measureBytes("b"), measureBytes(""))
		c.applyOperations(c.buildStackSecret("a", "x", "a"), buildReleaseSecret("a"), buildRemoveSecret("a"), buildRemoveSecret("b"))
		require.Zero(t, measureBytes(""))
	}
}

func TestQuotaCountsSecondTasksAfterAChangeOfTheUpdatePolicy(t *testing.T) {
	for _, policy := range []*api.UpdatePolicy{{}, {StartFirst: true, Parallelism: new(uint32(1))}} {
		c := newCluster(t)
		c.applyOperations(buildAddWorker("w0"), buildAddBounded("shop", roleDeployer, "shop", &api.OperatorBounds{CpuMillisQuota: 800}))
		c.expectResult("shop", codeApplied, "", buildEditedDeploy("shop", 4, setCPUMillis(100)))
		c.settleTasks()
		for _, update := range []*api.UpdatePolicy{{StartFirst: true, Parallelism: new(uint32(4))}, policy} {
			c.expectResult("shop", codeApplied, "", buildEditedDeploy("shop", 4, func(spec *api.ServiceSpec) {
				spec.Task.Image, spec.Task.CpuMillis, spec.Update = "next", 100, update
			}))
		}
		other := buildEditedDeploy("shop-other", 3, setCPUMillis(100))
		c.expectResult("shop", codeQuota, "1100 reserved CPU", other)
		c.state = reloadState(t, c.state)
		c.expectResult("shop", codeQuota, "1100 reserved CPU", other)
		c.settleTasks()
		c.expectResult("shop", codeApplied, "", other)
	}
}
