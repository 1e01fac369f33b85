package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/samber/lo"
	"google.golang.org/protobuf/proto"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/compose"
)

// addMissingObjects extends err, the failure of a deploy of stack, by the networks, secrets and grants that the stack also lacks.
// A deploy stops at its first problem, and each round may need another administrator's approval.
func addMissingObjects(ctx context.Context, conn *app.Connection, stack *compose.Stack, err error) error {
	current := &api.QueryResult{}
	for _, kind := range []api.QueryKind{
		api.QueryKind_QUERY_KIND_CLUSTER, api.QueryKind_QUERY_KIND_SERVICES, api.QueryKind_QUERY_KIND_SECRETS, api.QueryKind_QUERY_KIND_GRANTS,
	} {
		result, readErr := conn.Read(ctx, &api.Query{Kind: kind})
		if readErr != nil {
			return err
		}
		proto.Merge(current, result)
	}
	problems := []error{err}
	if list, isList := errors.AsType[*compose.ProblemsError](err); isList {
		problems = list.Problems
	}
	shares, readErr := readSharesFor(ctx, conn, current.Cluster, stack.Services...)
	if readErr != nil {
		return err
	}
	stack.ApplyShares(shares)
	stack.AdaptToCluster(current.Services, current.Cluster)
	further := slices.DeleteFunc(stack.ListMissingObjects(current), func(problem error) bool { return strings.Contains(err.Error(), problem.Error()) })
	if len(further) == 0 {
		return err
	}
	return &compose.ProblemsError{Problems: append(problems, further...), Stack: stack}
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
	if !service.GetSpec().GetJob() || service.Spec.Schedule != nil || service.JobStatus.GetLastRun().IsActive() ||
		service.CompletedTasks == 0 || service.CompletedTasks < service.DesiredTasks {
		return nil
	}
	return []string{fmt.Sprintf("job %s has completed and its task is unchanged, so it does not run again; `quorate service update --force %[1]s` runs it",
		service.Spec.Name)}
}
