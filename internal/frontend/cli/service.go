package cli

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
	"github.com/quorate/quorate/internal/frontend/compose"
)

func (a *app) newServiceCommand() *cobra.Command {
	group := newGroup("service", "Manage services",
		a.newServiceCreateCommand(),
		a.newServiceUpdateCommand(),
		a.newServiceScaleCommand(),
		a.newServiceRollbackCommand(),
		a.newServiceRebalanceCommand(),
		a.newServiceRemoveCommand(),
		newListCommand(a, "List services", api.QueryKind_QUERY_KIND_SERVICES, (*api.QueryResult).GetServices, serviceListing),
		a.newTaskListCommand("ps [SERVICE...]", "List the tasks of services, by default of all", cobra.ArbitraryArgs, func(name string) *api.Query {
			return &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: name}
		}),
		newInspectCommand(a, "inspect SERVICE...", "Show services and their revisions as JSON", (*session).getService),
		a.newServiceLogsCommand(),
	)
	return setCompletion(group, a.completeNames(api.QueryKind_QUERY_KIND_SERVICES, func(result *api.QueryResult) []string {
		return mapItems(result.GetServices(), getServiceName)
	}))
}

// getService reads a service without its tasks.
func (s *session) getService(ctx context.Context, name string) (*api.ServiceInfo, error) {
	result, err := s.read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: name, OmitTasks: true})
	if err != nil {
		return nil, err
	}
	return getOnlyItem(result.Services, "service", name)
}

// waitAndPrint waits for the goals of an applied command, and prints the names that it concerns.
func (s *session) waitAndPrint(ctx context.Context, wait *waitOptions, outcome client.Outcome, names []string, observe func(name string) observer) error {
	if err := s.waitForGoals(ctx, wait, outcome, mapItems(names, observe)...); err != nil {
		return err
	}
	return s.printOutcome(outcome, names...)
}

func newDeployOperation(spec *api.ServiceSpec, mode api.WriteMode, expectedVersion uint64) *api.Operation {
	return &api.Operation{Kind: &api.Operation_DeployService{
		DeployService: &api.DeployService{Spec: spec, Mode: mode, ExpectedVersion: expectedVersion},
	}}
}

func (a *app) newServiceCreateCommand() *cobra.Command {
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
	editor, image := newSpecEditor(command.Flags(), false), addImageFlags(command)
	wait := addWaitFlags(command)
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if err := editor.apply(spec); err != nil {
			return err
		}
		return setImageAndCommand(spec, arguments, command.Flags())
	}
	command.RunE = a.withSession(func(ctx context.Context, s *session, _ []string) error {
		secretWrites, err := s.adaptSpec(ctx, editor, image, spec, nil)
		if err != nil {
			return err
		}
		outcome, err := s.execute(ctx, append(secretWrites, newDeployOperation(spec, api.WriteMode_WRITE_MODE_CREATE, 0))...)
		if err != nil {
			return err
		}
		return s.waitAndPrint(ctx, wait, outcome, []string{spec.Name}, s.observeDeploy)
	})
	return command
}

