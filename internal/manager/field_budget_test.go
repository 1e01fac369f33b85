package manager

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/validity"
)

func TestLeaderCountsFieldsAtTheLevelOfTheCluster(t *testing.T) {
	const groupCount = 3500
	chain := managertest.NewChainAtLevel(t, 2)
	spec := &api.ServiceSpec{Task: &api.TaskSpec{Container: &api.ContainerSpec{Groups: make([]string, groupCount)}}}
	// Field 50, move_task, with the wire type of an integer is unknown at level 2 and malformed from level 3.
	malformed := &api.Operation{}
	malformed.ProtoReflect().SetUnknown([]byte{0x90, 0x03, 0})
	operations := []*api.Operation{{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}, malformed}
	var commands []*state.Command
	for sequence := range uint64(validity.MaxPayloadFields/groupCount + 10) {
		commands = append(commands, chain.SignCommand(0, &api.Command{Sequence: sequence + 1, Operations: operations}))
	}
	leader := newDetachedManager(chain)
	require.Len(t, leader.pool.Add(commands, nil, time.Now()), len(commands))

	block := checkOwnPayload(t, chain, leader)
	require.Len(t, block.Commands, validity.MaxPayloadFields/chain.State.CountFields(commands[0]))
	require.True(t, isBlockFull(chain.State, block.Commands, 0))
}
