package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/verify/consensustest/ledger"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// salvageAt runs the cluster for up to a second, until manager index has a result for blocks.
func (c *cluster) salvageAt(index int, blocks ...*api.VotedBlock) (salvage consensus.Salvage, err error) {
	for range time.Second / tick {
		if salvage, err = c.members[index].SalvageBlocks(c.GetTime(), blocks); err == nil {
			break
		}
		c.runTick()
	}
	return salvage, err
}

func nameVotedBlock(t *testing.T, voter uint32, encoded []byte) *api.VotedBlock {
	header, err := certificate.DecodeHeader(encoded)
	require.NoError(t, err)
	hash := certificate.HashHeader(encoded)
	return &api.VotedBlock{Voter: voter, View: header.View, Height: header.Height, Hash: hash[:]}
}

func TestManagerThatDoesNotVoteSalvagesBothBranchesOfATie(t *testing.T) {
	c := newCluster(t)
	first, conflicting := c.proposeFirst(1), c.proposeFirst(2)
	c.members[0].SetVoting(false)
	c.deliverNow(faulty, 2, &peerpb.PeerMessage{Block: first.Block})
	c.deliverNow(faulty, 3, &peerpb.PeerMessage{Block: conflicting.Block})
	c.restartMember(3)
	require.Equal(t, [][]byte{conflicting.Header.Header}, c.members[3].ListVotedHeaders())

	salvage, err := c.salvageAt(0, nameVotedBlock(t, 2, first.Header.Header), nameVotedBlock(t, 3, conflicting.Header.Header))
	require.NoError(t, err)
	require.Equal(t, first.checkpoint.StateHash, salvage.State.(*ledger.State).Hash)
	require.Len(t, salvage.Branches, 2)
	require.Len(t, salvage.Branches[1], 1)
	require.Equal(t, conflicting.checkpoint.StateHash, salvage.Branches[1][0].StateHash)
	require.Empty(t, c.members[0].journal, "the salvage has signed something")
}

// Such a block could bypass a commit.
func TestSalvageRefusesAnUnjustifiedBlockOfALaterView(t *testing.T) {
	c := newCluster(t)
	header, err := certificate.DecodeHeader(c.proposeFirst(1).Header.Header)
	require.NoError(t, err)
	header.View = forge.FindOwnView(c.members[faulty].signer, 10)
	unjustified := c.members[faulty].signer.SignProposal(header, nil, &peerpb.Justification{View: 1})
	c.members[0].SetVoting(false)
	c.members[2].isDown, c.members[3].isDown = true, true
	c.sendMessage(faulty, &peerpb.PeerMessage{FetchedBlocks: []*peerpb.Block{unjustified}}, 50*time.Millisecond, 0)
	_, err = c.salvageAt(0, nameVotedBlock(t, faulty, unjustified.Header.Header))
	require.ErrorIs(t, err, consensus.ErrSalvagePending)
}
