package testcluster_test

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestCommandsApplyAcrossRestartAndDataLoss(t *testing.T) {
	for name, usesProcesses := range map[string]bool{"memory": false, "process": true} {
		t.Run(name, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Options{Workers: 2, ProcessDriver: usesProcesses})
			deploy := func(replicas uint32) {
				spec := &api.ServiceSpec{Name: "web", Replicas: &replicas, Task: &api.TaskSpec{Image: "nginx"}}
				cluster.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}})
				cluster.WaitForService("web", replicas)
				if count := len(cluster.Workers[0].Driver.ListRunning()) + len(cluster.Workers[1].Driver.ListRunning()); count != int(replicas) {
					t.Fatalf("the drivers run %d tasks, expected %d", count, replicas)
				}
			}
			deploy(4)

			cluster.Managers[0].Wipe()
			cluster.Managers[0].Start()
			cluster.Managers[0].WaitUntilReady()
			cluster.Managers[1].Stop()
			cluster.Workers[0].Start()
			deploy(6)

			for _, member := range cluster.Managers {
				member.Stop()
			}
			for _, member := range cluster.Managers {
				member.Start()
			}
			deploy(2)
		})
	}
}
