package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/samber/lo"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client/images"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/compose"
)

const (
	// maxConcurrentResolutions bounds a stack's requests to registries.
	maxConcurrentResolutions = 8
)

// imageOptions are the flags that say how a container's image is resolved and pulled. Simulated tasks ignore them.
type imageOptions struct {
	pinner           images.Pinner
	withRegistryAuth bool
	// registrySecret is nil without its flag, and empty to remove the credentials.
	registrySecret *string
}

func addImageFlags(command *cobra.Command) *imageOptions {
	options, flags := &imageOptions{}, command.Flags()
	options.pinner.EditsCurrentSpec = command.Name() == "update"
	flagvalue.Switch.Bind(flags, "no-resolve-image", "do not ask the registry for the image's digest; each worker then runs what the tag names", func(isSet bool) {
		if isSet {
			options.pinner.Policy = images.ResolveNever
		}
	})
	flagvalue.NewChoice(map[string]images.Policy{"always": images.ResolveAlways, "changed": images.ResolveChanged, "never": images.ResolveNever}).
		Bind(flags, "resolve-image", "when to ask the registry for an image's digest (default always)", func(policy images.Policy) { options.pinner.Policy = policy })
	flags.BoolVar(&options.withRegistryAuth, "with-registry-auth", false,
		"store your Docker credentials for the image's registry in the secret SERVICE"+api.RegistrySecretSuffix+", with which workers pull")
	flagvalue.Type[string]{Name: "name", Parse: func(name string) (string, error) { return name, nil }}.
		Bind(flags, "registry-secret", "secret that holds a Docker config.json, with which workers pull; empty for none", func(name string) { options.registrySecret = &name })
	command.MarkFlagsMutuallyExclusive("no-resolve-image", "resolve-image")
	command.MarkFlagsMutuallyExclusive("with-registry-auth", "registry-secret")
	return options
}

// applyImageOptions pins the image of a service of containers, and sets its registry credentials. It returns the secret
// that the same command must write, if any. current is the service's task spec until now, or nil.
func applyImageOptions(
	ctx context.Context, conn *app.Connection, options *imageOptions, spec *api.ServiceSpec, current *api.TaskSpec,
) (written *compose.Secret, _ error) {
	ctx, cancel := context.WithTimeout(ctx, conn.Timeout)
	defer cancel()
	task, secretName := spec.Task, options.registrySecret
	if !task.UnresolvedImage {
		if err := options.pinner.PinImage(ctx, task, current); err != nil {
			return nil, newRegistryError(spec, err, "NAME@sha256:DIGEST or --no-resolve-image")
		}
	}
	if options.withRegistryAuth {
		credentials, err := images.LoadCredentials(ctx, task.Image)
		if err != nil {
			return nil, fmt.Errorf("--with-registry-auth: %w", err)
		}
		if credentials != nil {
			secretName = new(spec.Name + api.RegistrySecretSuffix)
			written = &compose.Secret{Name: *secretName, Value: credentials}
		}
	}
	if secretName == nil {
		return nil, nil
	}
	isNamed := func(reference *api.SecretReference) bool {
		return reference.RegistryCredentials && reference.Name == *secretName
	}
	if index := slices.IndexFunc(task.Secrets, isNamed); index >= 0 {
		// Another index of the reference would replace the tasks.
		if written != nil {
			task.Secrets[index] = &api.SecretReference{Name: *secretName, RegistryCredentials: true}
		}
		return written, nil
	}
	task.Secrets = slices.DeleteFunc(task.Secrets, (*api.SecretReference).GetRegistryCredentials)
	if *secretName != "" {
		task.Secrets = append(task.Secrets, &api.SecretReference{Name: *secretName, RegistryCredentials: true})
	}
	return written, nil
}

