package dashboard_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

var configPath = flag.String("cluster-config", "", "operator configuration of a running cluster with services, for BenchmarkPageLoad")

// measurePageLoad times a navigation until every section of the view has its data. Each one goes to a new dashboard,
// which has read nothing yet.
func measurePageLoad(b *testing.B, configPath, parameters string) {
	page := openBrowser(b, "about:blank")
	var slowest time.Duration
	for b.Loop() {
		b.StopTimer()
		url, stopDashboard := startDashboard(b, configPath)
		b.StartTimer()
		startedAt := time.Now()
		page.run(chromedp.Navigate(url + "&" + parameters))
		page.waitUntil(`document.querySelector("body:not(.stale) tbody tr") && !document.querySelector(".loading") &&
			!document.querySelector("#warnings").textContent.includes("Checking")`)
		slowest = max(slowest, time.Since(startedAt))
		b.StopTimer()
		b.ReportMetric(float64(page.countElements("*")), "elements")
		stopDashboard()
		b.StartTimer()
	}
	b.ReportMetric(float64(slowest.Milliseconds()), "slowest-ms")
}

// BenchmarkPageLoad measures the views of a running cluster.
func BenchmarkPageLoad(b *testing.B) {
	if *configPath == "" {
		b.Skip("needs -cluster-config")
	}
	config, err := client.LoadConfig(*configPath)
	require.NoError(b, err)
	connected, err := client.Dial(b.Context(), config)
	require.NoError(b, err)
	defer connected.Close()
	services, err := connected.ListServices(b.Context(), "")
	require.NoError(b, err)
	largest := slices.MaxFunc(services, func(left, right *api.ServiceInfo) int { return int(left.DesiredTasks) - int(right.DesiredTasks) })
	b.Run("overview", func(b *testing.B) { measurePageLoad(b, *configPath, "") })
	b.Run("workers", func(b *testing.B) { measurePageLoad(b, *configPath, "view=workers") })
	b.Run("service", func(b *testing.B) { measurePageLoad(b, *configPath, "view=service&name="+largest.Spec.Name) })
	if *screenshotDirectory != "" {
		url, _ := startDashboard(b, *configPath)
		page := openBrowser(b, url)
		time.Sleep(30 * time.Second) // The plots fill.
		page.saveScreenshot("dashboard")
	}
}

// BenchmarkLargeService measures the view of one service that has all 30,000 tasks.
func BenchmarkLargeService(b *testing.B) {
	const replicas = 30_000
	cluster := testcluster.Start(b, testcluster.Options{Workers: 32})
	cluster.Apply(newDeployOperation(newSpec("web", "nginx:1", replicas)))
	cluster.WaitForService("web", replicas)
	measurePageLoad(b, cluster.AdminConfigPath, "view=service&name=web")
}
