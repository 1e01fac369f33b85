package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func listNamedMounts(pattern string, count int) (mounts []*api.Mount) {
	for index := range count {
		mounts = append(mounts, &api.Mount{Source: fmt.Sprint(pattern, index)})
	}
	return mounts
}

func TestVolumesThatOutlastTheirServicesCountInTheQuotaOfAKey(t *testing.T) {
	c := newStoreCluster(t, 2)
	c.applyOperations(buildAddBounded("shop", roleDeployer, "shop", &api.OperatorBounds{ReplicaQuota: 1}))
	c.applyOperations(buildMountingDeploy("blog", 0, listNamedMounts("blog_", 40)...))
	c.expectResult("shop", codeApplied, "", buildMountingDeploy("shop_a", 0, listNamedMounts("shop_a", 40)...))
	c.expectResult("shop", codeApplied, "", buildMountingDeploy("shop_a", 0))
	c.state = reloadState(t, c.state)
	deploy := buildMountingDeploy("shop_b", 0, listNamedMounts("shop_b", 25)...)
	c.expectResult("shop", codeQuota, "65 volumes", deploy)
	c.expectResult("shop", codeApplied, "", buildRemoveVolume("shop_a0"))
	c.expectResult("shop", codeApplied, "", deploy)
}

func TestCopiesCountInTheQuotaOfAKey(t *testing.T) {
	c := newStoreCluster(t, 2)
	c.applyOperations(buildAddBounded("shop", roleDeployer, "shop", &api.OperatorBounds{ReplicaQuota: 1}))
	deploy := buildMountingDeploy("shop", 1, listNamedMounts("shop_", 40)...)
	c.expectResult("shop", codeApplied, "", deploy)
	c.settleCopies()
	c.expectResult("shop", codeQuota, "80 copies", buildMoveVolume("shop_0", ""))
	c.applyOperations(buildMoveVolume("shop_0", ""))
	c.settleCopies()
	c.expectResult("shop", codeQuota, "80 copies", buildMountingDeploy("shop", 1, &api.Mount{Source: "shop_new"}))
	c.expectResult("shop", codeApplied, "", buildScale("shop", 0))
}

func TestRemovalOfManyWorkersWithVolumesIsLimitedByTheScanCost(t *testing.T) {
	const workerCount, replicaCount = 8, 1280
	c := newStoreCluster(t, workerCount)
	mounts := listNamedMounts("data", 32)
	for _, mount := range mounts {
		mount.Scope = api.MountScope_MOUNT_SCOPE_SHARED
	}
	c.applyOperations(buildMountingDeploy("db", replicaCount, mounts...))
	c.settleCopies()
	var removals []*api.Operation
	for index := range workerCount {
		removals = append(removals, &api.Operation{Kind: &api.Operation_RemoveWorker{RemoveWorker: &api.RemoveWorker{Name: fmt.Sprint("w", index), Force: true}}})
	}
	c.expectResult("root", codeQuota, "separate commands", removals...)
	c.applyOperations(removals[:workerCount/2]...)
}

func TestOneReportConfirmsAsManyStoresAsItsBytesAllow(t *testing.T) {
	for address, expectedCount := range map[string]int{"": statepb.Level6MaxReportConditions, strings.Repeat("a", 700): 73} {
		c := newCluster(t)
		report := &statepb.Report{}
		for index := range statepb.Level6MaxReportConditions + 10 {
			operation := buildAddContainerWorker(fmt.Sprint("w", index))
			c.applyOperations(operation)
			report.WorkerConditions = append(report.WorkerConditions, &statepb.WorkerCondition{
				WorkerKey: operation.GetAddWorker().Spec.Key, Address: address, VolumeStore: &api.VolumeStoreStatus{Key: derivePublicKey(fmt.Sprint("store", index))},
			})
		}
		c.executeReports(report, 0, 1)
		storeCount := 0
		for _, w := range c.state.getStore().Workers.Ascend(0) {
			storeCount += store.CountIf(w.HasUsableStore())
		}
		require.Equal(t, expectedCount, storeCount)
	}
}

func TestCopiesOfOneCommandStayWithinTheQuota(t *testing.T) {
	c := newStoreCluster(t, 2)
	c.applyOperations(buildAddBounded("shop", roleDeployer, "shop", &api.OperatorBounds{ReplicaQuota: 1}))
	for _, operation := range []*api.Operation{
		buildMountingDeploy("shop", 1, listNamedMounts("shop_", 30)...), buildMoveVolume("shop_0", ""), buildScale("shop", 0),
	} {
		c.expectResult("shop", codeApplied, "", operation)
		c.settleCopies()
	}
	c.expectResult("shop", codeQuota, "90 copies", buildMountingDeploy("shop-next", 1, listNamedMounts("shop_next_", 30)...))
	c.settleCopies()
	require.Equal(t, 60, c.state.getStore().Catalog.CountCopies())
	c.expectResult("shop", codeApplied, "", buildMountingDeploy("shop-next", 1, listNamedMounts("shop_next_", 4)...))
}

func TestCopiesOfPendingAndAddedReplicasCountInTheQuota(t *testing.T) {
	c := newStoreCluster(t, 4)
	c.applyOperations(buildAddBounded("shop", roleDeployer, "shop", &api.OperatorBounds{ReplicaQuota: 2}))
	c.expectResult("shop", codeApplied, "", buildMountingDeploy("shop", 1, listNamedMounts("shop_", 60)...))
	c.settleCopies()
	c.expectResult("shop", codeApplied, "", buildMoveVolume("shop_0", ""))
	c.settleCopies()
	c.expectResult("shop", codeApplied, "", buildScale("shop", 0))
	c.settleCopies()

	// 120 of 128 copies exist. The replica that fits nowhere needs 5.
	pending := buildMountingDeploy("shop-pending", 1, listNamedMounts("shop_pending_", 5)...)
	pending.GetDeployService().Spec.Placement = &api.Placement{Constraints: []string{"node.labels.disk==none"}}
	c.expectResult("shop", codeApplied, "", pending, buildMountingDeploy("shop-next", 0, listNamedMounts("shop_next_", 4)...))
	c.settleCopies()
	c.expectResult("shop", codeQuota, "129 copies", buildScale("shop-next", 1))
	c.expectResult("shop", codeApplied, "", buildScale("shop", 1))
	c.expectResult("shop", codeApplied, "", buildScale("shop", 0), buildScale("shop-pending", 0), buildScale("shop-next", 2))
}
