package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

// CheckSecretWrite fails with ErrUnreadableSecret if one command that writes secretNames would replace running tasks by ones that
// cannot start, because another of their secrets has no shares, as after a restore with a new recovery key.
func (c *Client) CheckSecretWrite(ctx context.Context, secretNames ...string) error {
	return c.checkSecretConsumers(ctx, secretNames, nil)
}

// CheckSecretOperations is CheckSecretWrite for a command that may also deploy or remove the services that use its secrets.
func (c *Client) CheckSecretOperations(ctx context.Context, operations ...*api.Operation) error {
	var secretNames []string
	nextSpecs := map[string]*api.ServiceSpec{}
	for _, operation := range operations {
		switch kind := operation.Kind.(type) {
		case *api.Operation_PutSecret:
			secretNames = append(secretNames, kind.PutSecret.GetName())
		case *api.Operation_DeployService:
			nextSpecs[kind.DeployService.GetSpec().GetName()] = kind.DeployService.GetSpec()
		case *api.Operation_RemoveService:
			nextSpecs[kind.RemoveService.GetName()] = nil
		}
	}
	return c.checkSecretConsumers(ctx, secretNames, nextSpecs)
}

// checkSecretConsumers prefers the specs in nextSpecs, by service name, to the current ones.
func (c *Client) checkSecretConsumers(ctx context.Context, secretNames []string, nextSpecs map[string]*api.ServiceSpec) error {
	var consumers []*api.ServiceInfo
	for _, name := range secretNames {
		result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES, Secret: name})
		if err != nil {
			return err
		}
		consumers = append(consumers, result.Services...)
	}
	for _, service := range consumers {
		if next, isChanged := nextSpecs[service.Spec.GetName()]; isChanged {
			service.Spec = next
		}
	}
	consumers = slices.DeleteFunc(consumers, func(service *api.ServiceInfo) bool {
		return service.RunningTasks+service.LostTasks == 0 || len(service.Spec.GetTask().GetSecrets()) < 2
	})
	if len(consumers) == 0 {
		return nil
	}
	result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS})
	if err != nil {
		return err
	}
	return checkSecretReferences(consumers, result.Secrets, secretNames)
}

// checkSecretReferences fails if one of consumers uses a version without shares, of a secret that is not in secretNames.
func checkSecretReferences(consumers []*api.ServiceInfo, secrets []*api.SecretInfo, secretNames []string) error {
	versionsByName := map[string][]*api.SecretVersionInfo{}
	for _, info := range secrets {
		versionsByName[info.Name] = info.Versions
	}
	var serviceNames, unreadableNames []string
	for _, service := range consumers {
		for _, reference := range service.Spec.Task.Secrets {
			// A reference without a version gets the newest.
			versions := versionsByName[reference.Name]
			isUnreadable := slices.ContainsFunc(versions, func(version *api.SecretVersionInfo) bool {
				return version.Version == cmp.Or(reference.Version, versions[len(versions)-1].Version) && !version.IsReadable()
			})
			if isUnreadable && !slices.Contains(secretNames, reference.Name) {
				serviceNames, unreadableNames = append(serviceNames, service.Spec.Name), append(unreadableNames, reference.Name)
			}
		}
	}
	if len(unreadableNames) == 0 {
		return nil
	}
	slices.Sort(serviceNames)
	slices.Sort(unreadableNames)
	return fmt.Errorf("the new tasks of %s could not start, because %w: write all in one command, with `quorate secret update %s FILE`",
		strings.Join(slices.Compact(serviceNames), ", "), ErrUnreadableSecret, strings.Join(slices.Concat(secretNames, slices.Compact(unreadableNames)), " FILE "))
}
