package dashboard

import (
	"errors"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
)

// readings holds the newest reading of each source. Two of them may be of different heights.
type readings [sourceCount]reading

// notice replaces a section that has no content, and says why.
type notice struct {
	Notice string `json:"notice"`
}

// getRejection returns the cluster's reason to reject the query, or "".
func (r *reading) getRejection() string {
	if rejection, isRejected := errors.AsType[*client.RejectedError](r.err); isRejected {
		return rejection.Message
	}
	return ""
}

// hasResponse reports whether the query has a verified result or a verified rejection.
func (r *reading) hasResponse() bool { return r.result != nil || r.getRejection() != "" }

// addSection sets sections[name] from the result of r, or to its rejection.
func (r *reading) addSection(sections map[string]any, name string, build func(*api.QueryResult) any) {
	if rejection := r.getRejection(); rejection != "" {
		sections[name] = notice{rejection}
	} else if r.result != nil {
		sections[name] = build(r.result)
	}
}

type totals struct {
	Height       uint64            `json:"height"`
	TimeMs       int64             `json:"time_ms"`
	CommandCount uint64            `json:"command_count"`
	LatencyMs    float64           `json:"latency_ms"`
	Fleet        *api.FleetSummary `json:"fleet"`
	// IsRestoring says that no task with volumes starts until `quorate restore finish`.
	IsRestoring bool `json:"is_restoring"`
	// PausedBy is the administrator who has paused orchestration, or "".
	PausedBy string `json:"paused_by"`
	// These describe the dashboard's own operator.
	OperatorName        string `json:"operator_name"`
	OperatorPrefix      string `json:"operator_prefix"`
	OperatorExpiresAtMs int64  `json:"operator_expires_at_ms"`
}

// buildSections returns the sections of v by name. It omits those whose queries have no response, and the page then
// keeps what it has.
func (v *view) buildSections(current readings) map[string]any {
	sections := map[string]any{}
	if claims := current[sourceClaims].claims; claims != nil {
		sections["managers"] = claims
	}
	cluster := current[sourceCluster].result.GetCluster()
	if cluster == nil {
		return sections
	}
	sections["totals"] = totals{
		Height: current[sourceCluster].height, TimeMs: cluster.TimeMs, CommandCount: cluster.CommandCount, Fleet: cluster.Fleet,
		LatencyMs:    float64(current[sourceCluster].duration.Microseconds()) / 1000,
		IsRestoring:  cluster.Volumes.GetIsRestoring(),
		PausedBy:     cluster.OrchestrationPause.GetSigner(),
		OperatorName: cluster.Reader.GetName(), OperatorPrefix: cluster.Reader.GetServicePrefix(), OperatorExpiresAtMs: cluster.Reader.GetExpiresAtMs(),
	}
	services := classifyServices(current[sourceServices].result.GetServices(), cluster.TimeMs)
	workers := classifyWorkers(current[sourceWorkers].result.GetWorkers())
	if current[sourceServices].result != nil && current[sourceWorkers].result != nil {
		sections["warnings"] = append(append([]warning{}, listWarnings("service", services)...), listWarnings("worker", workers)...)
	}
	if current[sourceProposals].hasResponse() {
		sections["proposals"] = describeProposals(current[sourceProposals].result.GetProposals())
	}
	addSection := func(name string, from source, build func(*api.QueryResult) any) {
		current[from].addSection(sections, name, build)
	}
	v.addVolumeSections(sections, current)
	v.addLiveSections(sections, &current)
	v.addJobSections(sections, current, services)
	pageSize := listPageSize
	if v.kind == "overview" {
		pageSize = panelPageSize
		addSection("regions", sourceWorkers, func(result *api.QueryResult) any { return describeRegions(result) })
	}
	if v.kind == "overview" || v.kind == "services" {
		addSection("services", sourceServices, func(*api.QueryResult) any {
			return buildTable(searchEntries(services, v.search, listServiceKeywords), v.page, pageSize, describeService)
		})
	}
	addSection("events", sourceEvents, func(result *api.QueryResult) any {
		query := v.queries[sourceEvents]
		// Level 1 would ignore these filters.
		if cluster.FeatureLevel == 1 && (query.BeforeEvent != 0 || query.Signer != "") {
			return notice{"Older events and the filter by signer need feature level 2."}
		}
		return describeEvents(result.Events, int(query.Limit)-1)
	})
	switch v.kind {
	case "workers":
		addSection("workers", sourceWorkers, func(*api.QueryResult) any {
			return buildTable(searchEntries(workers, v.search, listWorkerKeywords), v.page, pageSize, describeWorker)
		})
	case "service":
		addSection("service", sourceService, func(result *api.QueryResult) any {
			return describeService(classifyServices(result.Services, cluster.TimeMs)[0])
		})
		addSection("spec", sourceService, func(result *api.QueryResult) any { return flattenMessage(result.Services[0].Spec) })
		addSection("revisions", sourceService, func(result *api.QueryResult) any { return describeRevisions(result.Services[0]) })
		v.addTaskSections(sections, current)
	case "worker":
		addSection("worker", sourceWorker, func(result *api.QueryResult) any { return describeWorker(classifyWorkers(result.Workers)[0]) })
		addSection("spec", sourceWorker, func(result *api.QueryResult) any { return flattenMessage(result.Workers[0].Spec) })
		v.addTaskSections(sections, current)
	}
	return sections
}

func (v *view) addTaskSections(sections map[string]any, current readings) {
	if !current[sourceTasks].hasResponse() || !current[sourcePastTasks].hasResponse() {
		return
	}
	var service *api.ServiceInfo
	if services := current[sourceService].result.GetServices(); len(services) > 0 {
		service = services[0]
	}
	listed := current[sourceTasks].result.GetTasks()
	past := listPastTasks(listed, current[sourcePastTasks].result.GetTasks())
	sections["tasks"] = buildTable(searchEntries(listCurrentTasks(listed, past, service), v.search, listTaskKeywords), v.page, panelPageSize, describeTask)
	sections["past_tasks"] = buildTable(filterEntries(past, v.search, listTaskKeywords), v.pastPage, panelPageSize, describeTask)
	if rejection := current[sourceTasks].getRejection(); rejection != "" {
		sections["tasks"] = notice{rejection}
	}
	if rejection := current[sourcePastTasks].getRejection(); rejection != "" {
		sections["past_tasks"] = notice{rejection}
	}
}
