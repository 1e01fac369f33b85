package client

import (
	"context"
	"slices"

	"github.com/quorate/quorate/api"
)

// PurgePlan is one command after which some names have neither an object nor a tombstone.
type PurgePlan struct {
	Operations []*api.Operation
	// Removed lists the names whose objects still exist, and which it removes first.
	Removed []string
}

// PurgeService removes a service if it exists, and deletes its tombstone, so that it cannot be restored.
func (c *Client) PurgeService(ctx context.Context, name string) Outcome {
	plan, err := c.PlanServicePurge(ctx, name)
	return c.executePlan(ctx, plan.Operations, err)
}

// PurgeSecret is PurgeService for a secret.
func (c *Client) PurgeSecret(ctx context.Context, name string) Outcome {
	plan, err := c.PlanSecretPurge(ctx, name)
	return c.executePlan(ctx, plan.Operations, err)
}

// PlanServicePurge plans PurgeService for each of names.
func (c *Client) PlanServicePurge(ctx context.Context, names ...string) (PurgePlan, error) {
	return c.planPurge(ctx, names, api.MakeServiceRemoval, api.MakeServicePurge, func(name string) *api.Query {
		return &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: name, OmitTasks: true}
	})
}

// PlanSecretPurge plans PurgeSecret for each of names.
func (c *Client) PlanSecretPurge(ctx context.Context, names ...string) (PurgePlan, error) {
	return c.planPurge(ctx, names, api.MakeSecretRemoval, api.MakeSecretPurge, func(name string) *api.Query {
		return &api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS, Secret: name}
	})
}

func (c *Client) planPurge(
	ctx context.Context, names []string, makeRemoval, makePurge func(name string) *api.Operation, makeQuery func(name string) *api.Query,
) (plan PurgePlan, err error) {
	cluster, err := c.GetCluster(ctx)
	if err != nil {
		return PurgePlan{}, err
	}
	// Without tombstones, a removal is final.
	hasTombstones := cluster.FeatureLevel >= api.TombstonesFeatureLevel
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if _, _, err := c.Read(ctx, makeQuery(name)); err == nil {
			plan.Operations, plan.Removed = append(plan.Operations, makeRemoval(name)), append(plan.Removed, name)
		} else if GetResultCode(err) != api.ResultCode_RESULT_CODE_NOT_FOUND || !hasTombstones {
			return PurgePlan{}, err
		}
		if hasTombstones {
			plan.Operations = append(plan.Operations, makePurge(name))
		}
	}
	return plan, nil
}
