package progress

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/frontend/cli/app"
)

// stabilityCheck confirms the stability period of a service. An unchanged watch does not, because a watch is also silent
// while nothing commits or the client is disconnected.
type stabilityCheck struct {
	conn        *app.Connection
	serviceName string
	// observeWatch describes the newest result of a watch, and observeFresh that of a new read.
	observeWatch, observeFresh Observer
	// baseline was read at startedAt, the start of the period. It is nil while the goal is not done.
	baseline  *api.ClusterInfo
	startedAt time.Time
}

// getStabilityPeriod returns how long a task of service must run before a wait counts it.
func getStabilityPeriod(service *api.ServiceSpec) time.Duration {
	switch {
	case !service.GetTask().RunsCode():
		return 0
	case isOneShot(service):
		return oneShotStabilityPeriod
	}
	return stabilityPeriod
}

// isOneShot reports whether the containers of service are never restarted. It is then usually a job without that mode.
func isOneShot(service *api.ServiceSpec) bool {
	return service.GetRestart().GetCondition() == api.RestartCondition_RESTART_CONDITION_NONE && service.GetTask().IsContainer()
}

// observeProgress is an Observer that sets isUnconfirmed until a fresh read covers the stability period.
func (s *stabilityCheck) observeProgress(ctx context.Context) (observation, error) {
	current, err := s.observeWatch(ctx)
	if err != nil || !current.done || current.stabilityPeriod == 0 {
		s.baseline = nil
		return current, err
	}
	current.isUnconfirmed = true
	confirmed, err := s.confirmPeriod(ctx, current)
	if client.IsTransient(err) {
		// The tracker ends the retries after the progress timeout.
		current.cause = err.Error()
		return current, wait.Sleep(ctx, maxObservationInterval)
	}
	return confirmed, err
}

// confirmPeriod returns a fresh observation if no task has ended during the whole period, and otherwise unconfirmed.
// It starts a period if none has started.
func (s *stabilityCheck) confirmPeriod(ctx context.Context, unconfirmed observation) (observation, error) {
	if s.baseline == nil {
		s.startedAt = time.Now()
	} else if time.Since(s.startedAt) < unconfirmed.stabilityPeriod {
		return unconfirmed, nil
	}
	reads := getSharedReads(ctx)
	cluster, err := reads.getCluster(ctx, s.conn.GetCluster)
	if err != nil {
		return observation{}, fmt.Errorf("the progress of service %s cannot be read: %w", s.serviceName, err)
	}
	if s.baseline == nil {
		s.baseline = cluster
	}
	if countLaterReports(s.baseline, cluster, unconfirmed.stabilityPeriod) < certificate.Quorum {
		return unconfirmed, nil
	}
	reads.confirmationSemaphore <- struct{}{}
	defer func() { <-reads.confirmationSemaphore }()
	var unservedPorts []*api.UnservedPort
	if cluster.FeatureLevel >= client.TaskConfirmationFeatureLevel {
		if unservedPorts, err = s.conn.Client.ConfirmService(ctx, s.serviceName); err != nil {
			return observation{}, err
		}
	}
	// The history shows an exit and a restart that the watch has missed. Feature level 1 has none.
	if cluster.FeatureLevel > 1 && !unconfirmed.showsEveryExit {
		history, err := s.conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_TASK_HISTORY, Service: s.serviceName, Limit: 1})
		if err != nil {
			return observation{}, fmt.Errorf("the task history of service %s cannot be read: %w", s.serviceName, err)
		}
		if slices.ContainsFunc(history.Tasks, func(task *api.TaskInfo) bool {
			return task.UpdatedAtMs > s.baseline.TimeMs && (task.State != api.TaskState_TASK_STATE_COMPLETE || !unconfirmed.hasCompletedTasks)
		}) {
			s.baseline = nil
			return unconfirmed, nil
		}
	}
	fresh, err := s.observeFresh(ctx)
	if err == nil && !fresh.done {
		s.baseline = nil
	}
	warnings := describeUnservedPorts(s.serviceName, unservedPorts)
	if fresh.warning != "" {
		warnings = slices.Insert(warnings, 0, fresh.warning)
	}
	fresh.warning = strings.Join(warnings, "; ")
	return fresh, err
}

// countLaterReports counts the managers whose report in current was signed at least period after that in baseline, each by
// its own clock. A clock that was set back by more than period counts too, so that it does not delay the wait.
func countLaterReports(baseline, current *api.ClusterInfo, period time.Duration) (count int) {
	for index := range min(len(baseline.GetReporters()), len(current.GetReporters())) {
		clockMs := current.Reporters[index].ClockMs
		elapsedMs := clockMs - baseline.Reporters[index].ClockMs
		// The clock is 0 until a manager's first report of an epoch.
		if clockMs != 0 && max(elapsedMs, -elapsedMs) >= period.Milliseconds() {
			count++
		}
	}
	return count
}
