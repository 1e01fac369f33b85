package dashboard

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
)

func TestClassifyService(t *testing.T) {
	const nowMs, recentMs = 100_000, 99_000
	const updating = api.RolloutState_ROLLOUT_STATE_UPDATING
	for _, test := range []struct {
		service                      *api.ServiceInfo
		expectedState, expectedCause string
	}{
		{&api.ServiceInfo{DesiredTasks: 5, RunningTasks: 5, LastFailure: "old"}, "running", ""},
		{&api.ServiceInfo{DesiredTasks: 5, RunningTasks: 5, LostTasks: 2}, "running", ""},
		{&api.ServiceInfo{DesiredTasks: 5, RunningTasks: 4, StartingTasks: 1, LastFailure: "old", UpdatedAtMs: recentMs}, "starting", "1 starting"},
		{&api.ServiceInfo{DesiredTasks: 5, StartingTasks: 5, UpdatedAtMs: recentMs}, "starting", "5 starting"},
		{&api.ServiceInfo{DesiredTasks: 5, StartingTasks: 5}, "down", "5 starting"},
		{&api.ServiceInfo{DesiredTasks: 5, RestartingTasks: 5, LastFailure: "new", UpdatedAtMs: recentMs}, "down", "5 restarting; last failure: new"},
		{&api.ServiceInfo{DesiredTasks: 5, RunningTasks: 4, PendingTasks: 1, PendingReason: "full", UpdatedAtMs: recentMs}, "degraded", "1 pending: full"},
		{&api.ServiceInfo{DesiredTasks: 5, RunningTasks: 4}, "degraded", ""},
		{&api.ServiceInfo{DesiredTasks: 5, RunningTasks: 4, UpdatedTasks: 2, RolloutState: updating}, "updating", "2 of 5 updated"},
		{&api.ServiceInfo{DesiredTasks: 5, RolloutState: updating}, "down", "0 of 5 updated"},
		{
			&api.ServiceInfo{DesiredTasks: 5, RunningTasks: 5, RolloutState: api.RolloutState_ROLLOUT_STATE_PAUSED, RolloutMessage: "1 failed: new", LastFailure: "new"},
			"paused", "0 of 5 updated; 1 failed: new",
		},
		{
			&api.ServiceInfo{DesiredTasks: 5, RunningTasks: 5, UpdatedTasks: 1, RolloutState: api.RolloutState_ROLLOUT_STATE_AWAITING_PROMOTION},
			"awaiting promotion", "1 of 5 updated",
		},
		{&api.ServiceInfo{DesiredTasks: 5, RunningTasks: 5, RolloutState: api.RolloutState_ROLLOUT_STATE_PAUSED_BY_OPERATOR}, "paused by operator", "0 of 5 updated"},
		{&api.ServiceInfo{DesiredTasks: 5, CompletedTasks: 5}, "complete", ""},
		{&api.ServiceInfo{}, "no replicas", ""},
	} {
		row := describeService(classifyServices([]*api.ServiceInfo{test.service}, nowMs)[0])
		if row.State.Name != test.expectedState || row.Cause != test.expectedCause {
			t.Errorf("service {%v} is %q with the cause %q, expected %q and %q", test.service, row.State.Name, row.Cause, test.expectedState, test.expectedCause)
		}
	}
}

func TestOnlyUnresolvedFailuresAreCurrent(t *testing.T) {
	const failed = api.TaskState_TASK_STATE_FAILED
	listed := []*api.TaskInfo{
		{Id: 10, Slot: 1, State: api.TaskState_TASK_STATE_RUNNING},
		{Slot: 2, State: api.TaskState_TASK_STATE_PENDING},
		{Id: 4, Slot: 2, State: failed, UpdatedAtMs: 4},
	}
	past := listPastTasks(listed, []*api.TaskInfo{
		{Id: 5, Slot: 3, State: api.TaskState_TASK_STATE_SHUTDOWN, UpdatedAtMs: 5}, listed[2],
		{Id: 3, Slot: 3, State: failed, UpdatedAtMs: 3}, {Id: 2, Slot: 2, State: failed, UpdatedAtMs: 2}, {Id: 1, Slot: 1, State: failed, UpdatedAtMs: 1},
	})
	var ids []uint64
	for _, current := range listCurrentTasks(listed, past, &api.ServiceInfo{DesiredTasks: 2, RunningTasks: 1}) {
		ids = append(ids, current.item.Id)
	}
	if expected := []uint64{4, 10, 0}; len(past) != 5 || !reflect.DeepEqual(ids, expected) {
		t.Errorf("there are %d past tasks and the current ones %v, expected 5 and %v", len(past), ids, expected)
	}
}

func TestSplitImage(t *testing.T) {
	for reference, expected := range map[string]image{
		"nginx":                    {Repository: "nginx"},
		"host:5000/nginx":          {Repository: "host:5000/nginx"},
		"host:5000/web:1@sha256:f": {Repository: "host:5000/web", Tag: "1", Digest: "sha256:f"},
	} {
		if actual := splitImage(reference, api.Runtime_RUNTIME_CONTAINER); actual != expected {
			t.Errorf("splitImage(%q) is %+v, expected %+v", reference, actual, expected)
		}
	}
}

// stableReader has one result, and records the height of each call.
type stableReader struct {
	heights      chan uint64
	waitDuration time.Duration
}

func (r stableReader) WaitForChange(ctx context.Context, _ *api.Query, height uint64) (*api.QueryResult, uint64, error) {
	if r.heights <- height; height != 0 {
		return &api.QueryResult{}, 7, wait.Sleep(ctx, r.waitDuration)
	}
	return &api.QueryResult{}, 7, nil
}

func TestWatchIsSharedWaitsForChangeAndEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, set := stableReader{make(chan uint64, 100), api.ChangeWaitTimeout}, &watchSet{ctx: t.Context(), watches: map[string]*watch{}}
		streamCtx, endStreams := context.WithCancel(t.Context())
		for range 3 {
			_, err := set.subscribe(streamCtx, "services", watchQuery(reader, &api.Query{}), wait.NewSignal())
			require.NoError(t, err)
		}
		time.Sleep(api.ChangeWaitTimeout + 2*time.Second)
		endStreams()
		time.Sleep(time.Hour)
		synctest.Wait()
		close(reader.heights)
		var heights []uint64
		for height := range reader.heights {
			heights = append(heights, height)
		}
		if expected := []uint64{0, 0, 7, 7, 7}; !reflect.DeepEqual(heights, expected) {
			t.Errorf("the reader got the heights %v, expected %v", heights, expected)
		}
		for index := range maxWatches + 1 {
			_, err := set.subscribe(t.Context(), fmt.Sprint(index), func(context.Context, func(reading)) {}, wait.NewSignal())
			if errors.Is(err, errTooManyWatches) != (index == maxWatches) {
				t.Fatalf("watch %d has the error %v", index, err)
			}
		}
	})
}

func TestWatchPausesIfManagersDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*minReadPause-time.Millisecond)
		defer cancel()
		reader := stableReader{make(chan uint64, 10_000), time.Millisecond}
		watchQuery(reader, &api.Query{})(ctx, func(reading) {})
		if readCount := len(reader.heights); readCount != 10 {
			t.Errorf("the watch made %d reads in 10 times minReadPause, expected 10", readCount)
		}
	})
}
