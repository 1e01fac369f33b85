package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/tasklog"
)

// fakeLogWorker has one container, which writes a line of fakeLogLineBytes every lineInterval from startedAt on.
type fakeLogWorker struct {
	startedAt    time.Time
	lineInterval time.Duration
	lineCount    int64
	replyDelay   time.Duration
	// pendingPeriod, if not 0, is the time of pending replies before each chunk.
	pendingPeriod time.Duration
	lastChunkAt   time.Time
	// usageTaskID is the task of which ReadUsage returns a sample.
	usageTaskID uint64
}

const (
	fakeLogLineBytes     = 1 << 10
	fakeRetainedLogBytes = 8 << 20
)

func (w *fakeLogWorker) ReadLog(_ string, _ uint64, offset int64, maxBytes int) (data []byte, _ int64, _ error) {
	if time.Since(w.lastChunkAt) < w.pendingPeriod {
		return nil, 0, tasklog.ErrPending
	}
	w.lastChunkAt = time.Now()
	lineCount := min(w.lineCount, int64(time.Since(w.startedAt)/w.lineInterval))
	offset = max(offset, lineCount*fakeLogLineBytes-fakeRetainedLogBytes)
	for index := offset / fakeLogLineBytes; index < lineCount && len(data) < maxBytes; index++ {
		timestamp := w.startedAt.Add(time.Duration(index) * w.lineInterval).UTC().Format(time.RFC3339Nano)
		data = fmt.Appendf(data, "%-*s\n", fakeLogLineBytes-1, timestamp)
	}
	return data, offset, nil
}

// serveLogs gives workers[i] the task i+1. Each manager delays the replies that it relays by its entry of relayDelays.
func (f *fakeCluster) serveLogs(relayDelays [4]time.Duration, workers ...*fakeLogWorker) {
	workerKey, workersByName := certificate.GenerateKey(), map[string]*fakeLogWorker{}
	publicKey := workerKey.Public()
	listing := &api.QueryResult{
		Code:    api.ResultCode_RESULT_CODE_APPLIED,
		Workers: []*api.WorkerInfo{{Spec: &api.WorkerSpec{Key: publicKey[:], Runtime: api.Runtime_RUNTIME_CONTAINER}}},
	}
	for index, worker := range workers {
		name := fmt.Sprint("w", index)
		workersByName[name], listing.Tasks = worker, append(listing.Tasks, &api.TaskInfo{Id: uint64(index + 1), Worker: name, State: api.TaskState_TASK_STATE_RUNNING})
	}
	var replies sync.WaitGroup
	f.t.Cleanup(func() {
		// A manager may still handle requests of the closed client, and must add no reply concurrently with Wait.
		f.setFilter(dropAllButReadiness, 0, 1, 2, 3)
		replies.Wait()
	})
	for index, relayDelay := range relayDelays {
		f.setFilter(func(request *api.ClientRequest, response *api.ClientResponse) bool {
			switch {
			case response.Receipts != nil:
				result := &api.Result{}
				assert.NoError(f.t, result.UnmarshalVT(response.Receipts.Receipts[0].Result))
				readerKey := f.executed[0].Operations[0].GetGrantLogAccess().ReaderKey
				result.LogGrant = &api.LogGrant{ReaderKey: readerKey, ExpiresAtMs: time.Now().Add(time.Hour).UnixMilli()}
				response.Receipts = newReceiptBatch(f.epoch, result, 0, 1, 2)
			case response.Read != nil:
				setResult(request, response, listing)
			case request.Relay != nil:
				worker, stream := workersByName[request.Relay.Worker], f.streams[index]
				body, err := tasklog.RespondToRequest(request.Relay.Body, f.epoch.Trust.Current(), 0, workerKey, worker, nil)
				assert.NoError(f.t, err)
				response.Relay = &api.RelayMessage{Body: body}
				replies.Go(func() {
					time.Sleep(relayDelay + worker.replyDelay)
					f.update(func() { stream.Send(response) })
				})
				return false
			}
			return true
		}, index)
	}
}

// countLogLines returns how many lines of task 1 arrive within duration.
func countLogLines(t *testing.T, f *fakeCluster, options LogOptions, duration time.Duration) (lineCount int, _ error) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	err := f.dial().ReadLogs(ctx, "web", options, func(line LogLine) error {
		if line.TaskID != 1 {
			return nil
		}
		lineCount++
		return line.Err
	})
	return lineCount, err
}

