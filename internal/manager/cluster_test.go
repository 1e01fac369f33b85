package manager_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func newDeployOperation(replicas uint32) *api.Operation {
	spec := &api.ServiceSpec{Name: "web", Replicas: &replicas, Task: &api.TaskSpec{Image: "nginx"}}
	return &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}
}

func listRunningTasks(cluster *testcluster.Cluster) (taskIDs []uint64) {
	for _, worker := range cluster.Workers {
		taskIDs = append(taskIDs, worker.Driver.ListRunning()...)
	}
	slices.Sort(taskIDs)
	return taskIDs
}

func TestCommandsTakeEffectWithAnyOneManagerStopped(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Workers: 3})
	for index, manager := range cluster.Managers {
		manager.Stop()
		replicas := []uint32{20, 5, 12, 0}[index]
		outcome := cluster.Apply(newDeployOperation(replicas))
		if _, err := cluster.Client.Trust().Current().VerifyReceipt(outcome.Receipt); err != nil {
			t.Fatalf("manager %d stopped: %v", index, err)
		}
		cluster.WaitUntil(func(ctx context.Context) error {
			info, err := cluster.Client.GetCluster(ctx)
			if running := len(listRunningTasks(cluster)); err == nil &&
				(running != int(replicas) || info.Fleet.RunningTasks != uint64(replicas) || info.Fleet.StoppingTasks != 0) {
				return fmt.Errorf("workers run %d tasks and the state has %v, expected %d", running, info.Fleet, replicas)
			}
			return err
		})
		manager.Start()
		manager.WaitUntilReady()
	}
}

func TestLossOfTheQuorumRefusesCommandsAndMovesNoTask(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{Workers: 2})
		cluster.Apply(newDeployOperation(6))
		cluster.WaitForService("web", 6)
		before := listRunningTasks(cluster)
		operator := cluster.Dial(cluster.AdminConfig, client.WithReadyTimeout(client.DefaultReadyTimeout))
		for _, manager := range cluster.Managers[:2] {
			manager.Stop()
		}
		if _, err := operator.GetCluster(t.Context()); !errors.Is(err, client.ErrRefused) {
			t.Errorf("read with two managers: got error %v, expected a refusal", err)
		}
		if outcome := operator.Execute(t.Context(), newDeployOperation(1)); outcome.Status != client.StatusRefused {
			t.Errorf("command with two managers: got %s, expected a refusal", outcome.Status)
		}

		for _, manager := range cluster.Managers[2:] {
			manager.Stop()
		}
		for _, manager := range cluster.Managers {
			manager.Start()
		}
		cluster.WaitForService("web", 6)
		if after := listRunningTasks(cluster); !slices.Equal(after, before) {
			t.Errorf("tasks %v run after the restart, expected %v", after, before)
		}
	})
}
