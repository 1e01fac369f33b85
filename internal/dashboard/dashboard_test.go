package dashboard_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/apijson"
	"github.com/quorate/quorate/internal/cli"
	"github.com/quorate/quorate/internal/dashboard"
	"github.com/quorate/quorate/internal/lab/liar"
	"github.com/quorate/quorate/internal/localhttp"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/testcluster"
	"github.com/quorate/quorate/internal/worker/memory"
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

func TestPageFollowsClusterWithLiar(t *testing.T) {
	t.Parallel()
	var lyingManager *liar.Liar
	cluster := testcluster.Start(t, testcluster.Options{Workers: 2, ConfigureManager: func(index int, config *manager.Config) {
		if index != 2 {
			return
		}
		var err error
		if lyingManager, err = liar.New(liar.Config{Network: config.Network, KeyDirectory: config.KeyDirectory}); err != nil {
			t.Fatal(err)
		}
		config.Network, config.Version = lyingManager.Network(), markup
	}})
	cluster.Apply(
		newDeployOperation(&api.ServiceSpec{Name: "web", Replicas: new(uint32(4)), Task: &api.TaskSpec{Image: "nginx"}}),
		newDeployOperation(&api.ServiceSpec{Name: "oversized", Task: &api.TaskSpec{Image: "batch", CpuMillis: 1_000_000}}))
	cluster.WaitForService("web", 4)
	url, stopDashboard := startDashboard(t, cluster.AdminConfigPath)
	page := openBrowser(t, url)

	page.waitForText("#quorum", "certified at height")
	page.waitForText("#services", "4/4")
	page.waitForText("#regions", "region2")
	page.waitForText("#latency-value", "ms")
	page.waitForText("#managers article:nth-child(3) dl", markup[:20])
	if location := evaluateExpression[string](page, "location.href"); strings.Contains(location, "token") {
		t.Errorf("the location %q still holds the token", location)
	}
	oversized, err := cluster.Client.GetService(t.Context(), "oversized")
	if err != nil || oversized.PendingReason == "" {
		t.Fatalf("service oversized is %v, expected a pending reason: %v", oversized, err)
	}
	page.waitForText("#tasks", oversized.PendingReason)

	outcome := cluster.Client.DeployService(t.Context(), &api.ServiceSpec{Name: markup, Task: &api.TaskSpec{Image: "nginx"}})
	if code := client.GetResultCode(outcome.Err); code != api.ResultCode_RESULT_CODE_INVALID {
		t.Fatalf("a service name with markup has the result %v, expected a rejection as invalid: %v", code, outcome.Err)
	}
	page.waitForText("#events .bad", "service")
	driver := cluster.Workers[0].Driver.(*memory.Driver)
	driver.ExitTask(driver.ListRunning()[0], 1, markup)
	page.selectScope("web")
	page.waitForText("#tasks", markup)
	page.requireNoInjection()

	if err := lyingManager.SetBehavior(liar.Behavior{Name: liar.Equivocate}); err != nil {
		t.Fatal(err)
	}
	cluster.WaitUntil(func(context.Context) error {
		cluster.Apply(newDeployOperation(&api.ServiceSpec{Name: "web", Task: &api.TaskSpec{Image: "nginx"}}))
		if !strings.Contains(evaluateExpression[string](page, `document.getElementById("managers").textContent`), "Verified evidence") {
			return errors.New("the page shows no evidence")
		}
		return nil
	})
	page.waitForText("#managers article:nth-child(3) h3", "Proven liar")
	if count := evaluateExpression[int](page, `document.body.textContent.split("Proven liar").length - 1`); count != 1 {
		t.Errorf("the page names %d proven liars, expected 1", count)
	}

	cluster.Managers[0].Stop()
	cluster.Managers[2].Stop()
	page.waitForText(".stale #banner:not([hidden])", "No quorum")
	page.waitForText("#managers article:nth-child(1) h3", "Unreachable")
	cluster.Managers[0].Start()
	page.waitForText("body:not(.stale) #quorum", "certified at height")
	stopDashboard()
	page.waitForText(".stale #banner:not([hidden])", "Disconnected")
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
		{method: http.MethodGet, path: "v1/status", expectedStatus: http.StatusUnauthorized},
		{method: http.MethodGet, path: "v1/services", token: "another", expectedStatus: http.StatusUnauthorized},
		{method: http.MethodGet, path: "v1/status", token: token, expectedStatus: http.StatusOK},
		{method: http.MethodGet, path: "v1/status", token: token, host: "rebound.example", expectedStatus: http.StatusForbidden},
		{method: http.MethodDelete, path: "v1/services/web", token: token, expectedStatus: http.StatusMethodNotAllowed},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, root+test.path, nil)
		if err != nil {
			t.Fatal(err)
		}
		request.Host = test.host
		request.Header.Set("Authorization", "Bearer "+test.token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != test.expectedStatus {
			t.Errorf("%+v has the status %d", test, response.StatusCode)
		}
	}

	page := openBrowser(t, root)
	page.waitForText("#banner", "Token needed")
	page.run(chromedp.SendKeys("#token", token+"\r"))
	page.waitForText("#quorum", "certified at height")
}

