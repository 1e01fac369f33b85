package dashboard_test

import (
	"cmp"
	"context"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/dashboard"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// mockReader responds to each query with one result, which may hold what no cluster would accept, and never changes.
type mockReader struct {
	result *api.QueryResult
	// isStalled makes each read block.
	isStalled atomic.Bool
}

func (r *mockReader) WaitForChange(ctx context.Context, _ *api.Query, height uint64) (*api.QueryResult, uint64, error) {
	if height != 0 || r.isStalled.Load() {
		<-ctx.Done()
		return nil, 0, ctx.Err()
	}
	return r.result, 1, nil
}

func openMock(t *testing.T, result *api.QueryResult, suspicions []apijson.Object, claims *api.ManagerStatus) (*mockReader, *browser) {
	result.Cluster = cmp.Or(result.Cluster, &api.ClusterInfo{Fleet: &api.FleetSummary{}, TimeMs: 1, FeatureLevel: 1})
	var managers []apijson.Object
	for _, name := range []string{"a", "b", "c", markup} {
		managers = append(managers, apijson.Object{"name": name, "address": markup, "unverified": apijson.ConvertMessage(claims)})
	}
	status := apijson.Object{"cluster_id": "00", "epoch": 2, "managers": managers, "suspicions": suspicions,
		"evidence": []apijson.Object{{"manager": "b", "epoch": 1, "description": markup}}}
	reader := &mockReader{result: result}
	server := httptest.NewServer(dashboard.New(dashboard.NewStreamHandler(t.Context(), dashboard.Config{
		Reader: reader, Observer: mockObserver{}, GetClaims: func(context.Context) any { return status },
	})))
	t.Cleanup(server.Close)
	return reader, openBrowser(t, server.URL)
}

func TestRemoteTextStaysText(t *testing.T) {
	t.Parallel()
	spec := &api.ServiceSpec{Name: markup, Stack: markup, Task: &api.TaskSpec{Image: markup, Env: []string{markup}}}
	_, page := openMock(t, &api.QueryResult{
		Services: []*api.ServiceInfo{{
			Spec: spec, DesiredTasks: 1, PendingTasks: 1, PendingReason: markup, Revisions: []*api.Revision{{Revision: 1}, {Revision: 2, Spec: spec}},
		}},
		Tasks: []*api.TaskInfo{{
			Id: 1<<63 + 1, Service: markup, Worker: markup, Image: markup, State: api.TaskState_TASK_STATE_FAILED, Message: "a\u202eb\x1b" + markup,
			End: &api.TaskEnd{ReplacementId: 2, ReplacementWorker: markup},
		}},
		Workers:   []*api.WorkerInfo{{Spec: &api.WorkerSpec{Name: markup, Region: markup}, Message: markup}},
		Events:    []*api.Event{{Signer: markup, Action: markup, Target: markup, Changes: []*api.Change{{Field: markup, NewValue: markup}}}},
		Proposals: []*api.Proposal{{Approvers: []string{markup}}},
	},
		[]apijson.Object{{"suspect": "a", "by": "b", "reason": markup}, {"suspect": "c", "by": "a", "reason": "slow"}, {"suspect": "c", "by": markup, "reason": "slow"}},
		&api.ManagerStatus{Phase: "voting", Version: markup, Error: strings.Repeat(markup, 10_000), Peers: []*api.PeerStatus{{Index: 1 << 31}}})
	requireText := func(selectors ...string) {
		t.Helper()
		for _, selector := range selectors {
			page.waitForText(selector, markup)
		}
		page.requireNoInjection()
		if count := page.countElements(`a:not([href^="#"])`); count != 0 {
			t.Errorf("%d links leave the page", count)
		}
	}
	requireText("#warnings", "#proposals", "#services", "#regions", "#events", "#managers .cards + p", "#managers article:nth-child(4) h3")
	page.waitForText("#managers article:nth-child(1) h3", "One accuser")
	page.waitForText("#managers article:nth-child(1) p:last-child .claim", markup)
	page.waitForText("#managers article:nth-child(2) h3", "Responding") // The evidence is against an earlier manager b.
	page.waitForText("#managers article:nth-child(3) h3", "Suspected by 2")
	if length := len(page.getText("#managers")); length > 5000 {
		t.Errorf("the managers' cards have %d bytes, expected long claims to be truncated", length)
	}

	page.clickLink("#services", markup)
	requireText("#summary", "#tasks", "#past-tasks", "#events", "#revisions", "#spec")
	page.waitForText("#past-tasks", `a\u{202e}b\u{1b}`+markup)
	page.waitForText("#past-tasks", "9223372036854775809")
	page.clickLink("#navigation", "Workers")
	page.clickLink("#workers", markup)
	requireText("#summary", "#past-tasks", "#spec")

	const parseMarkup = `(() => { try { document.body.innerHTML = "<p>"; return "parsed" } catch (error) { return error.name } })()`
	if result := evaluateExpression[string](page, parseMarkup); result != "TypeError" {
		t.Errorf("an assignment to innerHTML gives %q, expected the browser to refuse it", result)
	}
}

func TestStalledReadIsNotShownAsCurrent(t *testing.T) {
	t.Parallel()
	reader, page := openMock(t, &api.QueryResult{}, []apijson.Object{}, &api.ManagerStatus{Phase: "voting"})
	page.waitForText("#health", "Healthy")
	reader.isStalled.Store(true)
	page.waitForText(".stale #banner:not([hidden])", "No quorum")
}

func TestFeatureLevel1RefusesFiltersThatItWouldIgnore(t *testing.T) {
	t.Parallel()
	result := &api.QueryResult{Events: []*api.Event{{Signer: "admin"}}}
	_, page := openMock(t, result, []apijson.Object{}, &api.ManagerStatus{Phase: "voting"})
	page.clickLink("#events", "admin")
	page.waitForText("#events", "need feature level 2")
}
