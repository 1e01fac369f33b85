package gateway

import (
	"context"
	"fmt"
	"net/http"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/wire/apijson"
)

var changedSince = parameter{
	getField(&api.ReadOptions{}, "changed_since"),
	"The height of an earlier response. Waits until the result differs from that one, or for about 5 s.",
}

func (g *gateway) listReadRoutes() []route {
	query := &api.Query{}
	service := parameter{getField(query, "service"), "Only the items of this service."}
	worker := parameter{getField(query, "worker"), "Only the items of this worker."}
	stack := parameter{getField(query, "stack"), "Only the items of this stack."}
	limit := parameter{getField(query, "limit"), "Stop after about this many items. Default: all, or for events the newest 1,000."}
	eventParameters := []parameter{
		service, worker, limit,
		{getField(query, "command_id"), "Only the events of this command."},
		{getField(query, "signer"), "Only the events of this operator or join token."},
		{getField(query, "action"), "Only the events with this action, such as service.scale."},
		{getField(query, "change"), "Only the events that changed FIELD, or with FIELD=VALUE changed it to that value."},
		{getField(query, "stream"), "Only the events of this stream. Default: all but tasks and scale_downs."},
		{getField(query, "omit_rejections"), "Without stream: no rejected commands, which any key can cause for any target."},
		{getField(query, "since_ms"), "Only the events at or after this cluster time."},
		{getField(query, "until_ms"), "Only the events before this cluster time."},
		{getField(query, "before_event"), "Only the events before this number."},
		{getField(query, "after_event"), "The events after this number, instead of the newest."},
		{getField(query, "from_oldest"), "The oldest events, instead of the newest."},
	}
	return append([]route{
		g.newQueryRoute(api.QueryKind_QUERY_KIND_CLUSTER, "cluster", "getCluster", "The manager set, the cluster time and a summary of the fleet"),
		g.newQueryRoute(api.QueryKind_QUERY_KIND_SERVICES, "services", "listServices", "The services, with their progress", stack, limit),
		g.newQueryRoute(api.QueryKind_QUERY_KIND_TASKS, "tasks", "listTasks", "The tasks and pending replicas", service, worker, stack, limit),
		g.newQueryRoute(api.QueryKind_QUERY_KIND_WORKERS, "workers", "listWorkers", "The workers", worker, limit),
		g.newQueryRoute(api.QueryKind_QUERY_KIND_EVENTS, "events", "listEvents", "The audit trail, oldest first", eventParameters...),
		g.newQueryRoute(api.QueryKind_QUERY_KIND_EVENT_HISTORY, "event_history", "getEventHistory", "The extent and the chain hash of each event stream"),
		g.newQueryRoute(api.QueryKind_QUERY_KIND_OPERATORS, "operators", "listOperators", "The operators, with their bounds", limit),
		g.newQueryRoute(api.QueryKind_QUERY_KIND_PROPOSALS, "proposals", "listProposals", "The changes that wait for an administrator's approval", limit),
		g.newSharesRoute(limit),
		g.newQueryRoute(api.QueryKind_QUERY_KIND_ENDPOINTS, "endpoints", "listEndpoints", "The running, healthy tasks with their addresses", service, stack),
		g.newTaskHistoryRoute(service, worker),
		g.newMetricsRoute(stack),
		{
			method: http.MethodGet, path: servicePath, operationID: "getService", summary: "One service, with its revisions",
			parameters: []parameter{changedSince},
			describeResponse: func(schemas apijson.Schemas) apijson.Object {
				return describeReadResponse("service", schemas.DescribeMessage((&api.ServiceInfo{}).ProtoReflect().Descriptor()))
			},
			handle: g.getService,
		},
		{
			method: http.MethodGet, path: "/v1/prometheus/targets", operationID: "listPrometheusTargets",
			summary:          "The TCP ports of the running, healthy tasks, in Prometheus's HTTP service discovery format",
			parameters:       []parameter{service, stack},
			describeResponse: describeTargetGroups,
			handle: func(ctx context.Context, request *http.Request) (any, error) {
				result, _, err := g.read(ctx, request, []parameter{service, stack}, &api.Query{Kind: api.QueryKind_QUERY_KIND_ENDPOINTS})
				if client.GetResultCode(err) == api.ResultCode_RESULT_CODE_NOT_FOUND {
					// After an error, Prometheus would keep the targets of the removed service.
					err = nil
				}
				return listTargetGroups(result.GetEndpoints()), err
			},
		},
	}, g.listVolumeReadRoutes(service, stack, limit)...)
}

