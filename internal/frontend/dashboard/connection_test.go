package dashboard_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// requireCause waits for the banner and the header to name cause, and no other.
func requireCause(page *browser, cause string) {
	page.t.Helper()
	page.waitForText(".stale #banner:not([hidden]) b", cause)
	page.waitForText("#health .bad", cause)
	if text := page.getText("body"); strings.Contains(text, "No quorum") {
		page.t.Errorf("beside %q the page says that there is no quorum:\n%s", cause, text)
	}
}

func TestWrongTokenAndStoppedProcessAreNamed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	address, stopDashboard := startDashboard(t, cluster.AdminConfigPath)
	root, token, _ := strings.Cut(address, "#token=")
	page := openBrowser(t, root)
	requireCause(page, "Token needed")
	page.run(chromedp.KeyEvent("änother" + kb.Enter))
	requireCause(page, "Wrong token")
	page.saveScreenshot("wrong-token")
	page.run(chromedp.KeyEvent(token + kb.Enter))
	page.waitForText("body:not(.stale) #health", "Healthy")
	stopDashboard()
	requireCause(page, "Dashboard stopped")
	page.waitForText("#banner", "last verified at")
}

// openAsOperator gives operator a key, adds it, and opens a dashboard that runs as it.
func openAsOperator(t *testing.T, cluster *testcluster.Cluster, operator *api.Operator) *browser {
	t.Helper()
	config := client.Config{Name: operator.Name, Key: certificate.GenerateKey(), Trust: cluster.Trust}
	key, path := config.Key.Public(), filepath.Join(t.TempDir(), "operator.yaml")
	require.NoError(t, config.Save(path))
	operator.Key = key[:]
	cluster.Apply(&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: operator}})
	address, _ := startDashboard(t, path)
	return openBrowser(t, address)
}

func TestExpiringAndSuspendedKeysAreNamed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	page := openAsOperator(t, cluster, &api.Operator{Name: "monitor", Role: api.Role_ROLE_VIEWER, ExpiresAtMs: time.Now().Add(time.Hour).UnixMilli()})
	page.waitForText("#warnings", "the key of monitor, which this dashboard uses, expires")
	cluster.Apply(&api.Operation{Kind: &api.Operation_SuspendOperator{SuspendOperator: &api.SuspendOperator{Name: "monitor"}}})
	requireCause(page, "Operator key refused")
	page.waitForText("#banner small", "is suspended")
	cluster.Apply(&api.Operation{Kind: &api.Operation_UpdateOperator{UpdateOperator: &api.UpdateOperator{Name: "monitor", Resume: true, ExpiresAtMs: new(int64(0))}}})
	page.waitForText("body:not(.stale) #health", "Healthy")
}

func TestProposalsAreShownToAdministrator(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	page := openAsOperator(t, cluster, &api.Operator{Name: "second", Role: api.Role_ROLE_ADMIN})
	cluster.Apply(&api.Operation{Kind: &api.Operation_SetApprovalThreshold{SetApprovalThreshold: &api.SetApprovalThreshold{Threshold: 2}}})
	cluster.Apply(&api.Operation{Kind: &api.Operation_CreateProposal{CreateProposal: &api.CreateProposal{Changes: []*api.AccessChange{
		{Kind: &api.AccessChange_SetApprovalThreshold{SetApprovalThreshold: &api.SetApprovalThreshold{Threshold: 1}}},
	}}}})
	page.waitForText("#warnings", "1 access change awaits approval")
	page.waitForText("#proposals", "set_approval_threshold.threshold1")
	page.saveScreenshot("proposal")
}

func TestRemovedOperatorIsNamed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	page := openAsOperator(t, cluster, &api.Operator{Name: "monitor", Role: api.Role_ROLE_VIEWER})
	page.waitForText("#health", "Healthy")
	// The page must not name another cause first.
	evaluateExpression[bool](page, `window.titles = new Set(), new MutationObserver(() => titles.add(document.querySelector("#health").textContent))
		.observe(document.querySelector("#health"), { subtree: true, characterData: true, childList: true }), true`)

	cluster.Apply(&api.Operation{Kind: &api.Operation_RemoveOperator{RemoveOperator: &api.RemoveOperator{Name: "monitor"}}})
	requireCause(page, "Operator key refused")
	if evaluateExpression[bool](page, `titles.has("No quorum")`) {
		t.Error("the page said that there is no quorum before it named the key")
	}
	page.saveScreenshot("removed-operator")
	page.run(chromedp.Reload())
	requireCause(page, "Operator key refused")
}

// stallingBody passes on nothing while gate is locked.
type stallingBody struct {
	io.ReadCloser
	gate *sync.RWMutex
}

func (b stallingBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	b.gate.RLock()
	defer b.gate.RUnlock()
	return byteCount, err
}

func TestStalledConnectionIsNamedAndRecovers(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Workers: 1})
	address, _ := startDashboard(t, cluster.AdminConfigPath)
	root, fragment, _ := strings.Cut(address, "#")
	target, err := url.Parse(root)
	require.NoError(t, err)
	var gate sync.RWMutex
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		response.Body = stallingBody{response.Body, &gate}
		return nil
	}
	tunnel := httptest.NewServer(proxy)
	t.Cleanup(tunnel.Close)
	page := openBrowser(t, tunnel.URL+"/#"+fragment)
	page.waitForText("#health", "Healthy")

	func() {
		gate.Lock()
		defer gate.Unlock()
		cluster.Apply(newDeployOperation(newSpec("web", "nginx:1", 2)))
		requireCause(page, "Connection stalled")
		page.saveScreenshot("stalled")
	}()
	page.waitForText("body:not(.stale) #services", "2/2")
}
