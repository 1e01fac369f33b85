package leadership

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/knownissue"
)

// Manager 3 is faulty, and seconds each false alarm of manager 0. It then leads, and stalls.
func TestSecondedFalseAlarmsGiveTheFaultyManagerNoLongerTimeout(t *testing.T) {
	measureStall := func(f *fixture) time.Duration {
		f.startTerm(3)
		return f.measureTimeout(f.awaitWork())
	}
	ordinaryStall := measureStall(newFixture(0))
	require.Positive(t, ordinaryStall)
	var violation error
	if stall := measureStall(newRaisedFixture(t)); stall > 2*ordinaryStall {
		violation = fmt.Errorf("the faulty leader stalls for %v before a complaint, expected about %v", stall, ordinaryStall)
	}
	knownissue.ExpectFailure(t, "HALT-14", violation)
}
