package dashboard_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/worker/driver/memory"
)

func newSpec(name, image string, replicas uint32) *api.ServiceSpec {
	return &api.ServiceSpec{Name: name, Replicas: &replicas, Task: &api.TaskSpec{Image: image}}
}

// openCluster starts a cluster with two workers that run specs, and opens its dashboard.
func openCluster(t *testing.T, specs ...*api.ServiceSpec) (*testcluster.Cluster, *browser) {
	t.Helper()
	cluster := testcluster.Start(t, testcluster.Options{Workers: 2})
	for _, spec := range specs {
		cluster.Apply(newDeployOperation(spec))
		cluster.WaitForService(spec.Name, spec.GetReplicas())
	}
	url, _ := startDashboard(t, cluster.AdminConfigPath)
	return cluster, openBrowser(t, url)
}

// failTasks makes each running task of the cluster exit with code 1 and message.
func failTasks(cluster *testcluster.Cluster, message string) {
	for _, worker := range cluster.Workers {
		for _, id := range worker.Driver.ListRunning() {
			worker.Driver.(*memory.Driver).ExitTask(id, 1, message)
		}
	}
}

func TestProblemsAreWarnedOfAtTopAndInRow(t *testing.T) {
	t.Parallel()
	spec := newSpec("web", "nginx:1", 5)
	spec.Restart = &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE}
	cluster, page := openCluster(t, newSpec("api", "api:1", 0), spec)
	page.waitForText("#health .good", "Healthy")

	failTasks(cluster, "out of memory")
	page.waitForText("#warnings .bad", "service web: down")
	page.waitForText("#health .bad", "1 warning")
	page.waitForText("#totals .bad", "1 with a problem")
	for _, expected := range []string{"web", "down", "0/5", "5 failed", "out of memory"} {
		page.waitForText("#services tbody tr", expected)
	}

	cluster.Managers[1].Stop()
	page.waitForText("#warnings", "manager2: unreachable")
	page.waitForText("#managers article:nth-child(2) .badge.bad", "Unreachable")
	page.saveScreenshot("problems")
	page.clickLink("#navigation", "Workers")
	page.waitForText("#workers", "worker1")
	page.waitForText("#health .bad", "2 warnings")
	page.clickLink("#warnings", "service web: down")
	page.waitForText("#summary", "0/5")
}

func TestAddressSelectsView(t *testing.T) {
	t.Parallel()
	_, page := openCluster(t, newSpec("api", "api:1", 1), newSpec("web", "nginx:1", 12))
	page.clickLink("#services", "web")
	page.clickLink("#tasks", "Next")
	requireSecondPage := func(tab *browser) {
		t.Helper()
		tab.waitForText("#summary h2", "web")
		tab.waitForText("#tasks .pager", "11–12 of 12")
	}
	requireSecondPage(page)
	page.run(chromedp.Reload())
	requireSecondPage(page)

	page.clickLink("#navigation", "Services")
	page.waitForText("#services", "api")
	page.run(chromedp.SendKeys("#services input", "ap"))
	page.waitUntil(`document.querySelectorAll("#services tbody tr").length === 1`)
	page.clickLink("#services", "api")
	page.waitForText("#summary h2", "api")
	evaluateExpression[bool](page, `history.back(), true`)
	page.waitUntil(`document.querySelector("#services input")?.value === "ap" && document.querySelectorAll("#services tbody tr").length === 1`)
	evaluateExpression[bool](page, `history.back(), true`)
	requireSecondPage(page)

	address, token := evaluateExpression[string](page, "location.href"), evaluateExpression[string](page, `sessionStorage.getItem("token")`)
	if strings.Contains(address, token) {
		t.Errorf("the address %q holds the token", address)
	}
	requireSecondPage(page.openTab(address))
	otherBrowser := openBrowser(t, address)
	otherBrowser.waitForText("#banner", "Token needed")
	otherBrowser.run(chromedp.SendKeys("#token", token+kb.Enter))
	requireSecondPage(otherBrowser)

	otherBrowser.showView("view=service&name=absent")
	otherBrowser.waitForText("#summary", "does not exist")
	otherBrowser.showView("view=absent")
	otherBrowser.waitForText("#banner", "Invalid address")
}

