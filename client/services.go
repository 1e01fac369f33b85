package client

import (
	"context"

	"github.com/quorate/quorate/api"
)

// DeployService creates the service of spec or replaces its spec.
func (c *Client) DeployService(ctx context.Context, spec *api.ServiceSpec) Outcome {
	return c.Execute(ctx, &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}})
}

// ScaleService sets the replica count of a service.
func (c *Client) ScaleService(ctx context.Context, name string, replicas uint32) Outcome {
	return c.Execute(ctx, &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: name, Replicas: replicas}}})
}

// RollbackService returns a service to revision, or to the previous one if that is 0. It reads the service first, so that a
// schedule which the rollback restores has no instant before this call.
func (c *Client) RollbackService(ctx context.Context, name string, revision uint64) Outcome {
	service, err := c.GetService(ctx, name)
	// The command's own rejection reports a missing service.
	if err != nil && GetResultCode(err) == api.ResultCode_RESULT_CODE_UNSPECIFIED {
		return newRefusedOutcome(err)
	}
	content := &api.Command{Operations: []*api.Operation{{Kind: &api.Operation_RollbackService{RollbackService: &api.RollbackService{Name: name, Revision: revision}}}}}
	if service.GetSpec().GetSchedule() != nil {
		content.SignedAtMs = timeOfSigning
	}
	return c.queueCommand(content, checkContent(content)).Wait(ctx)
}

// RemoveService deletes a service and stops its tasks. From feature level 5, RestoreService undoes it.
func (c *Client) RemoveService(ctx context.Context, name string) Outcome {
	return c.Execute(ctx, api.MakeServiceRemoval(name))
}
