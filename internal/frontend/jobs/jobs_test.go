package jobs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/quorate/quorate/api"
)

func TestUpdateState(t *testing.T) {
	const failure = ` last_failure: "exited with code 3" `
	const retrying = "desired_tasks: 2 restarting_tasks: 1" + failure
	// The statuses of a case are one minute apart, and the state is that after the last.
	for name, test := range map[string]struct {
		statuses []string
		expected State
	}{
		"running":               {[]string{"desired_tasks: 1 running_tasks: 1"}, StateRunning},
		"partly complete":       {[]string{"desired_tasks: 3 completed_tasks: 1 running_tasks: 1 pending_tasks: 1"}, StateRunning},
		"complete":              {[]string{"desired_tasks: 2 completed_tasks: 2"}, StateComplete},
		"no replicas":           {[]string{""}, StateComplete},
		"no eligible worker":    {[]string{"spec {global: true}"}, StatePending},
		"no capacity":           {[]string{"desired_tasks: 1 pending_tasks: 1"}, StatePending},
		"one replica failed":    {[]string{"desired_tasks: 2 running_tasks: 1 failed_tasks: 1" + failure}, StateFailed},
		"previous run complete": {[]string{"desired_tasks: 1 completed_tasks: 1 rollout_state: ROLLOUT_STATE_UPDATING"}, StateStarting},
		"previous run failed":   {[]string{"desired_tasks: 1 failed_tasks: 1 rollout_state: ROLLOUT_STATE_UPDATING"}, StateStarting},
		"requested run waits":   {[]string{"completed_tasks: 1 job_status {runs {state: JOB_RUN_STATE_WAITING}}"}, StateStarting},
		"first failure":         {[]string{retrying}, StateRunning},
		"endless failures":      {[]string{retrying, retrying}, StateRunning},
		"long retry":            {[]string{retrying, "desired_tasks: 2 running_tasks: 1" + failure}, StateRunning},
		"completion in between": {[]string{retrying, retrying + "completed_tasks: 1"}, StateRunning},
		"attempts left":         {[]string{retrying, retrying + "spec {restart {max_attempts: 9}}"}, StateRunning},
		"attempts in a window":  {[]string{retrying, retrying + "spec {restart {max_attempts: 9 window_ms: 1}}"}, StateRunning},
	} {
		t.Run(name, func(t *testing.T) {
			var tracker Tracker
			var state State
			var err error
			for index, status := range test.statuses {
				job := &api.ServiceInfo{}
				require.NoError(t, prototext.Unmarshal([]byte(status), job))
				state, err = tracker.UpdateState(time.Unix(1, 0).Add(time.Duration(index)*time.Minute), job)
			}
			require.Equal(t, test.expected, state)
			retryError := tracker.FindRetryError(time.Unix(1, 0).Add(time.Duration(len(test.statuses)-1) * time.Minute))
			require.Equal(t, name == "endless failures" || name == "attempts in a window", retryError != nil && retryError.Duration >= time.Minute)
			if retryError != nil {
				require.ErrorContains(t, retryError, "exited with code 3")
			}
			if state == StateFailed {
				require.ErrorContains(t, err, "exited with code 3")
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestJobThatIsScaledDownHasNotCompleted(t *testing.T) {
	var tracker Tracker
	_, err := tracker.UpdateState(time.Unix(1, 0), &api.ServiceInfo{DesiredTasks: 1, RunningTasks: 1})
	require.NoError(t, err)
	state, err := tracker.UpdateState(time.Unix(2, 0), &api.ServiceInfo{StoppingTasks: 1})
	require.Equal(t, StateFailed, state)
	require.ErrorContains(t, err, "from 1 to 0 replicas")
}

func TestWaitOutlastsTheRetriesOfAJob(t *testing.T) {
	var tracker Tracker
	job := &api.ServiceInfo{Spec: &api.ServiceSpec{Name: "migrate", Job: true}, DesiredTasks: 1, RestartingTasks: 1, LastFailure: "exit code 1"}
	failedAt := time.Unix(1_800_000_000, 0)
	for _, elapsed := range []time.Duration{0, 15 * time.Second, time.Hour} {
		state, err := tracker.UpdateState(failedAt.Add(elapsed), job)
		require.NoError(t, err)
		require.Equal(t, StateRunning, state)
		require.Equal(t, elapsed, tracker.FindRetryError(failedAt.Add(elapsed)).Duration)
	}
}