// newQueryRoute returns the route /v1/<member>, which responds with that field of the result of a query of kind.
func (g *gateway) newQueryRoute(kind api.QueryKind, member protoreflect.Name, operationID, summary string, parameters ...parameter) route {
	field := getField(&api.QueryResult{}, member)
	return route{
		method: http.MethodGet, path: "/v1/" + string(member), operationID: operationID, summary: summary,
		parameters: append([]parameter{changedSince}, parameters...),
		describeResponse: func(schemas apijson.Schemas) apijson.Object {
			return describeReadResponse(string(member), schemas.DescribeField(field))
		},
		handle: func(ctx context.Context, request *http.Request) (any, error) {
			query := &api.Query{Kind: kind}
			result, height, err := g.read(ctx, request, parameters, query)
			if err != nil {
				return nil, err
			}
			document := apijson.Object{"height": height, string(member): apijson.Field{Message: result, Descriptor: field}}
			// This is no error, because a watcher of a stack's endpoints must see them become empty at its removal.
			if query.Stack != "" && !result.ProtoReflect().Has(field) && g.isStackAbsent(ctx, query.Stack) {
				document["warning"] = fmt.Sprintf("stack %.64q does not exist", query.Stack)
			}
			return document, nil
		},
	}
}

func (g *gateway) newSharesRoute(limit parameter) route {
	shares := g.newQueryRoute(api.QueryKind_QUERY_KIND_NETWORK_SHARES, "network_shares", "listNetworkShares", "The prefixes that may attach to networks as guests", limit)
	shares.path = "/v1/network-shares"
	return shares
}

func (g *gateway) newTaskHistoryRoute(parameters ...parameter) route {
	query := &api.Query{}
	history := g.newQueryRoute(api.QueryKind_QUERY_KIND_TASK_HISTORY, "tasks", "listPastTasks",
		"The tasks that have ended, newest first, with the reasons and the replacements", append(parameters,
			parameter{getField(query, "slot"), "With service: only the tasks of this slot."},
			parameter{getField(query, "task_id"), "Only this task, and the task that it replaced."},
			parameter{getField(query, "since_ms"), "Only the tasks that ended at or after this Unix time."},
			parameter{getField(query, "until_ms"), "Only what happened before this Unix time."},
			parameter{getField(query, "limit"), "The largest number of tasks. Default: 100."})...)
	history.path = "/v1/task-history"
	return history
}

func (g *gateway) isStackAbsent(ctx context.Context, stack string) bool {
	result, _, err := g.Client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES, Stack: stack, Limit: 1})
	return err == nil && len(result.Services) == 0
}

// read completes query from the parameters of request, and runs it.
func (g *gateway) read(ctx context.Context, request *http.Request, parameters []parameter, query *api.Query) (*api.QueryResult, uint64, error) {
	if err := applyParameters(request, parameters, query); err != nil {
		return nil, 0, err
	}
	// In a query, after_event 0 means none, which selects the newest events.
	query.FromOldest = query.FromOldest || query.AfterEvent == 0 && request.URL.Query().Has("after_event")
	options, slots := &api.ReadOptions{}, g.readSlots
	if err := applyParameters(request, []parameter{changedSince}, options); err != nil {
		return nil, 0, err
	}
	if options.ChangedSince != 0 {
		slots = g.watchSlots
	}
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-ctx.Done():
		return nil, 0, fmt.Errorf("%w: %w: %d reads are running", client.ErrRefused, client.ErrOverloaded, cap(slots))
	}
	if options.ChangedSince != 0 {
		return g.Client.WaitForChange(ctx, query, options.ChangedSince)
	}
	return g.Client.Read(ctx, query)
}

func (g *gateway) getService(ctx context.Context, request *http.Request) (any, error) {
	name := request.PathValue("name")
	result, height, err := g.read(ctx, request, nil, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: name, OmitTasks: true})
	if err != nil {
		return nil, err
	}
	if len(result.Services) != 1 {
		return nil, fmt.Errorf("the result for service %.64q holds %d services", name, len(result.Services))
	}
	return apijson.Object{"height": height, "service": result.Services[0]}, nil
}
