package worker

import (
	"context"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
)

type usageDriver struct {
	driver.Driver
	tasks []driver.TaskUsage
}

func (d *usageDriver) ReadUsage(context.Context, string) ([]driver.TaskUsage, error) {
	return d.tasks, nil
}

func TestEachTaskOfASlotHasItsOwnSeries(t *testing.T) {
	source, registry := &usageDriver{}, prometheus.NewPedanticRegistry()
	registry.MustRegister(usageCollector{driver: source})
	source.tasks = []driver.TaskUsage{
		{Identity: driver.Identity{ID: 7, Service: "web", Slot: 2}, Sample: &api.TaskUsage{
			CpuTimeNs: 15e8, MemoryBytes: 64, ReceivedBytes: new(uint64(10)), TransmittedBytes: new(uint64(20)),
		}},
		{Identity: driver.Identity{ID: 8, Service: "web", Slot: 2}, Sample: &api.TaskUsage{CpuTimeNs: 2e9, MemoryBytes: 32}},
	}
	samples := map[string]float64{}
	for _, family := range lo.Must(registry.Gather()) {
		for _, metric := range family.Metric {
			series := family.GetName()
			for _, label := range metric.Label {
				series += " " + label.GetName() + "=" + label.GetValue()
			}
			samples[series] = metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	require.Equal(t, map[string]float64{
		"quorate_task_network_receive_bytes_total service=web slot=2 task=7":  10,
		"quorate_task_network_transmit_bytes_total service=web slot=2 task=7": 20,
		"quorate_task_cpu_seconds_total service=web slot=2 task=7":            1.5,
		"quorate_task_memory_bytes service=web slot=2 task=7":                 64,
		"quorate_task_cpu_seconds_total service=web slot=2 task=8":            2,
		"quorate_task_memory_bytes service=web slot=2 task=8":                 32,
	}, samples)
	require.True(t, registry.Unregister(usageCollector{}), "a successor's agent can register its own collector")
}
