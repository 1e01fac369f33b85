package oracle

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestReplicasOfAScheduledRunRestartBesideEachOtherAtZeroReplicas(t *testing.T) {
	for _, level := range []uint32{5, 6} {
		var transcript bytes.Buffer
		violation := runGuarded(profile{level: level, workerCount: 1}, NewStatistics(), &transcript, func(w *world) {
			spec := buildSpec("a", namedTarget)
			setMode(spec, false, true, 8)
			spec.Task.Command = []string{crashingProgram}
			spec.Restart = &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE, MaxAttempts: 100, DelayMs: new(uint32(1))}
			spec.Schedule = &api.JobSchedule{Expression: "@every 1h", Calendar: &api.Calendar{IntervalMs: 3_600_000}}
			scenario{w}.deploy(spec)
			require.Equal(t, outcomeApplied, w.runJob())
			w.runRounds(5, fullPace)
			require.True(t, isApplied(w.submitScale(0, "a")))
			taskCount := len(w.tasks)
			w.runRounds(100, fullPace)
			require.Greater(t, len(w.tasks), taskCount+2, "the run continues")
		})
		require.Nil(t, violation, "%s", &transcript)
	}
}
