package gateway

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestMetricsTellAGlobalServiceWithoutWorkersFromAStoppedOne(t *testing.T) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(serviceCollector{
		{Spec: &api.ServiceSpec{Name: "proxy", Global: true}}, {Spec: &api.ServiceSpec{Name: "job", Global: true, Job: true}}, {Spec: &api.ServiceSpec{Name: "stopped"}},
	})
	families, err := registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "quorate_service_global" {
				values[metric.Label[0].GetValue()] = metric.Gauge.GetValue()
			}
		}
	}
	require.Equal(t, map[string]float64{"proxy": 1, "job": 0, "stopped": 0}, values)
}
