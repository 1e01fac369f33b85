package workload

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/client/images"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/progress"
	"github.com/quorate/quorate/internal/frontend/cli/specflags"
	"github.com/quorate/quorate/internal/frontend/compose"
)

func newDeployOperation(spec *api.ServiceSpec, mode api.WriteMode, expectedVersion uint64) *api.Operation {
	return &api.Operation{Kind: &api.Operation_DeployService{
		DeployService: &api.DeployService{Spec: spec, Mode: mode, ExpectedVersion: expectedVersion},
	}}
}

func newServiceCreateCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "create [flags] IMAGE [COMMAND [ARG...]]",
		Short: "Create a service",
		Long: "Create a service. Flags come before IMAGE; everything after it is the task's command.\n" +
			"With --image, IMAGE is omitted.",
		Example: "  quorate service create --name web --image nginx --replicas 20\n" +
			"  quorate service create --name files --health-tcp 8000 python python3 -m http.server 8000",
	}
	command.Flags().SetInterspersed(false)
	spec := &api.ServiceSpec{}
	command.Flags().StringVar(&spec.Name, "name", "", "service name (default: the image's name)")
	editor, image := specflags.NewEditor(command.Flags(), false), addImageFlags(command)
	wait := progress.AddFlags(command)
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if err := editor.Apply(spec); err != nil {
			return err
		}
		return setImageAndCommand(spec, arguments, command.Flags())
	}
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		observe := progress.ObserveDeploy
		if spec.Job {
			cluster, err := conn.GetCluster(ctx)
			if err != nil {
				return err
			}
			if compose.AdaptJob(spec, cluster) {
				observe = progress.ObserveJob
			}
		}
		credentials, err := adaptSpec(ctx, conn, editor, image, spec, nil)
		if err != nil {
			return err
		}
		var outcome client.Outcome
		if err := app.RetryAfterChange(func() error {
			secretWrites, preconditions, err := sealRegistrySecret(ctx, conn, spec, credentials)
			if err == nil {
				outcome, err = conn.ExecuteIf(ctx, preconditions, append(secretWrites, newDeployOperation(spec, api.WriteMode_WRITE_MODE_CREATE, 0))...)
			}
			return err
		}); err != nil {
			return err
		}
		return progress.WaitAndPrint(ctx, conn, wait, outcome, []string{spec.Name}, observe)
	})
	return command
}

// adaptSpec reduces spec to what the cluster can do with it, pins a container's image, and prints the notices that editor
// has collected. It returns the secret that the same command must write, if any. deployed is the service until now, or nil.
func adaptSpec(
	ctx context.Context, conn *app.Connection, editor *specflags.Editor, image *imageOptions, spec *api.ServiceSpec, deployed *api.ServiceInfo,
) (credentials *compose.Secret, err error) {
	current := deployed.GetSpec().GetTask()
	cluster, err := conn.GetCluster(ctx)
	if err != nil {
		return nil, err
	}
	if err := compose.CheckFeatureLevel(spec, cluster); err != nil {
		return nil, err
	}
	compose.NameAnonymousVolumes(spec)
	if cluster.GetFeatureLevel() < 3 {
		editor.AddNotice(compose.ReduceToLevel2(spec)...)
	}
	if cluster.GetFeatureLevel() < api.VolumeObjectsFeatureLevel {
		images.ReuseWorkingVolumes(spec, deployed)
	}
	if !spec.Task.EqualVT(current) {
		editor.AddNotice(compose.AdaptToCluster(spec, current, cluster)...)
	}
	if !spec.Task.EqualVT(current) {
		notices, err := assignPortNumbers(ctx, conn, []*api.ServiceSpec{spec}, []*api.ServiceInfo{deployed}, cluster)
		if editor.AddNotice(notices...); err != nil {
			return nil, err
		}
	}
	shares, err := readSharesFor(ctx, conn, cluster, spec)
	if err != nil {
		return nil, err
	}
	editor.AddNotice(compose.ListGuestNotices(spec, shares)...)
	conn.PrintNotices(editor.Notices)
	editor.Notices = nil
	if !spec.Task.SelectsContainers(current, cluster.GetFleet().GetContainerWorkers()) {
		return nil, nil
	}
	if credentials, err = applyImageOptions(ctx, conn, image, spec, current); err != nil {
		return nil, err
	}
	notices, err := protectImageVolumes(ctx, conn, image, spec, deployed, cluster)
	conn.PrintNotices(notices)
	return credentials, err
}

