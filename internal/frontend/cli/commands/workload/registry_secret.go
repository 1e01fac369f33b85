package workload

import (
	"context"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/frontend/compose"
)

// owningServiceLabel distinguishes the secret of --with-registry-auth from one that an operator has created under the same name.
const owningServiceLabel = "quorate.service"

// sealRegistrySecret returns the write of the credentials of spec, and its precondition. Both are nil if credentials is.
func sealRegistrySecret(
	ctx context.Context, conn *app.Connection, spec *api.ServiceSpec, credentials *compose.Secret,
) ([]*api.Operation, *api.Preconditions, error) {
	if credentials == nil {
		return nil, nil, nil
	}
	mode := api.WriteMode_WRITE_MODE_UPDATE
	existing, err := conn.GetSecret(ctx, credentials.Name)
	if client.GetResultCode(err) == api.ResultCode_RESULT_CODE_NOT_FOUND {
		mode, err = api.WriteMode_WRITE_MODE_CREATE, nil
	} else if err == nil {
		err = checkRegistrySecretOwner(ctx, conn, spec, existing)
	}
	if err != nil {
		return nil, nil, err
	}
	preconditions := &api.Preconditions{}
	preconditions.ExpectSecret(credentials.Name, existing)
	labels := append(compose.ListOwnerLabels(spec.Stack), &api.Label{Key: owningServiceLabel, Value: spec.Name})
	write, err := conn.Client.SealSecret(credentials.Name, credentials.Value, mode, labels)
	return []*api.Operation{write}, preconditions, err
}

// checkRegistrySecretOwner fails unless --with-registry-auth has written existing for the service of spec. A stack deploy
// labels it only with the stack, like the secrets of its files, which differ in that a service mounts them.
func checkRegistrySecretOwner(ctx context.Context, conn *app.Connection, spec *api.ServiceSpec, existing *api.SecretInfo) error {
	if api.GetLabel(existing.Labels, owningServiceLabel) != spec.Name && (spec.Stack == "" || compose.GetOwningStack(existing) != spec.Stack) {
		return newRegistrySecretConflict(existing.Name, fmt.Sprintf("it exists and does not belong to service %q", spec.Name))
	}
	consumers, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES, Secret: existing.Name})
	for _, consumer := range consumers.GetServices() {
		if slices.ContainsFunc(consumer.Spec.GetTask().GetSecrets(), func(reference *api.SecretReference) bool {
			return reference.Name == existing.Name && !reference.RegistryCredentials
		}) {
			return newRegistrySecretConflict(existing.Name, fmt.Sprintf("the tasks of service %q read it", getServiceName(consumer)))
		}
	}
	return err
}

func newRegistrySecretConflict(secretName, reason string) error {
	return &client.RejectedError{Code: api.ResultCode_RESULT_CODE_CONFLICT, Message: fmt.Sprintf(
		"--with-registry-auth cannot write secret %q, because %s: store the credentials in another secret, and name it in --registry-secret",
		secretName, reason)}
}

// removeRegistrySecrets removes the secrets that --with-registry-auth wrote for services that have been removed, and with isPurge
// their tombstones. It warns of each that remains, as one does while a task uses it.
func removeRegistrySecrets(ctx context.Context, conn *app.Connection, serviceNames []string, isPurge bool) {
	listOwned := func(kind api.QueryKind) []*api.SecretInfo {
		result, err := conn.Read(ctx, &api.Query{Kind: kind})
		// Below the feature level of tombstones, their query is invalid.
		if err != nil && client.GetResultCode(err) != api.ResultCode_RESULT_CODE_INVALID {
			output.PrintLine(conn.Stderr, "Warning: any secret SERVICE%s remains: %v", api.RegistrySecretSuffix, err)
		}
		secrets := append(result.GetSecrets(), lists.Map(result.GetTombstones(), (*api.Tombstone).GetSecret)...)
		return slices.DeleteFunc(secrets, func(secret *api.SecretInfo) bool {
			serviceName := api.GetLabel(secret.Labels, owningServiceLabel)
			return secret.Name != serviceName+api.RegistrySecretSuffix || !slices.Contains(serviceNames, serviceName)
		})
	}
	for _, secret := range listOwned(api.QueryKind_QUERY_KIND_SECRETS) {
		preconditions := &api.Preconditions{}
		preconditions.ExpectSecret(secret.Name, secret)
		preconditions.ExpectService(api.GetLabel(secret.Labels, owningServiceLabel), nil)
		if _, err := conn.ExecuteIf(ctx, preconditions, api.MakeSecretRemoval(secret.Name)); err != nil {
			output.PrintLine(conn.Stderr, "Warning: the registry credentials remain until `quorate secret rm %s`: %v", secret.Name, err)
		}
	}
	if !isPurge {
		return
	}
	for _, secret := range listOwned(api.QueryKind_QUERY_KIND_REMOVED_SECRETS) {
		if _, err := conn.Execute(ctx, api.MakeSecretPurge(secret.Name)); err != nil {
			output.PrintLine(conn.Stderr, "Warning: the registry credentials can be restored until `quorate secret rm --purge %s`: %v", secret.Name, err)
		}
	}
}
