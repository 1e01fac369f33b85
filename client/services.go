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

// RemoveService deletes a service and stops its tasks. From feature level 5, RestoreService undoes it.
func (c *Client) RemoveService(ctx context.Context, name string) Outcome {
	return c.Execute(ctx, api.MakeServiceRemoval(name))
}
