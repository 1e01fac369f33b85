package leadership

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/knownissue"
)

// The faulty manager needs only one honest complaint to depose the leader.
func TestOneRetransmissionCausesNoComplaint(t *testing.T) {
	const retransmissionTimeout = 200 * millisecond
	f := newFixture(0)
	f.startTerm(1)
	f.respondLate(0)
	require.False(t, f.HasLeaderFailed())
	f.respondLate(retransmissionTimeout)
	knownissue.ExpectFailure(t, "HALT-14", lo.Validate(!f.HasLeaderFailed(), "one delay of %v caused a complaint", retransmissionTimeout))
}
