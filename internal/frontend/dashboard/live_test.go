package dashboard_test

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// mockObserver has one task with 300 lines of output, and rejects any other service than web.
type mockObserver struct{}

var errNotPermitted = &client.RejectedError{Code: api.ResultCode_RESULT_CODE_PERMISSION_DENIED, Message: "needs the role deployer"}

func (mockObserver) WatchStats(ctx context.Context, service string) iter.Seq2[[]client.TaskStats, error] {
	return func(yield func([]client.TaskStats, error) bool) {
		stats := client.TaskStats{Task: &api.TaskInfo{Id: 7, Slot: 1, Worker: markup}, CPUs: new(0.25), Usage: &api.TaskUsage{MemoryBytes: 3 << 20, MemoryLimitBytes: 1 << 30}}
		if service != "web" {
			yield(nil, errNotPermitted)
		} else if yield([]client.TaskStats{stats}, nil) {
			<-ctx.Done()
		}
	}
}

func (mockObserver) ReadLogs(ctx context.Context, _ string, options client.LogOptions, handle func(client.LogLine) error) error {
	for index := range 300 {
		if err := handle(client.LogLine{Time: time.Unix(1e9, 0), Text: fmt.Sprint("task ", options.TaskID, " line ", index, " ", markup)}); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return ctx.Err()
}

func TestLiveViewShowsResourceUseAndTheNewestOutputAsText(t *testing.T) {
	t.Parallel()
	result := &api.QueryResult{Services: []*api.ServiceInfo{{Spec: &api.ServiceSpec{Name: "web"}}}}
	_, page := openMock(t, result, []apijson.Object{}, &api.ManagerStatus{Phase: "voting"})
	page.clickLink("#services", "web")
	page.clickLink("#summary", "Resource use and logs")
	page.waitForText("#stats", "25.00%")
	page.waitForText("#stats", "3MiB / 1GiB")
	page.clickLink("#stats", "7")
	page.waitForText("#logs", "task 7 line 299 "+markup)
	require.Equal(t, 200, page.countElements("#logs .log time"))
	page.requireNoInjection()
	page.saveScreenshot("live")

	page.showView("view=live&name=other")
	page.waitForText("#stats", "needs the role deployer")
}
