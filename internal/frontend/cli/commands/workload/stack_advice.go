package workload

import (
	"context"
	"fmt"
	"strings"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/compose"
	"github.com/quorate/quorate/internal/state/spec"
)

// addMissingGrants extends err, the outcome of a deploy of stack, by the grants that its other services lack. The managers
// stop at the first such service, and each round may need another administrator's approval.
func addMissingGrants(ctx context.Context, conn *app.Connection, stack *compose.Stack, cluster *api.ClusterInfo, err error) error {
	if client.GetResultCode(err) != api.ResultCode_RESULT_CODE_PERMISSION_DENIED || !strings.Contains(err.Error(), "quorate grant add ") {
		return err
	}
	result, readErr := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_GRANTS})
	if readErr != nil {
		return err
	}
	if commands := listGrantCommands(cluster.GetFeatureLevel(), stack.Services, result.Grants, err.Error()); len(commands) > 0 {
		return fmt.Errorf("%w; other services need: %s", err, strings.Join(commands, "; "))
	}
	return err
}

// listGrantCommands returns a command for each of services that lacks a grant, unless rejection has one for it.
func listGrantCommands(level uint32, services []*api.ServiceSpec, grants []*api.Grant, rejection string) (commands []string) {
	grantsByService := lo.KeyBy(grants, (*api.Grant).GetService)
	for _, service := range services {
		command := "quorate grant add " + service.Name + " "
		missing := spec.ListMissingPermissionsAtLevel(level, service.Task, grantsByService[service.Name].GetPermissions())
		if len(missing) > 0 && !strings.Contains(rejection, command) {
			commands = append(commands, command+strings.Join(missing, " "))
		}
	}
	return commands
}

// listSkippedJobs returns a notice for each job in current that has completed, and whose tasks plan leaves as they are.
func listSkippedJobs(plan *compose.Plan, current []*api.ServiceInfo) (notices []string) {
	deployed := lo.KeyBy(current, getServiceName)
	for _, change := range plan.Changes {
		changesTask := lo.SomeBy(change.Fields, func(field compose.FieldChange) bool { return strings.HasPrefix(field.Path, "task.") })
		isDeployed := change.Action == compose.ActionUnchanged || change.Action == compose.ActionUpdate
		if change.Kind == compose.KindService && isDeployed && !changesTask {
			notices = append(notices, describeSkippedJob(deployed[change.Name])...)
		}
	}
	return notices
}

// describeSkippedJob returns a notice if service, whose task spec a command leaves unchanged, is a completed job.
func describeSkippedJob(service *api.ServiceInfo) []string {
	if !service.GetSpec().GetJob() || service.CompletedTasks == 0 || service.CompletedTasks < service.DesiredTasks {
		return nil
	}
	return []string{fmt.Sprintf("job %s has completed and its task is unchanged, so it does not run again; `quorate service update --force %[1]s` runs it",
		service.Spec.Name)}
}
