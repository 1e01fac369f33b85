package worker

import (
	"context"
	"errors"
	"log/slog"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/tasklog"
	"github.com/quorate/quorate/internal/worker/driver"
)

// taskSource is the tasklog.UsageSource of a driver.
type taskSource struct{ driver.Driver }

// ReadUsage implements tasklog.UsageSource.
func (s taskSource) ReadUsage(service string) ([]*api.TaskUsage, error) {
	reader, isReader := s.Driver.(driver.UsageReader)
	if !isReader {
		return nil, errors.New("the worker runs stand-ins, which have no statistics")
	}
	ctx, cancel := context.WithTimeout(context.Background(), tasklog.UsageTimeout)
	defer cancel()
	tasks, err := reader.ReadUsage(ctx, service)
	if len(tasks) == 0 {
		return nil, err
	}
	return lo.Map(tasks, func(task driver.TaskUsage, _ int) *api.TaskUsage { return task.Sample }), nil
}

// describeTaskMetric includes the task's ID because a slot can have two tasks on one worker during an update.
func describeTaskMetric(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("quorate_task_"+name, help, []string{"service", "slot", "task"}, nil)
}

var (
	cpuTimeDescription          = describeTaskMetric("cpu_seconds_total", "CPU time that the task has used.")
	memoryDescription           = describeTaskMetric("memory_bytes", "Memory that the task uses, without the inactive page cache.")
	receivedBytesDescription    = describeTaskMetric("network_receive_bytes_total", "Bytes that the task's network interface has received.")
	transmittedBytesDescription = describeTaskMetric("network_transmit_bytes_total", "Bytes that the task's network interface has transmitted.")
)

// usageCollector exports the resource use of a driver's tasks. Unlike the agent's metrics, its series come and go.
type usageCollector struct {
	driver driver.Driver
	logger *slog.Logger
}

// Describe implements prometheus.Collector.
func (usageCollector) Describe(output chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{cpuTimeDescription, memoryDescription, receivedBytesDescription, transmittedBytesDescription} {
		output <- description
	}
}

// Collect implements prometheus.Collector. A failure does not fail the scrape, which would hide the agent's metrics.
func (c usageCollector) Collect(output chan<- prometheus.Metric) {
	reader, isReader := c.driver.(driver.UsageReader)
	if !isReader {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), tasklog.UsageTimeout)
	defer cancel()
	tasks, err := reader.ReadUsage(ctx, "")
	if err != nil {
		c.logger.Warn("cannot read the resource use of all tasks", "error", err)
	}
	for _, task := range tasks {
		sample, labels := task.Sample, []string{task.Service, strconv.FormatUint(uint64(task.Slot), 10), strconv.FormatUint(task.ID, 10)}
		output <- prometheus.MustNewConstMetric(cpuTimeDescription, prometheus.CounterValue, time.Duration(sample.CpuTimeNs).Seconds(), labels...)
		output <- prometheus.MustNewConstMetric(memoryDescription, prometheus.GaugeValue, float64(sample.MemoryBytes), labels...)
		if sample.ReceivedBytes != nil {
			output <- prometheus.MustNewConstMetric(receivedBytesDescription, prometheus.CounterValue, float64(sample.GetReceivedBytes()), labels...)
			output <- prometheus.MustNewConstMetric(transmittedBytesDescription, prometheus.CounterValue, float64(sample.GetTransmittedBytes()), labels...)
		}
	}
}
