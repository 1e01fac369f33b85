package dashboard_test

import (
	"flag"
	"os"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

var (
	configPath     = flag.String("cluster-config", "", "operator configuration of a running cluster with services, for BenchmarkPageLoad")
	screenshotPath = flag.String("screenshot", "", "PNG file in which BenchmarkPageLoad saves the page once its plots have filled")
)

// BenchmarkPageLoad measures the time from a reload until every table has rows.
func BenchmarkPageLoad(b *testing.B) {
	if *configPath == "" {
		b.Skip("needs -cluster-config")
	}
	url, _ := startDashboard(b, *configPath)
	page := openBrowser(b, url)
	for b.Loop() {
		page.run(chromedp.Reload())
		for table, heading := range map[string]string{"#services": "Rollout", "#workers": "Region", "#events": "Signer", "#tasks": "Reason"} {
			page.waitForText(table, heading)
		}
	}
	b.ReportMetric(float64(page.countElements("*")), "elements")
	if *screenshotPath == "" {
		return
	}
	time.Sleep(30 * time.Second)
	image, err := chromedp.Run(page.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(*screenshotPath, image, 0o644)
	}
	if err != nil {
		b.Fatal(err)
	}
}
