package install

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/verify/prerequisite"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

const rulesDirectory = repositoryRoot + "/packaging/prometheus"

type alertRule struct{ Alert, Expr string }

func loadAlertRules(t *testing.T) (rules []alertRule) {
	content, err := os.ReadFile(filepath.Join(rulesDirectory, "alerts.yml"))
	require.NoError(t, err)
	var file struct{ Groups []struct{ Rules []alertRule } }
	require.NoError(t, yaml.Unmarshal(content, &file))
	for _, group := range file.Groups {
		rules = append(rules, group.Rules...)
	}
	if len(rules) == 0 {
		t.Fatal("alerts.yml has no rule")
	}
	return rules
}

func TestPromtoolAcceptsAlertRules(t *testing.T) {
	t.Parallel()
	prerequisite.RequireProgram(t, "promtool")
	rules := shell{t: t, directory: rulesDirectory}
	rules.runProgram("promtool", "check", "rules", "alerts.yml")
	rules.runProgram("promtool", "test", "rules", "alerts_test.yml")
	for _, rule := range loadAlertRules(t) {
		rules.runProgram("grep", "-q", `"`+rule.Alert+`"`, "alerts_test.yml")
	}
}

func TestPrometheusScrapesEveryMetricOfTheRules(t *testing.T) {
	t.Parallel()
	prerequisite.RequireProgram(t, "prometheus")
	// The command line serves the metrics, so it takes over the directories of the test cluster.
	cluster := testcluster.Start(t, testcluster.Options{Workers: 1})
	startDaemon := func(arguments ...string) string {
		return startQuorate(t, append(arguments, "--metrics-address", "127.0.0.1:0")...).waitForMatch(`"serving metrics" address=(\S+)\n`)
	}
	var managerAddresses []string
	for _, member := range cluster.Managers {
		member.Stop()
		managerAddresses = append(managerAddresses, startDaemon("manager", "--key-dir", member.KeyDirectory, "--data-dir", member.DataDirectory))
	}
	cluster.Workers[0].Stop()
	workerAddress := startDaemon("worker", "--driver", "memory", "--data-dir", cluster.Workers[0].DataDirectory)
	// A task that had run before the worker's restart would count as restarting.
	cluster.Apply(newDeployOperation(&api.ServiceSpec{Name: "web", Task: &api.TaskSpec{Image: "nginx"}}))
	cluster.WaitForService("web", 1)

	directory := t.TempDir()
	gatewayAddress := startQuorate(t, "gateway", "--config", cluster.AdminConfigPath, "--read-only", "--listen", "127.0.0.1:0",
		"--token-file", filepath.Join(directory, "gateway.token")).waitForMatch(`listening on http://(\S+)\n`)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "prometheus.yml"), fmt.Appendf(nil, `
global: {scrape_interval: 2s}
scrape_configs:
  - {job_name: quorate-managers, static_configs: [targets: ["%s"]]}
  - {job_name: quorate-workers, static_configs: [targets: [%q]]}
  - job_name: quorate-gateway
    metrics_path: /v1/prometheus/metrics
    authorization: {credentials_file: gateway.token}
    static_configs: [targets: [%q]]
`, strings.Join(managerAddresses, `", "`), workerAddress, gatewayAddress), 0o600))
	listener, err := bootstrap.ListenOnLoopback()
	require.NoError(t, err)
	address := listener.Addr().String()
	require.NoError(t, listener.Close())
	shell{t: t, directory: directory}.startProgram("prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address)

	waitForSeries := func(expression string, isExpected bool) {
		t.Helper()
		testcluster.WaitUntil(t, func() error {
			count, err := countSeries(address, expression)
			if err == nil && (count > 0) != isExpected {
				return fmt.Errorf("%s gives %d series", expression, count)
			}
			return err
		})
	}
	waitForSeries(`sum(quorate_manager_ready) == 4 and sum(quorate_worker_ready) == 1 and sum(up) == 6 and sum(quorate_service_ready_replicas) == 1`, true)
	metricPattern := regexp.MustCompile(`\b(quorate|process|go)_\w+`)
	for _, rule := range loadAlertRules(t) {
		for _, metric := range metricPattern.FindAllString(rule.Expr, -1) {
			waitForSeries(metric, true)
		}
		// Restarts cause suspicions, which fill a window that holds only seconds of samples.
		if rule.Alert != "QuorateManagerIsSuspected" {
			waitForSeries(rule.Expr, false)
		}
	}
}

func countSeries(address, expression string) (int, error) {
	response, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {expression}})
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("%s has the status %s", expression, response.Status)
	}
	var document struct{ Data struct{ Result []any } }
	err = json.NewDecoder(response.Body).Decode(&document)
	return len(document.Data.Result), err
}
