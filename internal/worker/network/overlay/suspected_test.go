package overlay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestOneOfTwoUnreachableWorkersIsSuspected(t *testing.T) {
	for ownIndex, expected := range map[uint32]bool{0: false, 2: true} {
		ps, silent := newPeerSet(&site{Config: Config{Owner: "absent"}}), &peer{}
		ps.settings, ps.own = &api.NetworkSettings{}, &workerpb.DirectoryRoute{Subnet: ownIndex << 8}
		silent.route, ps.ordered = &workerpb.DirectoryRoute{Subnet: 1 << 8, Address: "192.0.2.1", Tunnel: &api.WorkerTunnel{}}, []*peer{silent}
		silent.missedCount = isolationProbes + 1
		problem := NewProblem(ps.checkReachability())
		require.Equal(t, expected, problem.IsSuspected, "suspicion of worker %d", ownIndex)
		require.False(t, problem.BlocksTasks(), "the problem blocks tasks")
	}
}
