package manager

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/async/panics"
	"github.com/quorate/quorate/internal/manager/dispatcher"
	"github.com/quorate/quorate/internal/state"
)

type metrics struct {
	collectors []prometheus.Collector

	commands *prometheus.CounterVec

	commandVerifications, taskChanges, reads, overloadedScans prometheus.Counter
	reports, reportBytes, invalidGossip, executionPanics      prometheus.Counter
	validationSeconds, executionSeconds                       prometheus.Histogram

	dispatcher dispatcher.Metrics
}

const metricPrefix = "quorate_manager_"

func newMetrics(manager *Manager) *metrics {
	m := &metrics{}
	m.commands = prometheus.NewCounterVec(
		prometheus.CounterOpts{Name: metricPrefix + "commands_total", Help: "Committed commands, by result."}, []string{"result"})
	m.collectors = append(m.collectors, m.commands)
	m.commandVerifications = m.addCounter("command_verifications_total", "Command signatures verified.")
	m.taskChanges = m.addCounter("task_changes_total", "Tasks that entered or left an assignment.")
	m.dispatcher.PushedAssignments = m.addCounter("orders_total", "Assignments pushed to workers.")
	m.dispatcher.SkippedAssignments = m.addCounter("skipped_orders_total", "Pushes omitted because the worker already ran the assignment.")
	m.dispatcher.AssignmentReads = m.addCounter("assignment_reads_total", "Reads of an assignment served.")
	m.dispatcher.AssignmentBytes = m.addCounter("order_bytes_total", "Bytes of the pushed assignments and of the responses to their reads.")
	m.dispatcher.DirectoryBytes = m.addCounter("directory_bytes_total", "Bytes of the updates of names, endpoints and routes sent to workers.")
	m.dispatcher.QueuedDirectoryRequests = m.addCounter("queued_directory_requests_total", "Directory requests that waited or were dropped, because of the size or the rate of the responses.")
	m.overloadedScans = m.addCounter("overloaded_scans_total", "Liveness scans that postponed reports of unresponsive workers because heartbeat replies were late.")
	m.dispatcher.DuplicateAgents = m.addCounter("duplicate_agent_refusals_total", "Streams refused because another agent uses the worker's key.")
	m.dispatcher.Heartbeats = m.addCounter("heartbeats_total", "Heartbeats received.")
	m.reads = m.addCounter("reads_total", "Query pages built.")
	m.reports = m.addCounter("reports_total", "Reports signed.")
	m.reportBytes = m.addCounter("report_bytes_total", "Bytes of the reports signed.")
	m.invalidGossip = m.addCounter("invalid_gossip_total", "Malformed or forged reports and forwarded commands.")
	m.executionPanics = m.addCounter("execution_panics_total", "Executions of proposed and of screened blocks that panicked.")
	m.validationSeconds = m.addHistogram("block_validation_seconds", "Time to decode and verify a payload.")
	m.executionSeconds = m.addHistogram("block_execution_seconds", "Time to execute a block.")

	m.collectors = append(m.collectors, prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: metricPrefix + "stream_panics_total", Help: "Panics that ended one stream or request."},
		func() float64 { return float64(panics.GetCount()) }))
	m.collectors = append(m.collectors, throttlingCollector{manager.throttling})
	m.addGauge("ready", "1 if the manager has caught up and is connected to two peers.", func() float64 {
		if manager.CheckReady() != nil {
			return 0
		}
		return 1
	})
	m.addGauge("connected_workers", "Workers with an open stream.", func() float64 { return float64(manager.dispatcher.CountWorkers()) })
	m.addGauge("missing_concentrators", "Listed concentrators without an open trunk.", func() float64 { return float64(manager.dispatcher.CountMissingConcentrators()) })
	m.addGauge("order_window_bytes", "Bytes of assignment updates that may be in flight.", func() float64 { return float64(manager.dispatcher.GetWindowBytes()) })
	m.addGauge("pending_commands", "Commands in the pool.", func() float64 { return float64(manager.pool.Size()) })
	m.addGauge("missing_event_segments", "Segments of the event history that this manager has yet to verify, or to copy from its peers.",
		func() float64 { return float64(manager.backfiller.CountMissingSegments()) })
	addFleetGauge := func(name, help string, getCount func(*api.FleetSummary) uint64) {
		m.addGauge(name, help, func() float64 {
			if committed := manager.states.GetLatest(); committed != nil {
				return float64(getCount(committed.State.Fleet().Summarize()))
			}
			return 0
		})
	}
	addFleetGauge("workers", "Workers in the committed state.", (*api.FleetSummary).GetWorkers)
	addFleetGauge("down_workers", "Workers that are down in the committed state.", (*api.FleetSummary).GetDownWorkers)
	addFleetGauge("running_tasks", "Running tasks in the committed state.", (*api.FleetSummary).GetRunningTasks)
	addFleetGauge("pending_tasks", "Replicas that fit on no worker.", (*api.FleetSummary).GetPendingTasks)
	addFleetGauge("restarting_tasks", "Replicas whose task has exited, and that wait for the restart delay.", (*api.FleetSummary).GetRestartingTasks)
	addFleetGauge("degraded_services", "Services with fewer running and completed tasks than desired ones.", (*api.FleetSummary).GetDegradedServices)
	addFleetGauge("paused_rollouts", "Services whose update or rollback is paused.", (*api.FleetSummary).GetPausedRollouts)
	addFleetGauge("tasks_awaiting_data", "Tasks that wait for the worker that has their volumes.", (*api.FleetSummary).GetTasksAwaitingData)
	addFleetGauge("lost_volume_instances", "Instances of volumes that have no current copy.", (*api.FleetSummary).GetLostVolumeInstances)
	m.addGauge("restore_unfinished", "1 if the cluster has been restored, and starts no task with volumes until `quorate restore finish`.", func() float64 {
		if committed := manager.states.GetLatest(); committed != nil && committed.State.Fleet().DescribeVolumeCluster().GetIsRestoring() {
			return 1
		}
		return 0
	})
	m.addGauge("orchestration_paused", "1 between `quorate orchestration pause` and `quorate orchestration resume`.", func() float64 {
		if committed := manager.states.GetLatest(); committed != nil && committed.State.IsOrchestrationPaused() {
			return 1
		}
		return 0
	})
	return m
}