// protectImageVolumes follows applyImageOptions, and returns the notices of images.Pinner.ProtectVolumes and RecordPlatforms. current is the
// service until now, or nil.
func protectImageVolumes(
	ctx context.Context, conn *app.Connection, options *imageOptions, spec *api.ServiceSpec, current *api.ServiceInfo, cluster *api.ClusterInfo,
) ([]string, error) {
	if cluster.GetFeatureLevel() < 3 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, conn.Timeout)
	defer cancel()
	notices, err := options.pinner.ProtectDeployedVolumes(ctx, spec, current)
	if errors.Is(err, images.ErrAmbiguousVolume) {
		return nil, fmt.Errorf("service %q: %w", spec.Name, err)
	}
	if err != nil {
		return nil, newRegistryError(spec, err, "--no-resolve-image, and mount each VOLUME path of the image")
	}
	if cluster.GetFeatureLevel() >= 5 {
		notices = append(notices, options.pinner.RecordPlatforms(ctx, spec, current.GetSpec())...)
	}
	for index, notice := range notices {
		notices[index] = "service " + spec.Name + ": " + notice
	}
	return notices, nil
}

// newRegistryError does not wrap cause, because a registry's timeout must not be reported as one of the managers.
func newRegistryError(spec *api.ServiceSpec, cause error, remedy string) error {
	if images.IsRateLimited(cause) {
		return fmt.Errorf("service %q: %s; `docker login` raises the pull limit of most registries", spec.Name, cause.Error())
	}
	return fmt.Errorf("service %q: %s; to deploy without the registry, give %s", spec.Name, cause.Error(), remedy)
}

// applyImageOptionsToStack also adds the secrets with registry credentials to the stack. current holds the cluster, its services and its secrets.
func applyImageOptionsToStack(
	ctx context.Context, conn *app.Connection, options *imageOptions, stack *compose.Stack, current *api.QueryResult,
) error {
	deployed := lo.KeyBy(current.Services, getServiceName)
	written, notices := make([]*compose.Secret, len(stack.Services)), make([][]string, len(stack.Services))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentResolutions)
	for index, spec := range stack.Services {
		if spec.Task.SelectsContainers(deployed[spec.Name].GetSpec().GetTask(), current.Cluster.GetFleet().GetContainerWorkers()) {
			// As in Swarm, a service keeps its credentials through deploys that name none.
			currentSecrets := deployed[spec.Name].GetSpec().GetTask().GetSecrets()
			for secretIndex, reference := range currentSecrets {
				if reference.RegistryCredentials {
					inherited := &api.SecretReference{Name: reference.Name, RegistryCredentials: true}
					if current.Cluster.GetFeatureLevel() >= 4 {
						// After a rollback, this is not the newest version.
						inherited.Version = reference.Version
					}
					if len(spec.Task.Secrets) != len(currentSecrets)-1 {
						// The tasks are replaced anyway, and the old index may be out of range.
						secretIndex = len(spec.Task.Secrets)
					}
					spec.Task.Secrets = slices.Insert(spec.Task.Secrets, secretIndex, inherited)
				}
			}
			group.Go(func() (err error) {
				currentTask := deployed[spec.Name].GetSpec().GetTask()
				written[index], err = applyImageOptions(groupCtx, conn, options, spec, currentTask)
				if written[index] != nil && currentTask != nil && currentTask.GetRepository() != spec.Task.GetRepository() {
					written[index].PullsCurrentImage = !images.AreCredentialsRefused(groupCtx, spec.Task.Image, currentTask.Image)
				}
				if err == nil {
					notices[index], err = protectImageVolumes(groupCtx, conn, options, spec, deployed[spec.Name], current.Cluster)
				}
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	conn.PrintNotices(slices.Concat(notices...))
	for index, credentials := range written {
		if credentials == nil {
			continue
		}
		if slices.ContainsFunc(stack.Secrets, func(declared compose.Secret) bool { return declared.Name == credentials.Name }) {
			return newRegistrySecretConflict(credentials.Name, "the stack files declare it")
		}
		if existing := slices.IndexFunc(current.Secrets, func(info *api.SecretInfo) bool { return info.Name == credentials.Name }); existing >= 0 {
			if err := checkRegistrySecretOwner(ctx, conn, stack.Services[index], current.Secrets[existing]); err != nil {
				return err
			}
		}
		stack.Secrets = append(stack.Secrets, *credentials)
	}
	for _, spec := range stack.Services {
		for _, reference := range spec.Task.Secrets {
			stack.AddUsedSecret(reference.Name)
		}
	}
	return nil
}

// removeDigest returns an image as Docker's tables show it.
func removeDigest(image string) string {
	name, _, _ := strings.Cut(image, "@")
	return name
}
