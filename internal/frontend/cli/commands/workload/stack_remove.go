package workload

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/progress"
	"github.com/quorate/quorate/internal/frontend/compose"
)

func newStackRemoveCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use: "rm STACK...", Aliases: []string{"remove", "down"}, Short: "Remove the services of stacks, then the secrets that they created",
		Args: requireStackNames(cobra.MinimumNArgs(1)),
	}
	wait, isPurge := progress.AddFlags(command), addPurgeFlag(command)
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, stackNames []string) error {
		var contents *stackContents
		var commands [][]*api.Operation
		var outcome client.Outcome
		if err := app.RetryAfterChange(func() (err error) {
			if contents, err = listStackContents(ctx, conn, stackNames, *isPurge); err != nil {
				return err
			}
			commands = contents.listFirstCommands()
			outcome, err = contents.execute(ctx, conn, commands[0])
			return err
		}); err != nil {
			return err
		}
		executeRemaining := func(commands [][]*api.Operation, problem string) error {
			for _, operations := range commands {
				if _, err := contents.execute(ctx, conn, operations); err != nil {
					return &app.CommandError{Outcome: outcome, Err: &app.ExitError{Code: app.ExitNotConverged, Err: fmt.Errorf("%s: %w", problem, err)}}
				}
			}
			return nil
		}
		if err := executeRemaining(commands[1:], "only a part was removed; run the command again"); err != nil {
			return err
		}
		serviceNames, secretNames := lists.Map(contents.services, getServiceName), lists.Map(contents.secrets, (*api.SecretInfo).GetName)
		observers := progress.ObserveEach(conn, serviceNames, progress.ObserveRemoval)
		if err := progress.WaitForGoals(ctx, conn, wait, outcome, observers...); err != nil && len(secretNames) > 0 {
			return fmt.Errorf("%w; the stack's secrets remain until the command is run again", err)
		} else if err != nil {
			return err
		}
		// The cluster refuses to remove a secret while an assigned task uses it, so this takes a further command.
		if len(serviceNames) > 0 {
			const problem = "the services were removed, but the secrets may remain; run the command again once nothing uses them"
			if err := executeRemaining(client.SplitCommands(contents.listSecretRemovals()), problem); err != nil {
				return err
			}
		}
		return conn.PrintOutcome(outcome, slices.Concat(serviceNames, secretNames, contents.purges.serviceNames, contents.purges.secretNames)...)
	})
	return command
}

// stackContents is what some stacks own, with the preconditions under which that still holds.
type stackContents struct {
	services      []*api.ServiceInfo
	secrets       []*api.SecretInfo
	preconditions *api.Preconditions
	purges        stackPurges
	featureLevel  uint32
}

func (c *stackContents) listSecretRemovals() []client.OperationGroup {
	return lists.Map(c.secrets, func(secret *api.SecretInfo) client.OperationGroup {
		return client.OperationGroup{
			Operations: c.purges.listRemovals(secret.Name, api.MakeSecretRemoval, api.MakeSecretPurge), StoredBytes: client.MeasureSecret(secret),
		}
	})
}

// listFirstCommands returns the commands that purge earlier tombstones, and that remove the services or, if there are none, the secrets.
func (c *stackContents) listFirstCommands() [][]*api.Operation {
	groups := lists.Map(c.purges.listEarlierPurges(), func(purge *api.Operation) client.OperationGroup {
		return client.OperationGroup{Operations: []*api.Operation{purge}}
	})
	if len(c.services) == 0 {
		return client.SplitCommands(append(groups, c.listSecretRemovals()...))
	}
	hasBegun := map[string]bool{}
	for _, service := range c.services {
		operations := c.purges.listRemovals(getServiceName(service), api.MakeServiceRemoval, api.MakeServicePurge)
		stack := service.Spec.GetStack()
		operations[0].GetRemoveService().ContinuesStackRemoval = hasBegun[stack] && c.featureLevel >= api.ExactRestoresFeatureLevel
		groups, hasBegun[stack] = append(groups, client.OperationGroup{Operations: operations, StoredBytes: service.Spec.SizeVT()}), true
	}
	commands := client.SplitCommands(groups)
	if c.featureLevel == api.TombstonesFeatureLevel && !c.purges.isEnabled {
		// A restore would return only the services of the last command.
		return [][]*api.Operation{slices.Concat(commands...)}
	}
	return commands
}

// execute sends operations under the preconditions, from which it then deletes what they have removed.
func (c *stackContents) execute(ctx context.Context, conn *app.Connection, operations []*api.Operation) (client.Outcome, error) {
	outcome, err := conn.ExecuteIf(ctx, c.preconditions, operations...)
	isRemovedService, isRemovedSecret := map[string]bool{}, map[string]bool{}
	for _, operation := range operations {
		isRemovedService[operation.GetRemoveService().GetName()], isRemovedSecret[operation.GetRemoveSecret().GetName()] = true, true
	}
	c.preconditions = c.preconditions.CloneVT()
	c.preconditions.Services = slices.DeleteFunc(c.preconditions.Services, func(service *api.ServiceRevision) bool { return isRemovedService[service.Name] })
	c.preconditions.Secrets = slices.DeleteFunc(c.preconditions.Secrets, func(secret *api.ObjectDigest) bool { return isRemovedSecret[secret.Name] })
	return outcome, err
}

func listStackContents(ctx context.Context, conn *app.Connection, stackNames []string, isPurge bool) (*stackContents, error) {
	secrets, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS})
	if err != nil {
		return nil, err
	}
	cluster, err := conn.GetCluster(ctx)
	if err != nil {
		return nil, err
	}
	contents := &stackContents{
		preconditions: &api.Preconditions{Stacks: slices.Compact(slices.Sorted(slices.Values(stackNames)))},
		purges:        stackPurges{isEnabled: isPurge && cluster.FeatureLevel >= api.TombstonesFeatureLevel}, featureLevel: cluster.FeatureLevel,
	}
	for _, stackName := range contents.preconditions.Stacks {
		tombstoneCount, err := contents.purges.addStack(ctx, conn, stackName)
		if err != nil {
			return nil, err
		}
		countBefore := len(contents.services) + len(contents.secrets)
		services, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES, Stack: stackName})
		if err != nil {
			return nil, err
		}
		for _, service := range services.Services {
			contents.services = append(contents.services, service)
			contents.preconditions.ExpectService(getServiceName(service), service)
		}
		for _, secret := range secrets.Secrets {
			if compose.GetOwningStack(secret) == stackName {
				contents.secrets = append(contents.secrets, secret)
				contents.preconditions.ExpectSecret(secret.Name, secret)
			}
		}
		if len(contents.services)+len(contents.secrets) == countBefore && tombstoneCount == 0 {
			return nil, newStackNotFoundError(stackName)
		}
	}
	return contents, nil
}
