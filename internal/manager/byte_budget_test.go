package manager

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/manager/pool"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
)

func signPaddedCommand(chain *managertest.Chain, signer int, sequence uint64, byteCount int) *state.Command {
	scale := &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: strings.Repeat("x", byteCount)}}
	return chain.SignCommand(signer, &api.Command{Sequence: sequence, Operations: []*api.Operation{{Kind: scale}}})
}

func advanceClock(chain *managertest.Chain, duration time.Duration) {
	var reports []state.Report
	for signer := range certificate.ManagerCount {
		reports = append(reports, state.Report{Signer: signer, Body: &statepb.Report{
			Sequence: chain.State.GetReportSequence(signer) + 1, Height: chain.State.Height(), ClockMs: chain.State.TimeMs() + duration.Milliseconds(),
		}})
	}
	chain.Execute(state.Block{Reports: reports})
}

func TestOneKeyGetsOnlyItsByteBudgetFromAnyLeader(t *testing.T) {
	chain := managertest.NewChain(t)
	leader := newDetachedManager(chain)
	// This leaves room for a whole payload in the bulk window, so that only the byte budget binds.
	leader.committedLargeBytes.Store(validity.MaxPayloadBytes)
	var commands []*state.Command
	for sequence := range uint64(10) {
		commands = append(commands, signPaddedCommand(chain, 0, sequence+1, 1_000_000))
	}
	leader.pool.Add(commands, nil, time.Now().Add(-time.Minute))
	requireBlock := func(expectedCount int) {
		t.Helper()
		block := checkOwnPayload(t, chain, leader)
		if hasWork := leader.pool.HasRunnable(chain.State, pool.BulkWindowBytes); len(block.Commands) != expectedCount || hasWork != (expectedCount > 0) {
			t.Fatalf("the block has %d commands and HasRunnable is %t, expected %d commands", len(block.Commands), hasWork, expectedCount)
		}
		chain.Execute(block)
	}
	requireBlock(6)

	// The seventh command overdraws the budget, and the eighth is invalid after it.
	overdrawn := api.Encode(&statepb.Payload{Commands: []*api.SignedCommand{commands[6].Signed, commands[7].Signed}})
	if _, _, err := leader.validatePayload(chain.State, chain.Trust.Current(), overdrawn); err == nil || !strings.Contains(err.Error(), "beyond the budget") {
		t.Errorf("got error %v, expected one about the budget", err)
	}
	requireBlock(1)
	requireBlock(0)

	leader.pool.Add([]*state.Command{signPaddedCommand(chain, 1, 1, 1_000_000)}, nil, time.Now().Add(-time.Minute))
	requireBlock(1)
	for range 3 {
		advanceClock(chain, time.Second)
		requireBlock(1)
		requireBlock(0)
	}
}

func TestEveryCommandOfCompetingSessionsGetsIntoAValidBlock(t *testing.T) {
	const signerCount, sessionCount, sequenceCount = 2, 4, 5
	for seed := range uint64(3) {
		chain, random := managertest.NewChain(t), rand.New(rand.NewPCG(seed, 0))
		leader, pendingCount := newDetachedManager(chain), 0
		for index := range signerCount * sessionCount * sequenceCount {
			signer, session := index%signerCount, index/signerCount%sessionCount
			byteCount := []int{10, state.FreeCommandBytes, 100_000, 2_000_000}[random.IntN(4)]
			body := signPaddedCommand(chain, signer, uint64(index/signerCount/sessionCount+1), byteCount).Body
			body.SessionId[0] = byte(session)
			command, err := state.DecodeCommand(chain.Trust.ClusterID(), certificate.SignCommand(chain.Keys[signer], body))
			require.NoError(t, err)
			require.NotEmpty(t, leader.pool.Add([]*state.Command{command}, nil, time.Now().Add(-time.Minute)))
			pendingCount++
		}
		// The budgets cover all commands within sessionCount * sequenceCount * 2 s.
		for startMs := chain.State.TimeMs(); pendingCount > 0; advanceClock(chain, time.Duration(1+random.IntN(1000))*time.Millisecond) {
			require.Less(t, chain.State.TimeMs()-startMs, int64(sessionCount*sequenceCount*2000), "seed %d: %d commands still wait", seed, pendingCount)
			block := checkOwnPayload(t, chain, leader)
			require.Len(t, chain.Execute(block).Results, len(block.Commands))
			pendingCount -= len(block.Commands)
		}
	}
}

// Otherwise a client could get an honest leader deposed, by spending its own budget.
func TestLeaderIsNotTimedOnACommandThatWaitsForTheByteBudget(t *testing.T) {
	chain := managertest.NewChain(t)
	follower, start := newDetachedManager(chain), time.Now()
	for sequence := range uint64(6) {
		chain.Execute(state.Block{Commands: []*state.Command{signPaddedCommand(chain, 0, sequence+1, 1_000_000)}})
	}
	follower.pool.Install(chain.State)
	follower.pool.Add([]*state.Command{signPaddedCommand(chain, 0, 7, 4000)}, nil, start)
	for index, expectedSeconds := range []time.Duration{0, 1, 1} {
		if index == 2 {
			advanceClock(chain, 2*time.Second)
		}
		_, oldest, _ := application{follower}.ForwardWork(&blockState{state: chain.State}, 1, start.Add(time.Duration(index)*time.Second))
		if expected := start.Add(expectedSeconds * time.Second); !oldest.Equal(expected) {
			t.Errorf("call %d times the leader from %v after the start, expected %v", index, oldest.Sub(start), expected.Sub(start))
		}
	}
}
