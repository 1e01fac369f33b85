package workload

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client/images"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/frontend/compose"
)

const (
	// registrySecretSuffix follows a service's name in that of the secret of --with-registry-auth.
	registrySecretSuffix = "-registry-auth"
	// owningServiceLabel distinguishes that secret from one that an operator has created under the same name.
	owningServiceLabel = "quorate.service"
	// maxConcurrentResolutions bounds a stack's requests to registries.
	maxConcurrentResolutions = 8
)

// imageOptions are the flags that say how a container's image is resolved and pulled. Stand-ins ignore them.
type imageOptions struct {
	pinner           images.Pinner
	withRegistryAuth bool
	// registrySecret is nil without its flag, and empty to remove the credentials.
	registrySecret *string
}

func addImageFlags(command *cobra.Command) *imageOptions {
	options, flags := &imageOptions{}, command.Flags()
	flagvalue.Switch.Bind(flags, "no-resolve-image", "do not ask the registry for the image's digest; each worker then runs what the tag names", func(isSet bool) {
		if isSet {
			options.pinner.Policy = images.ResolveNever
		}
	})
	flagvalue.NewChoice(map[string]images.Policy{"always": images.ResolveAlways, "changed": images.ResolveChanged, "never": images.ResolveNever}).
		Bind(flags, "resolve-image", "when to ask the registry for an image's digest (default always)", func(policy images.Policy) { options.pinner.Policy = policy })
	flags.BoolVar(&options.withRegistryAuth, "with-registry-auth", false,
		"store your Docker credentials for the image's registry in the secret SERVICE"+registrySecretSuffix+", with which workers pull")
	flagvalue.Type[string]{Name: "name", Parse: func(name string) (string, error) { return name, nil }}.
		Bind(flags, "registry-secret", "secret that holds a Docker config.json, with which workers pull; empty for none", func(name string) { options.registrySecret = &name })
	command.MarkFlagsMutuallyExclusive("no-resolve-image", "resolve-image")
	command.MarkFlagsMutuallyExclusive("with-registry-auth", "registry-secret")
	return options
}

// resolveImage pins the image of a service of containers, and protects its volumes. current is the service's spec until
// now, or nil. cluster may be nil if the task spec is unchanged.
func (o *imageOptions) resolveImage(
	ctx context.Context, conn *app.Connection, spec, current *api.ServiceSpec, cluster *api.ClusterInfo,
) (notices []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, conn.Timeout)
	defer cancel()
	if !spec.Task.UnresolvedImage {
		err = o.pinner.PinImage(ctx, spec.Task, current.GetTask())
	}
	if err == nil && cluster.GetFeatureLevel() >= 3 {
		notices, err = o.pinner.ProtectVolumes(ctx, spec, current)
	}
	if err != nil {
		// A registry's timeout must not be reported as one of the managers, so the error is not wrapped.
		return nil, fmt.Errorf("service %q: %s; to deploy without the registry, give NAME@sha256:DIGEST or --no-resolve-image", spec.Name, err.Error())
	}
	return lists.Map(notices, func(notice string) string { return "service " + spec.Name + ": " + notice }), nil
}

// applyCredentials sets the registry credentials of a service of containers. It returns the secret that the same
// command must write, if any. current is the service's task spec until now, or nil.
func applyCredentials(
	ctx context.Context, conn *app.Connection, options *imageOptions, spec *api.ServiceSpec, current *api.TaskSpec,
) (written []compose.Secret, _ error) {
	ctx, cancel := context.WithTimeout(ctx, conn.Timeout)
	defer cancel()
	task, secretName := spec.Task, options.registrySecret
	if options.withRegistryAuth {
		credentials, err := images.LoadCredentials(ctx, task.Image)
		if err != nil {
			return nil, fmt.Errorf("--with-registry-auth: %w", err)
		}
		if credentials != nil {
			secretName = new(spec.Name + registrySecretSuffix)
			written = []compose.Secret{{Name: *secretName, Value: credentials}}
		}
	}
	// As in Swarm, a service keeps its credentials through deploys that name none.
	if index := slices.IndexFunc(current.GetSecrets(), (*api.SecretReference).GetRegistryCredentials); secretName == nil && index >= 0 {
		secretName = &current.Secrets[index].Name
	}
	task.Secrets = slices.DeleteFunc(task.Secrets, (*api.SecretReference).GetRegistryCredentials)
	if secretName != nil && *secretName != "" {
		task.Secrets = append(task.Secrets, &api.SecretReference{Name: *secretName, RegistryCredentials: true})
	}
	return written, nil
}

// applyImageOptionsToStack also adds the secrets with registry credentials to the stack. current holds the cluster and its services.
func applyImageOptionsToStack(
	ctx context.Context, conn *app.Connection, options *imageOptions, stack *compose.Stack, current *api.QueryResult,
) error {
	currentSpecs := map[string]*api.ServiceSpec{}
	for _, service := range current.Services {
		currentSpecs[getServiceName(service)] = service.GetSpec()
	}
	written, notices := make([][]compose.Secret, len(stack.Services)), make([][]string, len(stack.Services))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentResolutions)
	for index, spec := range stack.Services {
		currentSpec := currentSpecs[spec.Name]
		if spec.Task.SelectsContainers(currentSpec.GetTask(), current.Cluster.GetFleet().GetContainerWorkers()) {
			group.Go(func() (err error) {
				notices[index], err = options.resolveImage(ctx, conn, spec, currentSpec, current.Cluster)
				if err != nil {
					return err
				}
				written[index], err = applyCredentials(ctx, conn, options, spec, currentSpec.GetTask())
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	conn.PrintNotices(slices.Concat(notices...))
	stack.Secrets = append(stack.Secrets, slices.Concat(written...)...)
	for _, spec := range stack.Services {
		for _, reference := range spec.Task.Secrets {
			if !slices.ContainsFunc(stack.Secrets, func(declared compose.Secret) bool { return declared.Name == reference.Name }) {
				stack.Secrets = append(stack.Secrets, compose.Secret{Name: reference.Name, External: true})
			}
		}
	}
	return nil
}

// removeRegistrySecrets removes the secrets that --with-registry-auth wrote for services that have been removed. It warns
// of each that remains, as one does while a task uses it.
func removeRegistrySecrets(ctx context.Context, conn *app.Connection, serviceNames []string) {
	result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS})
	if err != nil {
		output.PrintLine(conn.Stderr, "Warning: any secret SERVICE%s remains: %v", registrySecretSuffix, err)
	}
	for _, secret := range result.GetSecrets() {
		serviceName, hasSuffix := strings.CutSuffix(secret.Name, registrySecretSuffix)
		isOwned := slices.ContainsFunc(secret.Labels, (&api.Label{Key: owningServiceLabel, Value: serviceName}).EqualVT)
		if hasSuffix && isOwned && slices.Contains(serviceNames, serviceName) {
			if _, err := conn.Execute(ctx, newRemoveSecretOperation(secret.Name)); err != nil {
				output.PrintLine(conn.Stderr, "Warning: the registry credentials remain until `quorate secret rm %s`: %v", secret.Name, err)
			}
		}
	}
}

// removeDigest returns an image as Docker's tables show it.
func removeDigest(image string) string {
	name, _, _ := strings.Cut(image, "@")
	return name
}
