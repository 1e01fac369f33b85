package client

import (
	"context"

	"github.com/quorate/quorate/api"
)

// These methods need feature level 5.

// PromoteService continues the update of a service beyond its ready canaries. service is the result of a read, and the
// command is rejected as a conflict if the service has had another revision since.
func (c *Client) PromoteService(ctx context.Context, service *api.ServiceInfo) Outcome {
	return c.Execute(ctx, service.MakePromotion())
}

// AbortUpdate rolls back the unfinished update of service, under the same condition as PromoteService.
func (c *Client) AbortUpdate(ctx context.Context, service *api.ServiceInfo) Outcome {
	return c.Execute(ctx, service.MakeAbort())
}

// PauseService makes the update or the rollback of a service begin no further batch.
func (c *Client) PauseService(ctx context.Context, name string) Outcome {
	return c.Execute(ctx, &api.Operation{Kind: &api.Operation_PauseService{PauseService: &api.PauseService{Name: name}}})
}

// ResumeService reverses PauseService, and retries a rollout that has paused after a failure.
func (c *Client) ResumeService(ctx context.Context, name string) Outcome {
	return c.Execute(ctx, &api.Operation{Kind: &api.Operation_ResumeService{ResumeService: &api.ResumeService{Name: name}}})
}
