package workload

import (
	"context"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/devcluster"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/progress"
	"github.com/quorate/quorate/internal/frontend/cli/specflags"
)

// The service of `dev --sample`.
const (
	SampleServiceName     = "sample"
	SampleServiceReplicas = 8
)

// CreateSampleService deploys the service of `dev --sample`, unless it exists, and waits for its tasks.
func CreateSampleService(ctx context.Context, a *app.App, cluster *devcluster.Cluster) error {
	conn := &app.Connection{App: a, Config: cluster.AdminConfig, Client: cluster.Client}
	spec := &api.ServiceSpec{Name: SampleServiceName, Replicas: new(uint32(SampleServiceReplicas)), Task: &api.TaskSpec{Image: "nginx"}}
	if _, err := adaptSpec(ctx, conn, &specflags.Editor{}, &imageOptions{}, spec, nil); err != nil {
		return err
	}
	outcome, err := conn.Execute(ctx, newDeployOperation(spec, api.WriteMode_WRITE_MODE_CREATE, 0))
	if client.GetResultCode(err) == api.ResultCode_RESULT_CODE_CONFLICT {
		return nil // The directory was resumed.
	}
	if err != nil {
		return err
	}
	wait := &progress.Options{Detach: cluster.Workers == 0, ProgressTimeout: progress.DefaultProgressTimeout}
	return progress.WaitForGoals(ctx, conn, wait, outcome, progress.ObserveDeploy(conn, SampleServiceName))
}
