package progress

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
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

// observeProgress is an Observer that sets isUnconfirmed until a fresh read covers the stability period.
func (s *stabilityCheck) observeProgress(ctx context.Context) (observation, error) {
	current, err := s.observeWatch(ctx)
	if err != nil || !current.done || current.stabilityPeriod == 0 {
		s.baseline = nil
		return current, err
	}
	isConfirmed, err := s.confirmPeriod(ctx, current.stabilityPeriod)
	if err != nil {
		return observation{}, fmt.Errorf("the progress of service %s cannot be read: %w", s.serviceName, err)
	}
	if !isConfirmed {
		current.isUnconfirmed = true
		return current, nil
	}
	if current, err = s.observeFresh(ctx); !current.done {
		s.baseline = nil
	}
	return current, err
}

// confirmPeriod reports whether the committed state holds the task exits of the whole period. It starts one if none has started.
func (s *stabilityCheck) confirmPeriod(ctx context.Context, period time.Duration) (bool, error) {
	if s.baseline == nil {
		s.startedAt = time.Now()
	} else if time.Since(s.startedAt) < period {
		return false, nil
	}
	cluster, err := s.conn.GetCluster(ctx)
	if err != nil || s.baseline == nil {
		s.baseline = cluster
		return false, err
	}
	if countLaterReports(s.baseline, cluster, period) < certificate.Quorum {
		return false, nil
	}
	// Feature level 1 has no task history.
	if time.Since(s.startedAt) < period+maxConfirmationDelay || cluster.FeatureLevel < 2 {
		return true, nil
	}
	history, err := s.conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_TASK_HISTORY, Service: s.serviceName, Limit: 1})
	if err != nil || slices.ContainsFunc(history.Tasks, func(task *api.TaskInfo) bool { return task.UpdatedAtMs > s.baseline.TimeMs }) {
		s.baseline = nil
		return false, err
	}
	return true, nil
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
