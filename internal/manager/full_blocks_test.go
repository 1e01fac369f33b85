package manager

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/validity"
)

func TestLeaderThatFillsItsBlocksIsTimedForACensoredCommand(t *testing.T) {
	const termLength = 10 * time.Second
	chain, start := managertest.NewChain(t), time.Now()
	follower := application{newDetachedManager(chain)}
	follower.pool.Add([]*state.Command{chain.SignCommand(1, &api.Command{Sequence: 1})}, nil, start)
	var timedFrom time.Time
	for elapsed := time.Duration(0); elapsed <= termLength; elapsed += 20 * time.Millisecond {
		_, timedFrom, _ = follower.ForwardWork(&blockState{state: chain.State, isFull: true}, 1, start.Add(elapsed))
		require.False(t, timedFrom.IsZero(), "the command is not pending")
	}
	require.Equal(t, maxFullBlockDelay, timedFrom.Sub(start))

	for _, honest := range []*blockState{
		{state: chain.State, isFull: true, isFirstRoundFull: true},
		{state: chain.State, isFull: true, includedSigners: map[certificate.PublicKey]bool{chain.Keys[1].Public(): true}},
	} {
		_, timedFrom, _ = follower.ForwardWork(honest, 1, start.Add(termLength))
		require.Equal(t, termLength, timedFrom.Sub(start))
	}
}

func TestOnlyTheFirstCommandOfEachSignerDisplacesOtherSigners(t *testing.T) {
	chain := managertest.NewChain(t)
	signed := &api.SignedCommand{Command: make([]byte, validity.MaxPayloadBytes/4)}
	for signerCount, expectsFull := range map[int]bool{2: false, 3: true} {
		var commands []*state.Command
		for index := range 3 {
			commands = append(commands, &state.Command{Signed: signed, Signer: certificate.PublicKey{byte(index % signerCount)}})
		}
		signers, isFull := describeFirstRound(chain.State, commands, len(commands)*signed.SizeVT())
		require.Len(t, signers, signerCount)
		require.Equal(t, expectsFull, isFull, "%d signers", signerCount)
	}
}