func (m *metrics) addCounter(name, help string) prometheus.Counter {
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	m.collectors = append(m.collectors, counter)
	return counter
}

func (m *metrics) addHistogram(name, help string) prometheus.Histogram {
	histogram := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: metricPrefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(25e-6, 2, 14),
	})
	m.collectors = append(m.collectors, histogram)
	return histogram
}

func (m *metrics) addGauge(name, help string, getValue func() float64) {
	m.collectors = append(m.collectors, prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, getValue))
}

func (m *metrics) register(registerer prometheus.Registerer) error {
	for _, collector := range m.collectors {
		if err := registerer.Register(collector); err != nil {
			return err
		}
	}
	return nil
}

func (m *metrics) recordBlock(effects *state.Effects) {
	m.taskChanges.Add(float64(len(effects.TaskChanges)))
	resultCounts := map[api.ResultCode]int{}
	for _, result := range effects.Results {
		resultCounts[result.Code]++
	}
	for code, count := range resultCounts {
		m.commands.WithLabelValues(strings.ToLower(strings.TrimPrefix(code.String(), "RESULT_CODE_"))).Add(float64(count))
	}
}

// throttlingCollector exports one series for each key that has recently been throttled on a resource.
type throttlingCollector struct{ monitor *fairshare.Monitor }

var throttlingDescription = prometheus.NewDesc(
	metricPrefix+"throttled_total", "Times that a key was delayed or refused because it exceeded its share of a resource.",
	[]string{"resource", "key"}, nil)

func (throttlingCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- throttlingDescription
}

func (c throttlingCollector) Collect(series chan<- prometheus.Metric) {
	for _, entry := range c.monitor.ListThrottling() {
		series <- prometheus.MustNewConstMetric(
			throttlingDescription, prometheus.CounterValue, float64(entry.Count), entry.Resource, entry.Key)
	}
}