func setImageAndCommand(spec *api.ServiceSpec, arguments []string, flags *pflag.FlagSet) error {
	task := spec.Task
	if task.Image == "" {
		if len(arguments) == 0 {
			return fmt.Errorf("no image: expected IMAGE or --image")
		}
		task.Image, arguments = arguments[0], arguments[1:]
		if len(arguments) > 0 && arguments[0] == "--" {
			arguments = arguments[1:]
		} else if len(arguments) > 0 && isOwnFlag(flags, arguments[0]) {
			return fmt.Errorf("%q follows the image %q, where the task's command starts; put flags first, and the service's name in --name, "+
				"or put -- before an argument of the task", arguments[0], task.Image)
		}
	}
	task.Command = append(task.Command, arguments...)
	if spec.Name == "" {
		reference, _, _ := strings.Cut(task.Image, "@")
		spec.Name, _, _ = strings.Cut(path.Base(reference), ":")
	}
	return nil
}

func isOwnFlag(flags *pflag.FlagSet, argument string) bool {
	name, _, _ := strings.Cut(argument, "=")
	name, isLong := strings.CutPrefix(name, "--")
	return isLong && flags.Lookup(name) != nil
}

func newServiceUpdateCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{Use: "update [flags] SERVICE", Short: "Change a service and roll its tasks"}
	editor, image := specflags.NewEditor(command.Flags(), true), addImageFlags(command)
	wait := progress.AddFlags(command)
	rollback := command.Flags().Bool("rollback", false, "return to the previous revision")
	expectedVersion := command.Flags().Uint64("if-version", 0, "reject the update unless the service has this version")
	command.Args = cobra.MatchAll(cobra.ExactArgs(1), func(*cobra.Command, []string) error {
		if *rollback && (editor.HasEdits() || image.withRegistryAuth || image.registrySecret != nil || *expectedVersion != 0) {
			return fmt.Errorf("--rollback cannot be combined with other changes")
		}
		return nil
	})
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		if *rollback {
			return rollBackService(ctx, conn, wait, names[0], 0)
		}
		outcome, err := updateService(ctx, conn, names[0], editor, image, *expectedVersion)
		if err != nil {
			return err
		}
		return progress.WaitAndPrint(ctx, conn, wait, outcome, names, progress.ObserveDeploy)
	})
	return command
}

// newUpdateOperation returns a deploy of spec that conflicts with every change since before, except scaling.
func newUpdateOperation(spec *api.ServiceSpec, before *api.ServiceInfo, expectedVersion uint64) *api.Operation {
	const mode = api.WriteMode_WRITE_MODE_UPDATE
	// Below feature level 3 a service shows no ID, and only its version can be compared.
	if expectedVersion != 0 || before.Id == 0 {
		return newDeployOperation(spec, mode, cmp.Or(expectedVersion, before.Version))
	}
	operation := newDeployOperation(spec, mode, 0)
	operation.GetDeployService().ExpectedServiceId = before.Id
	operation.GetDeployService().ExpectedRevision = before.Revision
	return operation
}

// updateService edits the current spec and writes it back with compare-and-set, so that it never undoes a concurrent
// change.
func updateService(
	ctx context.Context, conn *app.Connection, name string, editor *specflags.Editor, image *imageOptions, expectedVersion uint64,
) (outcome client.Outcome, err error) {
	err = app.RetryAfterChange(func() error {
		before, err := conn.GetService(ctx, name)
		if err != nil {
			return err
		}
		spec := before.Spec.CloneVT()
		spec.Replicas = nil
		if err := editor.Apply(spec); err != nil {
			return err
		}
		credentials, err := adaptSpec(ctx, conn, editor, image, spec, before)
		if err != nil {
			return err
		}
		secretWrites, preconditions, err := sealRegistrySecret(ctx, conn, spec, credentials)
		if err != nil {
			return err
		}
		if spec.Task.EqualVT(before.Spec.Task) {
			conn.PrintNotices(describeSkippedJob(before))
		}
		deploy := newUpdateOperation(spec, before, expectedVersion)
		operations := append(slices.Clip(secretWrites), deploy)
		// A write of a secret that the service already uses raises its revision, so the compare-and-set must come first.
		if slices.ContainsFunc(before.Spec.Task.GetSecrets(), func(used *api.SecretReference) bool { return used.Name == operations[0].GetPutSecret().GetName() }) {
			slices.Reverse(operations)
		}
		if err := runSecretCheck(ctx, conn, conn.Client.CheckSecretOperations, operations); err != nil {
			return err
		}
		outcome, err = conn.ExecuteIf(ctx, preconditions, operations...)
		if outcome.Result.GetCode() != api.ResultCode_RESULT_CODE_CONFLICT || expectedVersion != 0 || client.IsPreconditionFailure(err) {
			return err
		}
		return &app.ConflictError{ExpectedState: api.Encode(newUpdateOperation(nil, before, 0)), Err: err}
	})
	return outcome, err
}
