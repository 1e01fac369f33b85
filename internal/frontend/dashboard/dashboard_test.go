package dashboard_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/worker/driver/memory"
)

// startDashboard runs `quorate dashboard`, and returns the URL that it prints and a function that stops it.
func startDashboard(t testing.TB, configPath string) (url string, stop func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	reader, writer := io.Pipe()
	var group sync.WaitGroup
	group.Go(func() {
		defer writer.Close()
		cli.Run(ctx, []string{"dashboard", "--config", configPath, "--listen", "127.0.0.1:0", "--format", "json"}, nil, writer, t.Output())
	})
	stop = func() { cancel(); _ = reader.Close(); group.Wait() }
	t.Cleanup(stop)
	var document struct{ URL, Error string }
	if err := json.NewDecoder(reader).Decode(&document); err != nil || document.URL == "" {
		t.Fatalf("the dashboard printed %+v: %v", document, err)
	}
	return document.URL, stop
}

func newDeployOperation(spec *api.ServiceSpec) *api.Operation {
	return &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}
}

func TestPageFollowsClusterWithFaultyManager(t *testing.T) {
	t.Parallel()
	var faultyManager *byzantine.Controller
	cluster := testcluster.Start(t, testcluster.Options{Workers: 2, ConfigureManager: func(index int, config *manager.Config) {
		if index != 2 {
			return
		}
		var err error
		if faultyManager, err = byzantine.New(byzantine.Config{Network: config.Network, KeyDirectory: config.KeyDirectory}); err != nil {
			t.Fatal(err)
		}
		config.Network, config.Version = faultyManager.Network(), markup
	}})
	cluster.Apply(
		newDeployOperation(&api.ServiceSpec{Name: "web", Replicas: new(uint32(4)), Task: &api.TaskSpec{Image: "nginx"}}),
		newDeployOperation(&api.ServiceSpec{Name: "oversized", Task: &api.TaskSpec{Image: "batch", CpuMillis: 1_000_000}}))
	cluster.WaitForService("web", 4)
	url, _ := startDashboard(t, cluster.AdminConfigPath)
	page := openBrowser(t, url)

	page.waitForText("#identity", "certified at height")
	page.waitForText("#services", "4/4")
	page.waitForText("#regions", "region2")
	page.waitForText("#latency h2", "ms")
	page.waitForText("#managers article:nth-child(3) dl", markup[:20])
	if location := evaluateExpression[string](page, "location.href"); strings.Contains(location, "token") {
		t.Errorf("the location %q still holds the token", location)
	}
	oversized, err := cluster.Client.GetService(t.Context(), "oversized")
	if err != nil || oversized.PendingReason == "" {
		t.Fatalf("service oversized is %v, expected a pending reason: %v", oversized, err)
	}
	page.waitForText("#services", oversized.PendingReason)

	outcome := cluster.Client.DeployService(t.Context(), &api.ServiceSpec{Name: markup, Task: &api.TaskSpec{Image: "nginx"}})
	if code := client.GetResultCode(outcome.Err); code != api.ResultCode_RESULT_CODE_INVALID {
		t.Fatalf("a service name with markup has the result %v, expected a rejection as invalid: %v", code, outcome.Err)
	}
	page.waitForText("#events .bad", "service")
	driver := cluster.Workers[0].Driver.(*memory.Driver)
	driver.ExitTask(driver.ListRunning()[0], 1, markup)
	page.clickLink("#services", "web")
	page.waitForText("#past-tasks", markup)
	page.requireNoInjection()
	page.clickLink("#navigation", "Overview")

	require.NoError(t, faultyManager.SetBehavior(byzantine.Behavior{Name: byzantine.Equivocate}))
	cluster.WaitUntil(func(context.Context) error {
		cluster.Apply(newDeployOperation(&api.ServiceSpec{Name: "web", Task: &api.TaskSpec{Image: "nginx"}}))
		if !strings.Contains(page.getText("#managers"), "Verified evidence") {
			return errors.New("the page shows no evidence")
		}
		return nil
	})
	page.waitForText("#managers article:nth-child(3) h3", "Proven faulty")
	page.waitForText("#warnings", "manager3: proven faulty")
	if count := evaluateExpression[int](page, `document.body.textContent.split("Proven faulty").length - 1`); count != 1 {
		t.Errorf("the page names %d faulty managers, expected 1", count)
	}

	cluster.Managers[0].Stop()
	cluster.Managers[2].Stop()
	page.waitForText(".stale #banner:not([hidden])", "No quorum")
	page.waitForText("#managers article:nth-child(1) h3", "Unreachable")
	cluster.Managers[0].Start()
	page.waitForText("body:not(.stale) #identity", "certified at height")
}

func TestDataNeedsTokenAndIsReadOnly(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	url, _ := startDashboard(t, cluster.AdminConfigPath)
	root, token, _ := strings.Cut(url, "#token=")
	for _, test := range []struct {
		method, path, token, host string
		expectedStatus            int
	}{
		{method: http.MethodGet, expectedStatus: http.StatusOK},
		{method: http.MethodGet, path: "v1/view", expectedStatus: http.StatusUnauthorized},
		{method: http.MethodGet, path: "v1/view", token: "another", expectedStatus: http.StatusUnauthorized},
		{method: http.MethodGet, path: "v1/view", token: token, expectedStatus: http.StatusOK},
		{method: http.MethodGet, path: "v1/view", token: token, host: "rebound.example", expectedStatus: http.StatusForbidden},
		{method: http.MethodGet, path: "v1/view?view=secrets", token: token, expectedStatus: http.StatusBadRequest},
		{method: http.MethodGet, path: "v1/view?view=service", token: token, expectedStatus: http.StatusBadRequest},
		{method: http.MethodGet, path: "v1/view?page=-1", token: token, expectedStatus: http.StatusBadRequest},
		{method: http.MethodGet, path: "v1/view?view=service&name=%ff", token: token, expectedStatus: http.StatusBadRequest},
		{method: http.MethodGet, path: "v1/view?search=" + strings.Repeat("x", 257), token: token, expectedStatus: http.StatusBadRequest},
		{method: http.MethodDelete, path: "v1/services/web", token: token, expectedStatus: http.StatusMethodNotAllowed},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, root+test.path, nil)
		require.NoError(t, err)
		request.Host = test.host
		request.Header.Set("Authorization", "Bearer "+test.token)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		response.Body.Close()
		if response.StatusCode != test.expectedStatus {
			t.Errorf("%+v has the status %d", test, response.StatusCode)
		}
	}
}
