package worker

import (
	"log/slog"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorate/quorate/internal/worker/driver"
)

// The task's ID is a label because a slot can have two tasks on one worker during an update.
var (
	taskLabelNames           = []string{"service", "slot", "task"}
	receivedBytesDescription = prometheus.NewDesc(
		"quorate_task_network_receive_bytes_total", "Bytes that the task's network interface has received.", taskLabelNames, nil)
	transmittedBytesDescription = prometheus.NewDesc(
		"quorate_task_network_transmit_bytes_total", "Bytes that the task's network interface has transmitted.", taskLabelNames, nil)
)

// trafficCollector exports the traffic of a driver's tasks. Unlike the agent's metrics, its series come and go.
type trafficCollector struct {
	driver driver.Driver
	logger *slog.Logger
}

// Describe implements prometheus.Collector.
func (trafficCollector) Describe(output chan<- *prometheus.Desc) {
	output <- receivedBytesDescription
	output <- transmittedBytesDescription
}

// Collect implements prometheus.Collector. A failure does not fail the scrape, which would hide the agent's metrics.
func (c trafficCollector) Collect(output chan<- prometheus.Metric) {
	reader, isReader := c.driver.(driver.TrafficReader)
	if !isReader {
		return
	}
	tasks, err := reader.ReadTraffic()
	if err != nil {
		c.logger.Warn("cannot read the network traffic of the tasks", "error", err)
	}
	for _, task := range tasks {
		labels := []string{task.Service, strconv.FormatUint(uint64(task.Slot), 10), strconv.FormatUint(task.ID, 10)}
		output <- prometheus.MustNewConstMetric(receivedBytesDescription, prometheus.CounterValue, float64(task.ReceivedBytes), labels...)
		output <- prometheus.MustNewConstMetric(transmittedBytesDescription, prometheus.CounterValue, float64(task.TransmittedBytes), labels...)
	}
}