func TestServiceAndDrainedWorkerShowHistory(t *testing.T) {
	t.Parallel()
	spec := newSpec("web", "nginx:1", 4)
	spec.Task.Env = []string{"MODE=blue"}
	spec.Update = &api.UpdatePolicy{Parallelism: new(uint32(0)), MonitorMs: new(uint32(0))}
	cluster, page := openCluster(t, spec, newSpec("other", "other:1", 0))
	spec.Task.Image, spec.Task.Env = "nginx:2", []string{"MODE=green"}
	cluster.Apply(newDeployOperation(spec))
	cluster.WaitForService("web", 4)
	cluster.Apply(&api.Operation{Kind: &api.Operation_UpdateWorker{UpdateWorker: &api.UpdateWorker{
		Name: "worker1", Availability: new(api.Availability_AVAILABILITY_DRAIN),
	}}})
	// These are newer than all events of web and worker1.
	for index := range uint32(250) {
		cluster.Apply(&api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: "other", Replicas: (index + 1) % 2}}})
	}

	page.clickLink("#services", "web")
	page.waitForText("#spec", "task.env.MODEgreen")
	page.waitForText("#revisions tbody tr", "task.image nginx:1 → nginx:2")
	page.waitForText("#revisions tbody tr", "task.env.MODE blue → green")
	page.waitForText("#revisions tbody tr:nth-child(2)", "nginx:1")
	page.waitForText("#events", "image nginx:1 → nginx:2")
	if text := page.getText("#events"); strings.Contains(text, "other") {
		t.Errorf("the events of web include those of another service:\n%s", text)
	}
	page.waitForText("#past-tasks", "the service was updated")
	page.saveScreenshot("service")

	page.showView("view=worker&name=worker1")
	page.waitForText("#summary .badge", "drained")
	page.waitForText("#spec", "regionregion1")
	page.waitForText("#events", "availability active → drain")
	page.waitForText("#tasks", "This worker has no tasks now.")
	for _, expected := range []string{"web.", "nginx:2", "worker2", "its worker was drained", "admin"} {
		page.waitForText("#past-tasks tbody tr", expected)
	}
	page.waitUntil(`[...document.querySelectorAll("#past-tasks tbody tr:first-child time")].filter(time => Date.now() - new Date(time.dateTime) < 600000).length === 2`)
	page.saveScreenshot("worker")

	page.clickLink("#navigation", "Events")
	page.run(chromedp.SendKeys("#events input[name=service]", "other"+kb.Enter))
	page.waitUntil(`location.hash.includes("service=other") && !document.querySelector("#events").textContent.includes("web")`)
	page.waitForText("#events tbody tr", "replicas 1 → 0")
	// The deploy and the 250 scale commands fill five pages and one row.
	for range 5 {
		newestKey := evaluateExpression[string](page, `document.querySelector("#events tbody tr").dataset.key`)
		page.clickLink("#events", "Older")
		page.waitUntil(`document.querySelector("#events tbody tr").dataset.key !== %q`, newestKey)
	}
	page.waitForText("#events tbody tr", "service.deploy")
	page.waitForText("#events [aria-disabled=true]", "Older")
}

func TestFailuresComeFirstAndTasksArePaged(t *testing.T) {
	t.Parallel()
	spec := newSpec("web", "nginx:1", 250)
	spec.Restart = &api.RestartPolicy{DelayMs: new(uint32(600_000))}
	cluster, page := openCluster(t, spec)
	page.clickLink("#services", "web")
	page.waitForText("#tasks .pager", "1–10 of 250")
	page.clickLink("#tasks", "Next")
	page.waitForText("#tasks tbody td", "Replica 11")
	page.clickLink("#tasks", "Previous")

	failTasks(cluster, "segmentation fault")
	page.waitForText("#summary", "250 restarting")
	page.waitUntil(`document.querySelectorAll("#tasks tbody .badge.bad").length === 10`)
	page.waitForText("#tasks tbody tr", "exited with code 1: segmentation fault")
	page.waitForText("#tasks .pager", "1–10 of 500")
	page.waitForText("#past-tasks .pager", "1–10 of 250")
	page.waitForText("#warnings", "service web: down")
	page.saveScreenshot("crash")
}

