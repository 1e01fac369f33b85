package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
)

// From feature level 5, the removal of a service or a secret leaves a tombstone, from which it can be restored for 24 hours.

// ListRemovedServices returns the tombstones of the services of stack, or all if it is empty.
func (c *Client) ListRemovedServices(ctx context.Context, stack string) ([]*api.Tombstone, error) {
	return c.readTombstones(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_REMOVED_SERVICES, Stack: stack})
}

// ListRemovedSecrets returns the tombstones of the secrets of stack, or all if it is empty.
func (c *Client) ListRemovedSecrets(ctx context.Context, stack string) ([]*api.Tombstone, error) {
	return c.readTombstones(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_REMOVED_SECRETS, Stack: stack})
}

func (c *Client) readTombstones(ctx context.Context, query *api.Query) ([]*api.Tombstone, error) {
	result, _, err := c.Read(ctx, query)
	if code := GetResultCode(err); code == api.ResultCode_RESULT_CODE_INVALID {
		// The query is well formed, so the cluster does not know its kind.
		err = &RejectedError{Code: code, Message: fmt.Sprintf(
			"below feature level %d a removal leaves no tombstone, and cannot be undone: see `quorate feature-level`", api.TombstonesFeatureLevel)}
	}
	return result.GetTombstones(), err
}

// RestoreService restores a removed service, and the removed secrets that it uses. It starts no run of a job.
func (c *Client) RestoreService(ctx context.Context, name string) Outcome {
	plan, err := c.PlanServiceRestore(ctx, RestoreOptions{}, name)
	return c.executeRestore(ctx, plan, err)
}

// RestoreStack executes the plan of PlanStackRestore. It starts no run of a job.
func (c *Client) RestoreStack(ctx context.Context, name string) Outcome {
	plan, err := c.PlanStackRestore(ctx, RestoreOptions{}, name)
	return c.executeRestore(ctx, plan, err)
}

// RestoreSecret restores a removed secret.
func (c *Client) RestoreSecret(ctx context.Context, name string) Outcome {
	plan, err := c.PlanSecretRestore(ctx, name)
	return c.executeRestore(ctx, plan, err)
}

// executePlan sends operations, unless the reads for them have failed with planErr. The outcome is then a refusal, in whose error
// GetResultCode finds a rejected read.
func (c *Client) executePlan(ctx context.Context, operations []*api.Operation, planErr error) Outcome {
	if planErr != nil {
		return newRefusedOutcome(planErr)
	}
	return c.Execute(ctx, operations...)
}

// executeRestore is executePlan for a restore.
func (c *Client) executeRestore(ctx context.Context, plan *RestorePlan, planErr error) Outcome {
	if planErr != nil {
		return newRefusedOutcome(planErr)
	}
	return plan.Execute(func(operations []*api.Operation) Outcome { return c.Execute(ctx, operations...) })
}

// readEachTombstone returns the tombstones of names, each once, with queries of kind.
func (c *Client) readEachTombstone(ctx context.Context, kind api.QueryKind, names []string) (tombstones []*api.Tombstone, err error) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if name == "" {
			return nil, &RejectedError{Code: api.ResultCode_RESULT_CODE_INVALID, Message: "a name is empty"}
		}
		// Each kind ignores the other's filter.
		found, err := c.readTombstones(ctx, &api.Query{Kind: kind, Service: name, Secret: name})
		if err != nil {
			return nil, err
		}
		tombstones = append(tombstones, found...)
	}
	return tombstones, nil
}

// PlanSecretRestore plans the restore of removed secrets.
func (c *Client) PlanSecretRestore(ctx context.Context, names ...string) (*RestorePlan, error) {
	secrets, err := c.readEachTombstone(ctx, api.QueryKind_QUERY_KIND_REMOVED_SECRETS, names)
	if err != nil {
		return nil, err
	}
	return buildRestorePlan(RestoreOptions{}, nil, secrets, func(*api.Tombstone) bool { return true })
}

// PlanServiceRestore plans the restore of removed services, and of the removed secrets that they use.
func (c *Client) PlanServiceRestore(ctx context.Context, options RestoreOptions, names ...string) (*RestorePlan, error) {
	services, err := c.readEachTombstone(ctx, api.QueryKind_QUERY_KIND_REMOVED_SERVICES, names)
	if err != nil {
		return nil, err
	}
	secrets, err := c.ListRemovedSecrets(ctx, "")
	if err != nil {
		return nil, err
	}
	return buildRestorePlan(options, services, secrets, func(*api.Tombstone) bool { return false })
}

