package worker

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorate/quorate/certificate"
)

// counters are plain integers under Agent.mutex, so that an agent without a registry pays nothing for them.
type counters struct {
	starts, stops, failures, staleUpdates uint64
	offlineRestarts                       uint64
	invalidUpdates                        [certificate.ManagerCount]uint64
}

// registerMetrics registers the metrics of the agent that getAgent returns at each scrape. They cannot be unregistered, because a registry
// identifies a collector by its metrics, and some exist only at times.
func registerMetrics(registerer prometheus.Registerer, getAgent func() *Agent) error {
	if registerer == nil {
		return nil
	}
	config := &getAgent().config
	if err := errors.Join(registerer.Register(newCollector(getAgent)), registerer.Register(usageCollector{config.Driver, config.Logger})); err != nil {
		return fmt.Errorf("register the worker's metrics: %w", err)
	}
	return nil
}

func newCollector(getAgent func() *Agent) prometheus.Collector {
	return prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		for _, metric := range getAgent().listMetrics() {
			output <- metric
		}
	})
}

func (a *Agent) listMetrics() []prometheus.Metric {
	metrics := a.listSwarmViewMetrics()
	add := func(kind prometheus.ValueType, name, help string, value uint64, labels prometheus.Labels) {
		description := prometheus.NewDesc("quorate_worker_"+name, help, nil, labels)
		metrics = append(metrics, prometheus.MustNewConstMetric(description, kind, float64(value)))
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue

	a.mutex.Lock()
	defer a.mutex.Unlock()
	var ready, connectedCount, runningCount uint64
	if a.checkReadyLocked(time.Now()) == nil {
		ready = 1
	}
	for index, s := range a.streams {
		if s != nil {
			connectedCount++
		}
		add(counter, "invalid_orders_total", "Assignment updates and directory updates that failed verification, by the index of the manager that sent them.",
			a.counters.invalidUpdates[index], prometheus.Labels{"manager": strconv.Itoa(index)})
	}
	for _, known := range a.tasks {
		if known.Status.Started && !known.Status.Exited {
			runningCount++
		}
	}
	add(gauge, "ready", "1 while the worker holds a lease and has read its assignment.", ready, nil)
	var hasProblem uint64
	if a.launcher.traits.GetProblem() != nil {
		hasProblem = 1
	}
	add(gauge, "problem", "1 while the machine has a fault that the agent cannot repair, such as a blocked tunnel or a full disk.", hasProblem, nil)
	add(gauge, "connected_managers", "Managers to which a stream is open.", connectedCount, nil)
	add(gauge, "epoch", "Epoch of the current manager set.", a.guard.GetManagers().Epoch(), nil)
	add(gauge, "verified_height", "Height of the newest checkpoint verified for the assignment.", a.guard.GetMark().Height, nil)
	add(gauge, "assigned_tasks", "Tasks in the verified assignment.", uint64(len(a.guard.GetAssignment().GetTasks())), nil)
	add(gauge, "running_tasks", "Tasks that have started and not exited.", runningCount, nil)
	add(gauge, "pending_secrets", "Secrets needed by tasks that have not started.", uint64(len(a.fetches)), nil)
	add(counter, "task_starts_total", "Attempts to start a task.", a.counters.starts, nil)
	add(counter, "offline_restarts_total", "Tasks that were restarted without a lease.", a.counters.offlineRestarts, nil)
	add(counter, "task_stops_total", "Tasks that were told to stop.", a.counters.stops, nil)
	add(counter, "task_failures_total", "Tasks that failed without being told to stop.", a.counters.failures, nil)
	add(counter, "certificate_checks_total", "Certificates whose signatures were checked.", a.guard.CountCertificateChecks(), nil)
	add(counter, "stale_orders_total", "Copies and old assignment updates dropped without a signature check.", a.counters.staleUpdates, nil)
	return metrics
}
