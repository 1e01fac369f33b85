package client

import (
	"context"

	"github.com/quorate/quorate/api"
)

// PauseOrchestration makes the cluster start, stop and replace no task, and record no change of a task or a worker, until
// ResumeOrchestration. Commands still apply. api.ClusterInfo.OrchestrationPause shows the pause. It needs an administrator
// and feature level 5.
//
// Commands of one Client apply in order, so use a Client that has no command with an unknown outcome.
func (c *Client) PauseOrchestration(ctx context.Context) Outcome {
	return c.Execute(ctx, &api.Operation{Kind: &api.Operation_PauseOrchestration{PauseOrchestration: &api.PauseOrchestration{}}})
}

// ResumeOrchestration reverses PauseOrchestration. Workers that are down get a new grace period.
func (c *Client) ResumeOrchestration(ctx context.Context) Outcome {
	return c.Execute(ctx, &api.Operation{Kind: &api.Operation_ResumeOrchestration{ResumeOrchestration: &api.ResumeOrchestration{}}})
}