// PlanStackRestore plans the restore of a stack that has no services: see ListRemovedStacks. It includes the removed secrets that the
// restored services use.
func (c *Client) PlanStackRestore(ctx context.Context, options RestoreOptions, name string) (*RestorePlan, error) {
	if name == "" {
		return nil, &RejectedError{Code: api.ResultCode_RESULT_CODE_INVALID, Message: "the stack name is empty"}
	}
	services, err := c.ListRemovedServices(ctx, name)
	if err != nil {
		return nil, err
	}
	secrets, err := c.ListRemovedSecrets(ctx, "")
	if err != nil {
		return nil, err
	}
	existing, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES, Stack: name, Limit: 1})
	if err != nil {
		return nil, err
	}
	if len(existing.Services) > 0 {
		return nil, &RejectedError{Code: api.ResultCode_RESULT_CODE_CONFLICT, Message: fmt.Sprintf(
			"stack %.64q exists, and a restore replaces nothing: restore single services with `quorate service restore`", name)}
	}
	stack := groupByStack(services, secrets)[name]
	if stack == nil {
		return nil, &RejectedError{Code: api.ResultCode_RESULT_CODE_NOT_FOUND, Message: fmt.Sprintf(
			"stack %.64q has no tombstones: it was not removed in the last 24 hours, or has been restored or purged", name)}
	}
	var losses []string
	for _, member := range stack.GetFirstRemoval().MissingStackMembers {
		losses = append(losses, fmt.Sprintf("stack %s lacks %s, whose tombstone has expired or been displaced", name, member))
	}
	isMember := map[*api.Tombstone]bool{}
	for _, secret := range stack.Secrets {
		isMember[secret] = true
	}
	return buildRestorePlan(options, stack.Services, secrets, func(secret *api.Tombstone) bool { return isMember[secret] }, losses...)
}

// RemovedStack is the last removal of a stack: the services that the newest command has removed from it, and the secrets that
// it has lost since. A service that an earlier deploy has pruned is therefore no part of it.
type RemovedStack struct {
	Name              string
	Services, Secrets []*api.Tombstone
}

// GetFirstRemoval returns a tombstone of the command with which the removal began.
func (s *RemovedStack) GetFirstRemoval() *api.Tombstone {
	return slices.Concat(s.Services, s.Secrets)[0]
}

// ListRemovedStacks returns the stacks that have tombstones and no services, by name.
func (c *Client) ListRemovedStacks(ctx context.Context) (stacks []*RemovedStack, err error) {
	services, err := c.ListRemovedServices(ctx, "")
	if err != nil {
		return nil, err
	}
	secrets, err := c.ListRemovedSecrets(ctx, "")
	if err != nil {
		return nil, err
	}
	existing, err := c.ListServices(ctx, "")
	if err != nil {
		return nil, err
	}
	stacksByName := groupByStack(services, secrets)
	for _, service := range existing {
		delete(stacksByName, service.GetSpec().GetStack())
	}
	for _, stack := range stacksByName {
		stacks = append(stacks, stack)
	}
	slices.SortFunc(stacks, func(a, b *RemovedStack) int { return cmp.Compare(a.Name, b.Name) })
	return stacks, nil
}

// groupByStack returns the last removal of each stack that has one of the tombstones.
func groupByStack(services, secrets []*api.Tombstone) map[string]*RemovedStack {
	removalNumbers, stacks := map[string]uint64{}, map[string]*RemovedStack{}
	for _, service := range services {
		removalNumbers[service.Stack] = max(removalNumbers[service.Stack], service.RemovalNumber)
	}
	for _, tombstone := range slices.Concat(services, secrets) {
		if tombstone.Stack == "" || tombstone.RemovalNumber < removalNumbers[tombstone.Stack] {
			continue
		}
		stack := cmp.Or(stacks[tombstone.Stack], &RemovedStack{Name: tombstone.Stack})
		if stacks[stack.Name] = stack; tombstone.Secret != nil {
			stack.Secrets = append(stack.Secrets, tombstone)
		} else {
			stack.Services = append(stack.Services, tombstone)
		}
	}
	return stacks
}
