package dashboard

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"unicode/utf8"

	"github.com/quorate/quorate/api"
)

// source names one of the watches of a view.
type source int

const (
	sourceCluster source = iota
	sourceClaims
	sourceServices
	sourceWorkers
	sourceProposals
	sourceService
	sourceWorker
	sourceTasks
	sourcePastTasks
	sourceEvents
	sourceVolumes
	sourceInstances
	// The sources from here on are workers, whose failures concern only their own sections.
	sourceStats
	sourceLogs
	sourceCount
)

// view is what one address of the page shows.
type view struct {
	// kind is overview, services, workers, volumes, events, service, worker, volume or live. The last four have a name.
	kind, name string
	search     string
	// taskID, unless 0, selects the task whose output the view live shows.
	taskID uint64
	// page selects the rows of the view's main table, pastPage those of its past tasks, and volumePage those of its volumes.
	page, pastPage, volumePage int
	// schedulePage selects the rows of the overview's schedules.
	schedulePage int
	queries      map[source]*api.Query
}

// parseView reads the parameters that docs/internals/dashboard.md lists.
func parseView(queryString string) (view, error) {
	parameters, err := url.ParseQuery(queryString)
	if err != nil {
		return view{}, fmt.Errorf("the address is invalid: %w", err)
	}
	for name, values := range parameters {
		limit := maxParameterBytes
		if name == "name" {
			limit = maxNameBytes
		}
		if len(values[0]) > limit || !utf8.ValidString(values[0]) {
			return view{}, fmt.Errorf("the parameter %.32q is not UTF-8 text of at most %d bytes", name, limit)
		}
	}
	parseNumber := func(name string, bitSize int) uint64 {
		number, parseErr := strconv.ParseUint(parameters.Get(name), 10, bitSize)
		if parseErr != nil && parameters.Has(name) {
			err = fmt.Errorf("the parameter %s is %.32q, expected a number below 2^%d", name, parameters.Get(name), bitSize)
		}
		return number
	}
	v := view{
		kind: parameters.Get("view"), name: parameters.Get("name"), search: parameters.Get("search"), taskID: parseNumber("task", 64),
		page: int(parseNumber("page", 31)), pastPage: int(parseNumber("past_page", 31)), volumePage: int(parseNumber("volume_page", 31)),
		schedulePage: int(parseNumber("schedule_page", 31)),
		// Every view shows the warnings, which need no settled service or worker.
		queries: map[source]*api.Query{
			sourceCluster:   {Kind: api.QueryKind_QUERY_KIND_CLUSTER},
			sourceServices:  {Kind: api.QueryKind_QUERY_KIND_SERVICES, MaxSettledCount: new(uint32(maxOverviewServices))},
			sourceWorkers:   {Kind: api.QueryKind_QUERY_KIND_WORKERS, MaxSettledCount: new(uint32(0))},
			sourceProposals: {Kind: api.QueryKind_QUERY_KIND_PROPOSALS},
		},
	}
	events := &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS, Limit: panelPageSize + 1, BeforeEvent: parseNumber("before", 64)}
	if v.name == "" && (v.kind == "service" || v.kind == "worker" || v.kind == "volume" || v.kind == "live") {
		return view{}, errors.New("the parameter name is missing")
	}
	switch v.kind {
	case "", "overview":
		v.kind, v.queries[sourceEvents] = "overview", events
	case "services":
		v.queries[sourceServices].MaxSettledCount = nil
	case "workers":
		v.queries[sourceWorkers].MaxSettledCount = nil
	case "live":
	case "volumes":
		v.queries[sourceVolumes] = &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUMES}
	case "volume":
		v.queries[sourceVolumes] = &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUMES, Volume: v.name}
		v.queries[sourceInstances] = &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUME_INSTANCES, Volume: v.name}
	case "events":
		events.Service, events.Worker, events.Signer = parameters.Get("service"), parameters.Get("worker"), parameters.Get("signer")
		events.Limit, v.queries[sourceEvents] = listPageSize+1, events
	case "service", "worker":
		if v.kind == "service" {
			events.Service, v.queries[sourceService] = v.name, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: v.name, OmitTasks: true}
			v.queries[sourceVolumes] = &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUMES, Service: v.name}
		} else {
			v.queries[sourceWorker] = &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS, Worker: v.name}
			events.Worker, v.queries[sourceInstances] = v.name, &api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUME_INSTANCES, Worker: v.name}
		}
		// Any key can cause rejections that name this service or worker. The view of events has them.
		events.OmitRejections = true
		v.queries[sourceEvents] = events
		v.queries[sourceTasks] = &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: events.Service, Worker: events.Worker}
		v.queries[sourcePastTasks] = &api.Query{Kind: api.QueryKind_QUERY_KIND_TASK_HISTORY, Service: events.Service, Worker: events.Worker, Limit: maxPastTasks}
	default:
		return view{}, fmt.Errorf("the parameter view is %.32q, expected overview, services, workers, volumes, events, service, worker, volume or live", v.kind)
	}
	return v, err
}
