package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

// ReadUsage describes a task that uses half a CPU.
func (w *fakeLogWorker) ReadUsage(string) ([]*api.TaskUsage, error) {
	return []*api.TaskUsage{{TaskId: w.usageTaskID, SampledAtNs: time.Now().UnixNano(), CpuTimeNs: uint64(time.Since(w.startedAt) / 2)}}, nil
}

func TestStatsPassASilentRelayAndIgnoreAWorkerOnAnotherWorkersTask(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.serveLogs([4]time.Duration{time.Minute}, &fakeLogWorker{startedAt: time.Now(), usageTaskID: 1}, &fakeLogWorker{usageTaskID: 1})
		for stats, err := range f.dial().WatchStats(t.Context(), "web") {
			require.NoError(t, err)
			require.Len(t, stats, 2)
			require.InDelta(t, 0.5, *stats[0].CPUs, 1e-9)
			require.ErrorIs(t, stats[1].Err, errNoSample)
			return
		}
		t.Fatal("WatchStats yielded nothing")
	})
}