func TestSearchListsExactMatchFirst(t *testing.T) {
	t.Parallel()
	cluster, page := openCluster(t)
	var operations []*api.Operation
	for index := range 598 {
		operations = append(operations, newDeployOperation(newSpec(fmt.Sprintf("a-svc-%03d", index), "nginx:1", 0)))
		if len(operations) == 26 {
			cluster.Apply(operations...)
			operations = nil
		}
	}
	unplaceable := newSpec("z-svc", "nginx:1", 1)
	unplaceable.Task.CpuMillis = 1_000_000
	cluster.Apply(newDeployOperation(newSpec("svc", "nginx:1", 0)), newDeployOperation(unplaceable), newDeployOperation(newSpec("web", "nginx:1", 0)))

	page.clickLink("#navigation", "Services")
	page.waitForText("#services .pager", "1–50 of 601")
	page.waitForText("#services tbody td", "z-svc")
	page.typeSearch("SVC")
	// The exact match precedes even the service that is down.
	page.waitUntil(`[...document.querySelectorAll("#services tbody tr")].slice(0, 3).map(row => row.dataset.key).join() === "svc,z-svc,a-svc-000"`)
	page.waitForText("#services .pager", "1–50 of 600")
	page.clickLink("#services", "Next")
	page.waitForText("#services tbody td", "a-svc-048")
	page.showView("view=services&search=svc&page=99")
	page.waitForText("#services .pager", "551–600 of 600")
	page.waitForText("#services tbody tr:last-child", "a-svc-597")
}

func TestResolvedFailureIsNoProblem(t *testing.T) {
	t.Parallel()
	spec := newSpec("web", "nginx:1", 1)
	spec.Restart = &api.RestartPolicy{DelayMs: new(uint32(0))}
	cluster, page := openCluster(t, spec)
	page.clickLink("#services", "web")
	failTasks(cluster, "transient error")
	var replacementID uint64
	cluster.WaitUntil(func(ctx context.Context) error {
		tasks, err := cluster.Client.ListTasks(ctx, "web")
		if err != nil || len(tasks) != 2 || tasks[0].State != api.TaskState_TASK_STATE_RUNNING {
			return errors.Join(err, fmt.Errorf("the tasks are %v, expected a running one and its failed predecessor", tasks))
		}
		replacementID = tasks[0].Id
		return nil
	})
	// A list with this service is newer than the restart.
	cluster.Apply(newDeployOperation(newSpec("marker", "nginx:1", 0)))
	page.waitForText(fmt.Sprintf(`#tasks [data-key="%d"]`, replacementID), "running")
	page.waitForText("#past-tasks", "transient error")
	page.waitUntil(`document.querySelectorAll("#tasks tbody tr").length === 1 && document.querySelector("#summary .badge").textContent === "running" &&
		!document.querySelector("#summary p")`)
	page.clickLink("#navigation", "Overview")
	page.waitForText("#services", "marker")
	page.waitForText("#health .good", "Healthy")
	if row := page.getText("#services [data-key=web]"); !strings.Contains(row, "running") || strings.Contains(row, "transient error") {
		t.Errorf("the row of web is %q, expected no trace of the resolved failure", row)
	}
}

