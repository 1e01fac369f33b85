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