func TestSlowRelayCostsAFollowerNoLines(t *testing.T) {
	for _, slowDelay := range []time.Duration{2800 * time.Millisecond, time.Minute} {
		for slowIndex := range certificate.ManagerCount {
			runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
				var relayDelays [4]time.Duration
				relayDelays[slowIndex] = slowDelay
				f.serveLogs(relayDelays, &fakeLogWorker{
					startedAt: time.Now(), lineInterval: 2 * time.Millisecond, lineCount: 12000, replyDelay: 100 * time.Millisecond,
				})
				lineCount, err := countLogLines(t, f, LogOptions{Follow: true}, 30*time.Second)
				require.ErrorIs(t, err, context.DeadlineExceeded)
				require.Equal(t, 12000, lineCount)
			})
		}
	}
}

func TestSlowWorkerCostsAFollowerNoLinesOfOtherWorkers(t *testing.T) {
	for _, slow := range []fakeLogWorker{{pendingPeriod: 50 * time.Second}, {replyDelay: 2800 * time.Millisecond}, {replyDelay: time.Minute}} {
		runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
			slow.startedAt, slow.lastChunkAt, slow.lineInterval, slow.lineCount = time.Now().Add(-time.Hour), time.Now(), time.Millisecond, 8000
			f.serveLogs([4]time.Duration{}, &fakeLogWorker{startedAt: time.Now(), lineInterval: 2 * time.Millisecond, lineCount: 15000}, &slow)
			lineCount, err := countLogLines(t, f, LogOptions{Follow: true}, 33*time.Second)
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Equal(t, 15000, lineCount)
		})
	}
}

func TestChunksDoNotExtendTheWaitForAPendingWorker(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.serveLogs([4]time.Duration{},
			&fakeLogWorker{startedAt: time.Now().Add(-time.Minute), lineInterval: time.Millisecond, lineCount: 10},
			&fakeLogWorker{
				startedAt: time.Now().Add(-time.Hour), lineInterval: time.Millisecond, lineCount: 8000, pendingPeriod: 50 * time.Second, replyDelay: time.Second,
			})
		lineCount, err := countLogLines(t, f, LogOptions{}, 70*time.Second)
		require.NoError(t, err)
		require.Equal(t, 10, lineCount)
	})
}

func TestSlowWorkerLosesNoLinesAndIsMergedUntilItsTimeout(t *testing.T) {
	for replyDelay, isMerged := range map[time.Duration]bool{time.Second: true, 2800 * time.Millisecond: false} {
		runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
			startedAt := time.Now().Add(-time.Hour)
			f.serveLogs([4]time.Duration{},
				&fakeLogWorker{startedAt: startedAt, lineInterval: 8 * time.Millisecond, lineCount: 1000},
				&fakeLogWorker{startedAt: startedAt, lineInterval: time.Millisecond, lineCount: 8000, replyDelay: replyDelay})
			var times []time.Time
			require.NoError(t, f.dial().ReadLogs(t.Context(), "web", LogOptions{}, func(line LogLine) error {
				// The time that the caller takes counts against no worker.
				if times = append(times, line.Time); len(times) == 1000 {
					time.Sleep(2 * time.Minute)
				}
				return line.Err
			}))
			require.Len(t, times, 9000)
			require.Equal(t, isMerged, slices.IsSortedFunc(times, time.Time.Compare))
		})
	}
}

// Reading either backlog takes over 30 s.
func TestFollowedBacklogsOfEquallyFastWorkersAreMerged(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		startedAt := time.Now().Add(-time.Hour)
		f.serveLogs([4]time.Duration{},
			&fakeLogWorker{startedAt: startedAt, lineInterval: time.Millisecond, lineCount: 8000, replyDelay: time.Second},
			&fakeLogWorker{startedAt: startedAt, lineInterval: time.Millisecond, lineCount: 8000, replyDelay: 1100 * time.Millisecond})
		ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
		defer cancel()
		var times []time.Time
		require.ErrorIs(t, f.dial().ReadLogs(ctx, "web", LogOptions{Follow: true}, func(line LogLine) error {
			times = append(times, line.Time)
			return line.Err
		}), context.DeadlineExceeded)
		require.Len(t, times, 16000)
		require.True(t, slices.IsSortedFunc(times, time.Time.Compare))
	})
}