func TestFocusStaysDuringRollout(t *testing.T) {
	t.Parallel()
	spec := newSpec("web", "nginx:1", 3)
	spec.Update = &api.UpdatePolicy{MonitorMs: new(uint32(0))}
	cluster, page := openCluster(t, newSpec("api", "api:1", 1), spec)
	tabTo := func(selector string) {
		t.Helper()
		page.waitUntil(`document.querySelector(%q)`, selector)
		for pressCount := 0; !evaluateExpression[bool](page, `document.activeElement.matches(%q)`, selector); pressCount++ {
			if pressCount == 50 {
				t.Fatalf("50 presses of Tab did not reach %s", selector)
			}
			page.run(chromedp.KeyEvent(kb.Tab))
		}
		evaluateExpression[bool](page, `window.focusedElement = document.activeElement, true`)
	}
	requireFocus := func() {
		t.Helper()
		if !evaluateExpression[bool](page, `document.activeElement === window.focusedElement`) {
			t.Fatalf("the focus has moved to %.200s", evaluateExpression[string](page, "document.activeElement.outerHTML"))
		}
	}
	startRollout := func(image string, delay time.Duration) {
		spec.Task.Image, spec.Update.DelayMs = image, uint32(delay.Milliseconds())
		require.NoError(t, cluster.Client.DeployService(t.Context(), spec).Err)
	}

	// The row moves to the top while its service is updated, and then back.
	tabTo(`#services [data-key=web] a`)
	startRollout("nginx:paused", time.Hour)
	page.waitForText("#services tbody tr", "updating")
	requireFocus()
	startRollout("nginx:2", 0)
	page.waitForText("#services tbody tr", "api:1")
	requireFocus()

	// The row's task is replaced.
	page.run(chromedp.KeyEvent(kb.Enter))
	tabTo(`#tasks tbody a`)
	startRollout("nginx:3", 1500*time.Millisecond)
	page.waitUntil(`[...document.querySelectorAll("#tasks tbody tr:not(.outdated) .tag")].map(tag => tag.textContent).join("") === ":3:3:3"`)
	page.waitForText("#tasks .outdated", "nginx:2")
	requireFocus()
	page.typeSearch("web")
	page.waitUntil(`!document.querySelector(".outdated") && document.activeElement.value === "web"`)
}

func TestNarrowScreenShowsStateCauseAndTag(t *testing.T) {
	t.Parallel()
	const image = "registry.example.com:5000/platform-engineering/payments/settlement-reconciliation-worker:2027.01.08-rc3@sha256:" +
		"0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef"
	spec := newSpec("payments-settlement-reconciliation-worker-europe-west", image, 2)
	spec.Restart = &api.RestartPolicy{DelayMs: new(uint32(600_000))}
	cluster, page := openCluster(t, spec)
	failTasks(cluster, "open /var/lib/settlement/reconciliation/checkpoints/0123456789abcdef0123456789abcdef: no such file")
	// An element is visible if it has a size, lies within its panel and the screen, and neither it nor an ancestor clips its content.
	const listHidden = `[...document.querySelectorAll("main :is(.badge, .tag, td.cause:not(:empty), td.name), #warnings a, #health")].filter(element => {
		const box = element.getBoundingClientRect();
		for (let ancestor = element; ancestor; ancestor = ancestor.parentElement) {
			if (getComputedStyle(ancestor).overflowX !== "visible" && ancestor.scrollWidth > ancestor.clientWidth) return true;
		}
		const panelRight = element.closest(".panel")?.getBoundingClientRect().right ?? Infinity;
		return box.width === 0 || box.left < 0 || box.right > Math.min(panelRight, %d);
	}).map(element => element.outerHTML)`
	for _, width := range []int64{390, 1024, 1440} {
		page.run(chromedp.EmulateViewport(width, 844))
		for _, view := range []struct{ name, parameters, rowSelector string }{
			{"overview", "", "#services tbody tr"},
			{"service", "view=service&name=" + spec.Name, "#tasks tbody tr"},
			{"services", "view=services", "main > #services:first-child tbody tr"},
			{"worker", "view=worker&name=worker1", "#events"},
		} {
			page.showView(view.parameters)
			if view.name != "worker" {
				page.waitForText(view.rowSelector+" .tag", ":2027.01.08-rc3")
				page.waitForText(view.rowSelector+" .cause", "no such file")
			} else {
				page.waitForText("#summary", "worker1")
			}
			page.waitUntil(`!document.querySelector(".loading")`)
			page.saveScreenshot(fmt.Sprint(view.name, "-", width))
			if hidden := evaluateExpression[[]string](page, listHidden, width); len(hidden) > 0 {
				t.Errorf("the view %s hides at %d px: %q", view.name, width, hidden)
			}
			if pageWidth := evaluateExpression[int64](page, "document.documentElement.scrollWidth"); pageWidth > width {
				t.Errorf("the view %s is %d px wide, expected at most %d", view.name, pageWidth, width)
			}
		}
	}
}
