package jobs

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestScheduledJobWithARestartWindowGetsAllItsAttempts(t *testing.T) {
	var tracker Tracker
	service := &api.ServiceSpec{Job: true, Schedule: &api.JobSchedule{}, Restart: &api.RestartPolicy{WindowMs: 5000}}
	for index := range 4 {
		job := &api.ServiceInfo{Spec: service, DesiredTasks: 1, RestartingTasks: 1, LastFailure: fmt.Sprint("task ", index)}
		now := time.Unix(int64(60*(index+1)), 0)
		_, err := tracker.UpdateState(now, job)
		require.NoError(t, err)
		require.Equal(t, index == 3, tracker.FindRetryError(now) != nil, "after failure %d", index+1)
	}
}
