package worker

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/worker/driver"
)

type trafficDriver struct {
	driver.Driver
	tasks []driver.TaskTraffic
}

func (d *trafficDriver) ReadTraffic() ([]driver.TaskTraffic, error) { return d.tasks, nil }

func TestEachTaskOfASlotHasItsOwnTrafficSeries(t *testing.T) {
	source, registry := &trafficDriver{}, prometheus.NewPedanticRegistry()
	registry.MustRegister(trafficCollector{driver: source})
	source.tasks = []driver.TaskTraffic{
		{Identity: driver.Identity{ID: 7, Service: "web", Slot: 2}, ReceivedBytes: 10, TransmittedBytes: 20},
		{Identity: driver.Identity{ID: 8, Service: "web", Slot: 2}, ReceivedBytes: 30, TransmittedBytes: 40},
	}
	samples := map[string]float64{}
	for _, family := range lo.Must(registry.Gather()) {
		for _, metric := range family.Metric {
			series := family.GetName()
			for _, label := range metric.Label {
				series += " " + label.GetName() + "=" + label.GetValue()
			}
			samples[series] = metric.GetCounter().GetValue()
		}
	}
	require.Equal(t, map[string]float64{
		"quorate_task_network_receive_bytes_total service=web slot=2 task=7":  10,
		"quorate_task_network_transmit_bytes_total service=web slot=2 task=7": 20,
		"quorate_task_network_receive_bytes_total service=web slot=2 task=8":  30,
		"quorate_task_network_transmit_bytes_total service=web slot=2 task=8": 40,
	}, samples)
	require.True(t, registry.Unregister(trafficCollector{}), "a successor's agent can register its own collector")
}
