package gateway

import (
	"context"
	"net/http"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
)

const (
	purgeParameter   = "purge"
	runJobsParameter = "run_jobs"
	lossesParameter  = "accept_losses"
)

func (g *gateway) listTombstoneReadRoutes() []route {
	query := &api.Query{}
	stack := parameter{getField(query, "stack"), "Only the tombstones of this stack."}
	limit := parameter{getField(query, "limit"), "Stop after about this many items. Default: all."}
	newRoute := func(kind api.QueryKind, path, operationID, summary string) route {
		added := g.newQueryRoute(kind, "tombstones", operationID, summary, stack, limit)
		added.path = path
		return added
	}
	return []route{
		newRoute(api.QueryKind_QUERY_KIND_REMOVED_SERVICES, "/v1/removed-services", "listRemovedServices", "The services that were removed in the last 24 hours"),
		newRoute(api.QueryKind_QUERY_KIND_REMOVED_SECRETS, "/v1/removed-secrets", "listRemovedSecrets", "The secrets that were removed in the last 24 hours"),
	}
}

type restorePlanner func(ctx context.Context, options client.RestoreOptions, name string) (*client.RestorePlan, error)

func (g *gateway) listRestoreRoutes() []route {
	newRoute := func(collection, operationID, summary string, switches map[string]string, planRestore restorePlanner) route {
		return route{
			method: http.MethodPost, path: "/v1/" + collection + "/{name}/restore", operationID: operationID, summary: summary, switches: switches,
			describeResponse: describeOutcomeSchema,
			handle: func(ctx context.Context, request *http.Request) (any, error) {
				return g.restore(ctx, request, planRestore)
			},
		}
	}
	serviceSwitches := map[string]string{
		runJobsParameter: "Restore jobs as they were, so that they run again.",
		lossesParameter:  "Restore what remains, if a secret's value, a volume or a part of the stack is gone.",
	}
	return []route{
		newRoute("services", "restoreService", "Undo the removal of a service, and of the secrets that it uses", serviceSwitches,
			func(ctx context.Context, options client.RestoreOptions, name string) (*client.RestorePlan, error) {
				return g.Client.PlanServiceRestore(ctx, options, name)
			}),
		newRoute("stacks", "restoreStack", "Undo the removal of a stack", serviceSwitches, g.Client.PlanStackRestore),
		newRoute("secrets", "restoreSecret", "Undo the removal of a secret", nil,
			func(ctx context.Context, _ client.RestoreOptions, name string) (*client.RestorePlan, error) {
				return g.Client.PlanSecretRestore(ctx, name)
			}),
	}
}

// parseBodilessSwitch returns the boolean query parameter name of a request that must have no body.
func parseBodilessSwitch(request *http.Request, name string) (bool, error) {
	if _, err := parseOperation(request, func(_ *http.Request, body []byte) (*api.Operation, error) { return nil, checkEmptyBody(body) }); err != nil {
		return false, err
	}
	return parseSwitch(request, name)
}

func (g *gateway) restore(ctx context.Context, request *http.Request, planRestore restorePlanner) (any, error) {
	runsJobs, err := parseBodilessSwitch(request, runJobsParameter)
	if err != nil {
		return nil, err
	}
	acceptsLosses, err := parseSwitch(request, lossesParameter)
	if err != nil {
		return nil, err
	}
	plan, err := planRestore(ctx, client.RestoreOptions{RunsJobs: runsJobs, AcceptsLosses: acceptsLosses}, request.PathValue("name"))
	if err != nil {
		return nil, newUnsentCommandError(err)
	}
	outcome := plan.Execute(func(operations []*api.Operation) client.Outcome { return g.executeOperation(ctx, nil, operations...) })
	if outcome.Err != nil {
		return reportOutcome(outcome)
	}
	document := describeOutcome(outcome)
	if len(plan.Notices) > 0 {
		document["warning"] = strings.Join(plan.Notices, "\n")
	}
	return document, nil
}

func (g *gateway) removeService(ctx context.Context, request *http.Request) (any, error) {
	name := request.PathValue("name")
	plan := client.PurgePlan{Operations: []*api.Operation{api.MakeServiceRemoval(name)}}
	isPurge, err := parseBodilessSwitch(request, purgeParameter)
	if err != nil {
		return nil, err
	}
	if isPurge {
		if plan, err = g.Client.PlanServicePurge(ctx, name); err != nil {
			return nil, newUnsentCommandError(err)
		}
	}
	return reportOutcome(g.executeOperation(ctx, nil, plan.Operations...))
}
