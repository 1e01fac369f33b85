package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
)

func TestFinalStopsNeedThreeRecentRefusalsOfTheCurrentSet(t *testing.T) {
	retired := newAuthority("main")
	a := retired.reconfigure(1)
	lastCheckpoint := a.createCheckpoint(5)
	lastCheckpoint.NextManagersHash = certificate.Hash{1}
	lastOfEpoch, _ := a.createAssignmentUpdates(lastCheckpoint, 5, createTasks(1))
	for name, test := range map[string]struct {
		update       *workerpb.AssignmentUpdate
		refusalCount int
		age          time.Duration
		isAuthorized bool
	}{
		"three refusals":  {a.createAssignmentUpdate(5, 1), 3, time.Second, true},
		"two refusals":    {a.createAssignmentUpdate(5, 1), 2, time.Second, false},
		"old refusals":    {a.createAssignmentUpdate(5, 1), 3, 7 * time.Second, false},
		"retired set":     {retired.createAssignmentUpdate(5, 1), 3, time.Second, false},
		"end of an epoch": {lastOfEpoch, 3, time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			now := time.Unix(1e9, 0)
			var refusals [certificate.ManagerCount]guard.Refusal
			for index := range test.refusalCount {
				refusals[index] = guard.Refusal{Update: test.update, RequestedAt: now.Add(-test.age)}
			}
			_, err := guard.New(workerKey.Public(), a.trust.Current()).AuthorizeFinalStops(refusals, now)
			require.Equal(t, test.isAuthorized, err == nil, "error: %v", err)
		})
	}
}
