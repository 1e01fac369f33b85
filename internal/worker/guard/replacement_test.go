package guard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// The replacement commits at tick 1, and no message of it reaches the worker.
func TestWorkerThatMissesAReplacementActsOnOrdersOfTheOldSetForOneLease(t *testing.T) {
	guard := Guard{managers: linktest.NewEpoch(t).Trust.Current(), assignment: &workerpb.Assignment{ChangeCounter: 1}}
	for index := range certificate.ManagerCount {
		guard.RecordHeartbeatReply(index, &workerpb.HeartbeatReply{Epoch: 1, ChangeCounter: 1}, getTickTime(0), getTickTime(0))
	}
	guard.hasRead = true
	_, err := guard.AuthorizeAction(getTickTime(2))
	require.NoError(t, err)
	_, err = guard.AuthorizeAction(getTickTime(0).Add(streampb.LeaseDuration))
	require.Error(t, err, "the lease of the old set has ended")
}
