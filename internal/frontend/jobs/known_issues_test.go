package jobs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestWaitOutlastsTheRetriesOfAJob(t *testing.T) {
	var tracker Tracker
	job := &api.ServiceInfo{Spec: &api.ServiceSpec{Name: "migrate", Job: true}, DesiredTasks: 1, RestartingTasks: 1, LastFailure: "exit code 1"}
	failedAt := time.Unix(1_800_000_000, 0)
	_, err := tracker.UpdateState(failedAt, job)
	require.NoError(t, err)
	_, err = tracker.UpdateState(failedAt.Add(15*time.Second), job)
	knownissue.ExpectFailure(t, "CLIENT-96", err)
}
