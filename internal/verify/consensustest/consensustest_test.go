package consensustest

import (
	"fmt"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
)

func TestSchedulerRunsEventsByTimeAndThenInSchedulingOrder(t *testing.T) {
	var scheduler Scheduler
	var log []string
	for index, at := range []time.Duration{3, 1, 3, 9, 1} {
		scheduler.ScheduleAt(at, func() { log = append(log, fmt.Sprintf("%d at %d", index, scheduler.Elapsed)) })
	}
	for scheduler.RunNextEvent(5) {
	}
	require.EqualValues(t, 5, scheduler.Elapsed)
	scheduler.Elapsed = 20
	require.True(t, scheduler.RunNextEvent(20))
	require.Equal(t, []string{"1 at 1", "4 at 1", "0 at 3", "2 at 3", "3 at 20"}, log)
}

func TestHashSchemeBindsTheScopeTheSignerAndTheMessage(t *testing.T) {
	scheme, managers := &HashScheme{}, GetGenesis().Current()
	otherCluster := lo.Must(certificate.NewManagers(certificate.Hash{1}, managers.Set()))
	otherEpoch := lo.Must(certificate.NewManagers(managers.ClusterID(), BuildManagerSet(2, GenesisOwners)))
	for _, checkpoint := range []certificate.Checkpoint{{}, {NextManagersHash: certificate.Hash{1}}} {
		vote := NewGenesisSigner(scheme, 1).SignBlockVote(checkpoint, nil)
		require.True(t, scheme.Verify(managers, 1, certificate.DomainBlockVote, vote.Checkpoint, vote.Signature))
		require.Equal(t, checkpoint.EndsEpoch(), managers.VerifySignature(1, certificate.DomainBlockVote, vote.Checkpoint, vote.Signature))
		require.False(t, scheme.Verify(otherCluster, 1, certificate.DomainBlockVote, vote.Checkpoint, vote.Signature))
		require.False(t, scheme.Verify(otherEpoch, 1, certificate.DomainBlockVote, vote.Checkpoint, vote.Signature))
		require.False(t, scheme.Verify(managers, 2, certificate.DomainBlockVote, vote.Checkpoint, vote.Signature))
		require.False(t, scheme.Verify(managers, 257, certificate.DomainBlockVote, vote.Checkpoint, vote.Signature))
		require.False(t, scheme.Verify(managers, 1, certificate.DomainProposal, vote.Checkpoint, vote.Signature))
		require.False(t, scheme.Verify(managers, 1, certificate.DomainBlockVote, vote.Checkpoint[1:], vote.Signature))
	}
}
