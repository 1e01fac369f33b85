package client

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

// CheckSecretWrite fails with ErrUnreadableSecret if one command that writes secretNames would replace running tasks by ones that
// cannot start, because another of their secrets has no shares, as after a restore with a new recovery key.
func (c *Client) CheckSecretWrite(ctx context.Context, secretNames ...string) error {
	var consumers []*api.ServiceInfo
	for _, name := range secretNames {
		result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES, Secret: name})
		if err != nil {
			return err
		}
		consumers = append(consumers, result.Services...)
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
			isUnreadable := slices.ContainsFunc(versionsByName[reference.Name], func(version *api.SecretVersionInfo) bool {
				return version.Version == reference.Version && !version.IsReadable()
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
