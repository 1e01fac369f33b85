package dashboard

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/jobs"
	"github.com/quorate/quorate/internal/wire/apijson"
)

type serviceEntry = entry[*api.ServiceInfo]

type serviceRow struct {
	Name    string `json:"name"`
	Stack   string `json:"stack"`
	State   state  `json:"state"`
	Cause   string `json:"cause"`
	Image   image  `json:"image"`
	Running uint32 `json:"running"`
	Desired uint32 `json:"desired"`
	// Priority is empty for the priority normal.
	Priority string `json:"priority,omitempty"`
}

// image is a reference in parts, so that the page can shorten the repository and keep the tag.
type image struct {
	Repository string `json:"repository"`
	Tag        string `json:"tag"`
	Digest     string `json:"digest"`
	IsStandIn  bool   `json:"is_stand_in"`
}

// splitImage accepts any text, since the image of a simulated task need not be a valid reference.
func splitImage(reference string, runtime api.Runtime) image {
	result := image{IsStandIn: runtime == api.Runtime_RUNTIME_STAND_IN}
	result.Repository, result.Digest, _ = strings.Cut(reference, "@")
	if colon := strings.LastIndex(result.Repository, ":"); colon > strings.LastIndex(result.Repository, "/") {
		result.Repository, result.Tag = result.Repository[:colon], result.Repository[colon+1:]
	}
	return result
}

func lacksReplicas(service *api.ServiceInfo) bool {
	return service.RunningTasks+service.CompletedTasks < service.DesiredTasks
}

// classifyService returns the state of service at the cluster time nowMs. Replicas that are starting after a recent
// change or in a rollout are no problem, or a busy cluster would always show one.
func classifyService(service *api.ServiceInfo, nowMs int64) state {
	rollout := service.RolloutState
	hasFault := service.PendingTasks+service.RestartingTasks+service.FailedTasks+service.LostTasks > 0
	if current, found := classifySchedule(service, hasFault); found {
		return current
	}
	isOverdue := nowMs-service.UpdatedAtMs > convergenceGraceMs
	isRolling := rollout == api.RolloutState_ROLLOUT_STATE_UPDATING || rollout == api.RolloutState_ROLLOUT_STATE_ROLLING_BACK
	switch isShort := lacksReplicas(service); {
	case isShort && service.RunningTasks == 0 && (hasFault || isOverdue):
		return state{"down", "bad"}
	case rollout == api.RolloutState_ROLLOUT_STATE_PAUSED, rollout == api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED:
		return state{"paused", "warning"}
	case isShort && (hasFault || isOverdue && !isRolling):
		return state{"degraded", "warning"}
	case rollout == api.RolloutState_ROLLOUT_STATE_AWAITING_PROMOTION:
		return state{"awaiting promotion", "warning"}
	case rollout == api.RolloutState_ROLLOUT_STATE_PAUSED_BY_OPERATOR:
		return state{"paused by operator", "warning"}
	case rollout == api.RolloutState_ROLLOUT_STATE_ROLLING_BACK:
		return state{"rolling back", "accent"}
	case isRolling:
		return state{"updating", "accent"}
	case isShort:
		return state{"starting", "accent"}
	case service.DesiredTasks == 0:
		return state{"no replicas", "muted"}
	case service.RunningTasks == 0:
		return state{"complete", "muted"}
	default:
		return state{"running", "good"}
	}
}

// explainService omits the last failure unless the service has a problem: the cluster keeps it until the next revision.
func explainService(service *api.ServiceInfo, current state) string {
	var parts []string
	addCount := func(count uint32, label string) {
		if count > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", count, label))
		}
	}
	addCount(service.PendingTasks, "pending: "+service.PendingReason)
	addCount(service.FailedTasks, "failed")
	addCount(service.RestartingTasks, "restarting")
	if lacksReplicas(service) {
		addCount(service.LostTasks, "on down workers")
		addCount(service.StartingTasks, "starting")
	}
	if rollout := service.RolloutState; rollout != api.RolloutState_ROLLOUT_STATE_NONE && rollout != api.RolloutState_ROLLOUT_STATE_COMPLETED {
		if rollout == api.RolloutState_ROLLOUT_STATE_ROLLED_BACK {
			parts = append(parts, "rolled back")
		} else {
			parts = append(parts, fmt.Sprintf("%d of %d updated", service.UpdatedTasks, service.DesiredTasks))
		}
		if service.RolloutMessage != "" {
			parts = append(parts, service.RolloutMessage)
		}
	}
	if failure := jobs.DescribeLastFailure(service); failure != "" {
		parts = append(parts, failure)
	}
	if current.isProblem() && !jobs.IsIdle(service) && !strings.Contains(service.RolloutMessage, service.LastFailure) {
		parts = append(parts, "last failure: "+service.LastFailure)
	}
	if service.GetSpec().GetGlobal() && service.DesiredTasks == 0 && !jobs.IsIdle(service) {
		parts = append(parts, "no worker is eligible")
	}
	return strings.Join(parts, "; ")
}

func classifyServices(services []*api.ServiceInfo, nowMs int64) []serviceEntry {
	entries := make([]serviceEntry, len(services))
	for index, service := range services {
		entries[index] = serviceEntry{service, service.GetSpec().GetName(), classifyService(service, nowMs)}
	}
	return entries
}

func describeService(listed serviceEntry) serviceRow {
	service, task := listed.item, listed.item.GetSpec().GetTask()
	row := serviceRow{
		Name: listed.name, Stack: service.GetSpec().GetStack(), State: listed.state, Cause: explainService(service, listed.state),
		Image: splitImage(task.GetImage(), task.GetRuntime()), Running: service.RunningTasks, Desired: service.DesiredTasks,
	}
	if priority := service.GetSpec().GetPriority(); priority != api.Priority_PRIORITY_NORMAL {
		row.Priority = priority.FormatName()
	}
	return row
}

func listServiceKeywords(service *api.ServiceInfo) []string {
	image, _, _ := strings.Cut(service.GetSpec().GetTask().GetImage(), "@")
	return []string{service.GetSpec().GetStack(), image}
}

type revisionRow struct {
	Revision    uint64 `json:"revision"`
	CreatedAtMs int64  `json:"created_at_ms"`
	State       state  `json:"state"`
	Image       image  `json:"image"`
	// Changes is the difference from the revision before it, if the cluster still has that one.
	Changes []*api.Change `json:"changes"`
}

// describeRevisions returns the newest revision first.
func describeRevisions(service *api.ServiceInfo) []revisionRow {
	rows := make([]revisionRow, len(service.Revisions))
	var previousFields []field
	for index, revision := range service.Revisions {
		task, fields := revision.GetSpec().GetTask(), flattenMessage(revision.GetSpec())
		row := revisionRow{
			Revision: revision.Revision, CreatedAtMs: revision.CreatedAtMs, Image: splitImage(task.GetImage(), task.GetRuntime()),
			State: state{apijson.FormatEnum(revision.Outcome), "muted"}, Changes: []*api.Change{},
		}
		if revision.Revision == service.Revision {
			row.State = state{"current", "accent"}
		} else if revision.Outcome == api.RevisionOutcome_REVISION_OUTCOME_FAILED {
			row.State.Tone = "bad"
		}
		if index > 0 {
			row.Changes = compareFields(previousFields, fields)
		}
		rows[index], previousFields = row, fields
	}
	slices.Reverse(rows)
	return rows
}
