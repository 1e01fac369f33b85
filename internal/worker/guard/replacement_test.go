package guard

import (
	"errors"
	"testing"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// The replacement commits at tick 1, and no message of it reaches the worker.
func TestWorkerThatMissesAReplacementActsOnNoOrderOfTheOldSet(t *testing.T) {
	guard := Guard{managers: linktest.NewEpoch(t).Trust.Current(), assignment: &workerpb.Assignment{ChangeCounter: 1}}
	for index := range certificate.ManagerCount {
		guard.RecordHeartbeatReply(index, &workerpb.HeartbeatReply{Epoch: 1, ChangeCounter: 1}, getTickTime(0), getTickTime(0))
	}
	guard.hasRead = true
	var violation error
	if _, err := guard.AuthorizeAction(getTickTime(2)); err == nil {
		violation = errors.New("the worker acts on an assignment of the old set 2 s after the replacement")
	}
	knownissue.ExpectFailure(t, "SEC-15", violation)
}