// serveDocuments serves the page with the answers of a mock, which may hold what no cluster would accept.
func serveDocuments(t *testing.T, result *api.QueryResult, status apijson.Object) string {
	result.Cluster = &api.ClusterInfo{Fleet: &api.FleetSummary{}}
	document := apijson.ConvertMessage(result)
	reads := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		member := strings.TrimPrefix(request.URL.Path, "/v1/")
		localhttp.WriteJSON(writer, http.StatusOK, apijson.Object{"height": 1, member: document[member]})
	})
	server := httptest.NewServer(dashboard.New(dashboard.NewDataHandler(reads, func(context.Context) any { return status })))
	t.Cleanup(server.Close)
	return server.URL
}

func newStatus(suspicions []apijson.Object, claims *api.ManagerStatus) apijson.Object {
	var managers []apijson.Object
	for _, name := range []string{"a", "b", "c", markup} {
		managers = append(managers, apijson.Object{"name": name, "address": markup, "unverified": apijson.ConvertMessage(claims)})
	}
	return apijson.Object{"cluster_id": "00", "epoch": 2, "managers": managers, "suspicions": suspicions,
		"evidence": []apijson.Object{{"manager": "b", "epoch": 1, "description": markup}}}
}

func TestRemoteTextStaysText(t *testing.T) {
	t.Parallel()
	page := openBrowser(t, serveDocuments(t, &api.QueryResult{
		Services: []*api.ServiceInfo{{Spec: &api.ServiceSpec{Name: markup, Task: &api.TaskSpec{Image: markup}}, PendingReason: markup}},
		Tasks:    []*api.TaskInfo{{Service: markup, Worker: markup, Image: markup, Message: "a\u202eb\x1b" + markup}},
		Workers:  []*api.WorkerInfo{{Spec: &api.WorkerSpec{Name: markup, Region: markup}, Message: markup}},
		Events:   []*api.Event{{Signer: markup, Action: markup, Target: markup, Message: markup}},
	}, newStatus(
		[]apijson.Object{{"suspect": "a", "by": "b", "reason": markup}, {"suspect": "c", "by": "a", "reason": "slow"}, {"suspect": "c", "by": markup, "reason": "slow"}},
		&api.ManagerStatus{Phase: markup, Version: markup, Error: strings.Repeat(markup, 10_000), Peers: []*api.PeerStatus{{Index: 1 << 31}}})))
	for _, selector := range []string{"#services", "#task-scope", "#workers", "#regions", "#events", "#earlier-evidence", "#managers article:nth-child(4) h3"} {
		page.waitForText(selector, markup)
	}
	page.waitForText("#tasks", `a\u{202e}b\u{1b}`+markup)
	page.requireNoInjection()

	page.waitForText("#managers article:nth-child(1) h3", "One accuser")
	page.waitForText("#managers article:nth-child(1) p:last-child .claim", markup)
	page.waitForText("#managers article:nth-child(2) h3", "Responding") // The evidence is against an earlier manager b.
	page.waitForText("#managers article:nth-child(3) h3", "Suspected by 2")
	if length := evaluateExpression[int](page, `document.getElementById("managers").textContent.length`); length > 5000 {
		t.Errorf("the managers' cards have %d characters, expected long claims to be truncated", length)
	}
	const parseMarkup = `(() => { try { document.body.innerHTML = "<p>"; return "parsed" } catch (error) { return error.name } })()`
	if result := evaluateExpression[string](page, parseMarkup); result != "TypeError" {
		t.Errorf("an assignment to innerHTML gives %q, expected the browser to refuse it", result)
	}
}

func TestLargeListsAreBoundedAndFiltered(t *testing.T) {
	t.Parallel()
	result := &api.QueryResult{}
	for index := range 3000 {
		result.Services = append(result.Services, &api.ServiceInfo{Spec: &api.ServiceSpec{Name: fmt.Sprint("service", index)}})
		result.Tasks = append(result.Tasks, &api.TaskInfo{Id: uint64(index + 1), State: api.TaskState_TASK_STATE_RUNNING})
	}
	result.Services[2500].PendingTasks = 1
	result.Tasks[2500].State = api.TaskState_TASK_STATE_FAILED
	page := openBrowser(t, serveDocuments(t, result, newStatus([]apijson.Object{}, &api.ManagerStatus{})))
	page.waitForText("#services", "The first 200 of 3,000")
	page.waitForText("#services tbody tr", "service2500")
	page.waitForText("#tasks tbody tr", "failed")
	if count := page.countElements("tbody tr"); count != 400 {
		t.Errorf("the page has %d rows, expected 400", count)
	}
	page.run(chromedp.SendKeys("#service-filter", "SERVICE2999"))
	page.waitForText("#services tbody tr", "service2999")
	page.waitForText("#task-scope", "of service service2999")
}