// adaptSpec reduces spec to what the cluster can do with it, pins a container's image, and prints the notices that editor
// has collected. It returns the operations that must precede the deploy. current is the service's task spec until now, or nil.
func (s *session) adaptSpec(
	ctx context.Context, editor *specEditor, image *imageOptions, spec *api.ServiceSpec, current *api.TaskSpec,
) (secretWrites []*api.Operation, err error) {
	var cluster *api.ClusterInfo
	if !current.IsContainer() {
		if cluster, err = s.getCluster(ctx); err != nil {
			return nil, err
		}
		if !spec.Task.EqualVT(current) {
			editor.addNotice(compose.AdaptToCluster(spec, current, cluster)...)
		}
	}
	s.printNotices(editor.notices)
	editor.notices = nil
	if !spec.Task.SelectsContainers(current, cluster.GetFleet().GetContainerWorkers()) {
		return nil, nil
	}
	written, err := s.applyImageOptions(ctx, image, spec, current)
	if len(written) == 0 {
		return nil, err
	}
	labels := append(compose.ListOwnerLabels(spec.Stack), &api.Label{Key: owningServiceLabel, Value: spec.Name})
	write, err := s.client.SealSecret(written[0].Name, written[0].Value, api.WriteMode_WRITE_MODE_UPSERT, labels)
	return []*api.Operation{write}, err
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

func (a *app) newServiceUpdateCommand() *cobra.Command {
	command := &cobra.Command{Use: "update [flags] SERVICE", Short: "Change a service and roll its tasks"}
	editor, image := newSpecEditor(command.Flags(), true), addImageFlags(command)
	wait := addWaitFlags(command)
	rollback := command.Flags().Bool("rollback", false, "return to the previous revision")
	expectedVersion := command.Flags().Uint64("if-version", 0, "reject the update unless the service has this version")
	command.Args = cobra.MatchAll(cobra.ExactArgs(1), func(*cobra.Command, []string) error {
		if *rollback && (editor.hasEdits() || *expectedVersion != 0) {
			return fmt.Errorf("--rollback cannot be combined with other changes")
		}
		return nil
	})
	command.RunE = a.withSession(func(ctx context.Context, s *session, names []string) error {
		if *rollback {
			return s.rollBackService(ctx, wait, names[0], 0)
		}
		outcome, err := s.updateService(ctx, names[0], editor, image, *expectedVersion)
		if err != nil {
			return err
		}
		return s.waitAndPrint(ctx, wait, outcome, names, s.observeDeploy)
	})
	return command
}

// updateService edits the current spec and writes it back with compare-and-set, so that it never undoes a concurrent
// change.
func (s *session) updateService(ctx context.Context, name string, editor *specEditor, image *imageOptions, expectedVersion uint64) (client.Outcome, error) {
	for attempt := 1; ; attempt++ {
		before, err := s.getService(ctx, name)
		if err != nil {
			return client.Outcome{}, err
		}
		spec := before.Spec.CloneVT()
		spec.Replicas = nil
		if err := editor.apply(spec); err != nil {
			return client.Outcome{}, err
		}
		secretWrites, err := s.adaptSpec(ctx, editor, image, spec, before.Spec.Task)
		if err != nil {
			return client.Outcome{}, err
		}
		deploy := newDeployOperation(spec, api.WriteMode_WRITE_MODE_UPDATE, cmp.Or(expectedVersion, before.Version))
		operations := append(slices.Clip(secretWrites), deploy)
		// A write of a secret that the service already uses raises its version, so the compare-and-set must come first.
		if slices.ContainsFunc(before.Spec.Task.GetSecrets(), func(used *api.SecretReference) bool { return used.Name == operations[0].GetPutSecret().GetName() }) {
			slices.Reverse(operations)
		}
		outcome, err := s.execute(ctx, operations...)
		if outcome.Result.GetCode() != api.ResultCode_RESULT_CODE_CONFLICT || expectedVersion != 0 || attempt == maxUpdateAttempts {
			return outcome, err
		}
	}
}

func (a *app) newServiceScaleCommand() *cobra.Command {
	command := &cobra.Command{Use: "scale SERVICE=REPLICAS...", Short: "Set the replica counts of services, atomically"}
	wait := addWaitFlags(command)
	var names []string
	var operations []*api.Operation
	command.Args = cobra.MatchAll(cobra.MinimumNArgs(1), func(_ *cobra.Command, arguments []string) error {
		for _, argument := range arguments {
			name, count, _ := strings.Cut(argument, "=")
			replicas, err := parseCount(count)
			if err != nil {
				return fmt.Errorf("argument %q is not SERVICE=REPLICAS: %w", argument, err)
			}
			if slices.Contains(names, name) {
				return fmt.Errorf("service %q is named twice", name)
			}
			names = append(names, name)
			operations = append(operations, &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: name, Replicas: replicas}}})
		}
		return nil
	})
	command.RunE = a.withSession(func(ctx context.Context, s *session, _ []string) error {
		outcome, err := s.execute(ctx, operations...)
		if err != nil {
			return err
		}
		return s.waitAndPrint(ctx, wait, outcome, names, s.observeScale)
	})
	return command
}

func (a *app) newServiceRollbackCommand() *cobra.Command {
	command := &cobra.Command{Use: "rollback SERVICE", Short: "Return a service to an earlier revision", Args: cobra.ExactArgs(1)}
	wait := addWaitFlags(command)
	revision := command.Flags().Uint64("to-revision", 0, "revision to return to (default: the previous one)")
	command.RunE = a.withSession(func(ctx context.Context, s *session, names []string) error {
		return s.rollBackService(ctx, wait, names[0], *revision)
	})
	return command
}

func (s *session) rollBackService(ctx context.Context, wait *waitOptions, name string, revision uint64) error {
	outcome, err := s.execute(ctx, &api.Operation{Kind: &api.Operation_RollbackService{RollbackService: &api.RollbackService{Name: name, Revision: revision}}})
	if err != nil {
		return err
	}
	return s.waitAndPrint(ctx, wait, outcome, []string{name}, s.observeRollback)
}

func (a *app) newServiceRebalanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebalance SERVICE...",
		Short: "Move tasks, within the disruption budget, until they are spread evenly",
		Args:  cobra.MinimumNArgs(1),
	}
	wait := addWaitFlags(command)
	command.RunE = a.withSession(func(ctx context.Context, s *session, names []string) error {
		outcome, err := s.execute(ctx, mapItems(names, func(name string) *api.Operation {
			return &api.Operation{Kind: &api.Operation_RebalanceService{RebalanceService: &api.RebalanceService{Name: name}}}
		})...)
		if err != nil {
			return err
		}
		return s.waitAndPrint(ctx, wait, outcome, names, s.observeRebalance)
	})
	return command
}

func newRemoveServiceOperation(name string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_RemoveService{RemoveService: &api.RemoveService{Name: name}}}
}

func (a *app) newServiceRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rm SERVICE...", Aliases: []string{"remove"}, Short: "Remove services and stop their tasks", Args: cobra.MinimumNArgs(1),
	}
	wait := addWaitFlags(command)
	command.RunE = a.withSession(func(ctx context.Context, s *session, names []string) error {
		outcome, err := s.execute(ctx, mapItems(names, newRemoveServiceOperation)...)
		if err != nil {
			return err
		}
		err = s.waitForGoals(ctx, wait, outcome, mapItems(names, s.observeRemoval)...)
		if s.removeRegistrySecrets(ctx, names); err != nil {
			return err
		}
		return s.printOutcome(outcome, names...)
	})
	return command
}
