package gateway

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/quorate/quorate/api"
)

func newServiceDescription(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("quorate_service_"+name, help, []string{"service", "stack"}, nil)
}

var serviceMetrics = []struct {
	description *prometheus.Desc
	getValue    func(*api.ServiceInfo) uint32
}{
	{newServiceDescription("desired_replicas", "Replicas that the service should have."), (*api.ServiceInfo).GetDesiredTasks},
	{newServiceDescription("ready_replicas", "Tasks that have started and passed their health check, on workers that are up."), (*api.ServiceInfo).GetRunningTasks},
	{newServiceDescription("completed_replicas", "Replicas whose task exited with code 0, and is not restarted."), (*api.ServiceInfo).GetCompletedTasks},
	{newServiceDescription("global", "1 for a global service that is no job. It should run even if no eligible worker is up."), getGlobalFlag},
}

func getGlobalFlag(service *api.ServiceInfo) uint32 {
	if service.GetSpec().GetGlobal() && !service.GetSpec().GetJob() {
		return 1
	}
	return 0
}

// newMetricsRoute returns the route of the replica counts. Each scrape is one verified read.
func (g *gateway) newMetricsRoute(parameters ...parameter) route {
	return route{
		method: http.MethodGet, path: "/v1/prometheus/metrics", operationID: "getPrometheusMetrics", parameters: parameters,
		summary: "The desired, ready and completed replicas of each service, in Prometheus's exposition format",
		handle: func(ctx context.Context, request *http.Request) (any, error) {
			result, _, err := g.read(ctx, request, parameters, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES})
			if err != nil {
				return nil, err
			}
			registry := prometheus.NewRegistry()
			return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}), registry.Register(serviceCollector(result.Services))
		},
	}
}

// serviceCollector implements prometheus.Collector for the services of one read.
type serviceCollector []*api.ServiceInfo

func (serviceCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- lastSuccessDescription
	for _, metric := range serviceMetrics {
		descriptions <- metric.description
	}
}

func (services serviceCollector) Collect(samples chan<- prometheus.Metric) {
	collectLastSuccesses(services, samples)
	for _, metric := range serviceMetrics {
		for _, service := range services {
			// The labels are valid UTF-8, because the cluster accepts only ASCII names.
			samples <- prometheus.MustNewConstMetric(metric.description, prometheus.GaugeValue, float64(metric.getValue(service)),
				service.GetSpec().GetName(), service.GetSpec().GetStack())
		}
	}
}
