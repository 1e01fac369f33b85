package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// fixedApplication returns execution for every block, and records the commits.
type fixedApplication struct {
	consensus.Application[string, *int]
	execution consensus.Execution[string, *int]
	commits   []consensus.Committed[string, *int]
}

func (a *fixedApplication) Execute(string, *certificate.Managers, uint64, []byte) (consensus.Execution[string, *int], error) {
	return a.execution, nil
}

func (a *fixedApplication) Commit(blocks []consensus.Committed[string, *int]) { a.commits = blocks }

func TestErasedApplicationCommitsWhatItExecuted(t *testing.T) {
	typed := &fixedApplication{execution: consensus.Execution[string, *int]{
		State: "after", StateHash: certificate.Hash{1}, AssignmentsRoot: certificate.Hash{2}, ResultsRoot: certificate.Hash{3},
		NextManagers: &api.ManagerSet{Epoch: 2}, ReplayWeight: 4, AuthorCosts: [...]time.Duration{5, 6, 7, 8}, EstimatedCost: 10, IsSaturated: true, Effects: new(9),
	}}
	erased := consensus.EraseTypes(typed)
	execution, err := erased.Execute("before", nil, 1, nil)
	require.NoError(t, err)
	require.Equal(t, typed.execution.StateHash, execution.StateHash)
	require.Equal(t, typed.execution.AssignmentsRoot, execution.AssignmentsRoot)

	checkpoint, proof, block := certificate.Checkpoint{Height: 1}, &api.CheckpointProof{}, &peerpb.Block{}
	erased.Commit([]consensus.OpaqueCommitted{
		{Checkpoint: checkpoint, Proof: proof, Execution: execution, PayloadBytes: 10, Block: block},
		{Execution: consensus.OpaqueExecution{State: execution.State}},
	})
	require.Equal(t, []consensus.Committed[string, *int]{
		{Checkpoint: checkpoint, Proof: proof, Execution: typed.execution, PayloadBytes: 10, Block: block},
		{Execution: consensus.Execution[string, *int]{State: "after"}},
	}, typed.commits)
}
