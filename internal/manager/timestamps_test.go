package manager

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/manager/timestamp"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
)

// newChainWithExpiringKey gives the administrator with index 1 an expiry.
func newChainWithExpiringKey(t *testing.T, featureLevel uint32) (chain *managertest.Chain, expiresAtMs int64) {
	chain = managertest.NewChainAtLevel(t, featureLevel)
	expiresAtMs = chain.State.TimeMs() + 10_000
	chain.Apply(&api.Operation{Kind: &api.Operation_UpdateOperator{UpdateOperator: &api.UpdateOperator{Name: "admin-1", ExpiresAtMs: &expiresAtMs}}})
	return chain, expiresAtMs
}

func newTimestampSigner(chain *managertest.Chain, index int) timestamp.Signer {
	return timestamp.Signer{Managers: chain.Trust.Current(), Index: index, Key: chain.ManagerKeys[index]}
}

// The cluster time of the parent is before the expiry in every case, as in the first block after an outage.
func TestCommandOfAnExpiringKeyNeedsTimelyTimestampsOfTwoManagers(t *testing.T) {
	chain, expiresAtMs := newChainWithExpiringKey(t, state.FeatureLevel)
	command, other := chain.SignCommand(1, &api.Command{Sequence: 1}), chain.SignCommand(1, &api.Command{Sequence: 1, SignedAtMs: 1})
	signTimestamp := func(index int, clockMs int64, id certificate.Hash) *statepb.CommandTimestamp {
		return newTimestampSigner(chain, index).SignCommands(clockMs, []certificate.Hash{id})
	}
	own, timely := signTimestamp(0, expiresAtMs-1, command.ID), signTimestamp(1, expiresAtMs-1, command.ID)
	backdated, renamed, padded, truncated := signTimestamp(1, expiresAtMs, command.ID), own.CloneVT(), timely.CloneVT(), timely.CloneVT()
	backdated.ClockMs, renamed.Signer, truncated.CommandIds = expiresAtMs-1, 1, truncated.CommandIds[1:]
	addUnknownFields(t, padded, 1)
	type timestamps = []*statepb.CommandTimestamp
	for name, testCase := range map[string]struct {
		timestamps    timestamps
		expectedError string
	}{
		"two timely ones":        {timestamps{own, timely}, ""},
		"none":                   {nil, "lacks timestamps"},
		"only the leader's":      {timestamps{own}, "lacks timestamps"},
		"two of the leader":      {timestamps{own, signTimestamp(0, expiresAtMs-2, command.ID)}, "adds no signer"},
		"one at the expiry":      {timestamps{own, signTimestamp(1, expiresAtMs, command.ID)}, "adds no signer"},
		"one of another command": {timestamps{own, signTimestamp(1, expiresAtMs-1, other.ID)}, "adds no signer"},
		"a changed clock":        {timestamps{own, backdated}, "not signed by manager 1"},
		"a changed signer":       {timestamps{own, renamed}, "not signed by manager 1"},
		"padding":                {timestamps{own, padded}, "no signature covers"},
		"a truncated ID":         {timestamps{own, truncated}, "31 bytes of command_ids"},
	} {
		payload := api.Encode(&statepb.Payload{Commands: []*api.SignedCommand{command.Signed}, Timestamps: testCase.timestamps})
		if _, _, err := newDetachedManager(chain).validatePayload(chain.State, chain.Trust.Current(), payload); testCase.expectedError == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, testCase.expectedError, name)
		}
	}
}

// Release 0.5.0 refuses the field as padding.
func TestPayloadHasNoTimestampsAtLevel5(t *testing.T) {
	chain, expiresAtMs := newChainWithExpiringKey(t, 5)
	command, leader := chain.SignCommand(1, &api.Command{Sequence: 1}), application{newDetachedManager(chain)}
	leader.pool.Add([]*state.Command{command}, nil, time.Now())
	payload := &statepb.Payload{Commands: []*api.SignedCommand{command.Signed}}
	require.Equal(t, api.Encode(payload), leader.BuildPayload(&blockState{state: chain.State}))
	payload.Timestamps = append(payload.Timestamps, newTimestampSigner(chain, 0).SignCommands(expiresAtMs-1, []certificate.Hash{command.ID}))
	_, _, err := leader.validatePayload(chain.State, chain.Trust.Current(), api.Encode(payload))
	require.Error(t, err)
}

// timestampFixture has a leader with index 0 and a follower with index 1, whose clocks are before the expiry.
type timestampFixture struct {
	*managertest.Chain
	t                *testing.T
	leader, follower application
	expiresAtMs      int64
}

func newTimestampFixture(t *testing.T) *timestampFixture {
	fixture := &timestampFixture{t: t}
	fixture.Chain, fixture.expiresAtMs = newChainWithExpiringKey(t, state.FeatureLevel)
	for index, manager := range []*application{&fixture.leader, &fixture.follower} {
		manager.Manager = newDetachedManager(fixture.Chain)
		manager.pool.SetClock(func() time.Time { return time.UnixMilli(fixture.expiresAtMs - 1) })
		manager.getTimestampSigner = func() timestamp.Signer { return newTimestampSigner(fixture.Chain, index) }
	}
	return fixture
}

// forwardWork delivers the follower's next gossip for view, and returns the number of commands in its timestamp.
func (f *timestampFixture) forwardWork(view uint64) (stampedCount int) {
	encoded, _, _ := f.follower.ForwardWork(&blockState{state: f.State}, view, time.Now())
	gossip := &statepb.Gossip{}
	require.NoError(f.t, gossip.UnmarshalVT(encoded))
	if gossip.Timestamp != nil {
		f.leader.pool.AddTimestamp(1, gossip.Timestamp)
	}
	f.leader.pool.AddForwarded(f.follower.pool.FindVerified(gossip.Commands), time.Now())
	return len(gossip.Timestamp.GetCommandIds()) / len(certificate.Hash{})
}

// proposeCommands returns the commands of the leader's next payload, which must be valid.
func (f *timestampFixture) proposeCommands() []*state.Command {
	block, _, err := f.follower.validatePayload(f.State, f.Trust.Current(), f.leader.BuildPayload(&blockState{state: f.State}))
	require.NoError(f.t, err)
	require.Equal(f.t, len(block.Commands) > 0, f.leader.pool.HasRunnable(f.State, validity.MaxPayloadBytes))
	return block.Commands
}

func TestFollowerStampsItsBacklogOnceForEachLeader(t *testing.T) {
	const commandCount = 2*validity.MaxTimestampCommands + 10
	fixture := newTimestampFixture(t)
	var commands []*state.Command
	for index := range uint64(commandCount) {
		commands = append(commands, fixture.SignCommand(1, &api.Command{Sequence: index + 1}))
	}
	fixture.leader.pool.Add(commands[:10], nil, time.Now())
	fixture.follower.pool.Add(commands, nil, time.Now())
	require.Empty(t, fixture.proposeCommands())
	for _, view := range []uint64{4, 8} {
		// Each call also repeats the one command that it forwards.
		require.InDelta(t, commandCount+1, fixture.forwardWork(view)+fixture.forwardWork(view)+fixture.forwardWork(view), 1)
		require.Equal(t, 1, fixture.forwardWork(view))
		fixture.leader.pool.Add(commands, nil, time.Now())
		require.Len(t, fixture.proposeCommands(), commandCount)
	}
}

// In each case the follower times the leader, which a client or a faulty peer must not keep from proposing.
func TestLeaderProposesEachCommandThatAFollowerHasForwarded(t *testing.T) {
	for name, disturb := range map[string]func(*timestampFixture, *state.Command){
		"a conflicting command has reached only the leader": func(f *timestampFixture, _ *state.Command) {
			f.leader.pool.Add([]*state.Command{f.SignCommand(1, &api.Command{Sequence: 1})}, nil, time.Now())
			f.forwardWork(4)
		},
		"a peer sends late timestamps": func(f *timestampFixture, command *state.Command) {
			late := newTimestampSigner(f.Chain, 2).SignCommands(f.expiresAtMs, []certificate.Hash{command.ID})
			f.leader.pool.AddTimestamp(1, late)
			f.forwardWork(4)
			f.leader.pool.AddTimestamp(1, late)
		},
	} {
		t.Run(name, func(t *testing.T) {
			fixture := newTimestampFixture(t)
			command := fixture.SignCommand(1, &api.Command{Sequence: 1, SignedAtMs: 1})
			fixture.follower.pool.Add([]*state.Command{command}, nil, time.Now())
			disturb(fixture, command)
			require.Equal(t, []*state.Command{command}, fixture.proposeCommands())
		})
	}
}

func TestCommandIsForwardedAgainOnceItsKeyHasAnExpiry(t *testing.T) {
	fixture := newTimestampFixture(t)
	expiring := fixture.State
	fixture.Apply(&api.Operation{Kind: &api.Operation_UpdateOperator{UpdateOperator: &api.UpdateOperator{Name: "admin-1", ExpiresAtMs: new(int64)}}})
	fixture.follower.pool.Install(fixture.State)
	fixture.follower.pool.Add([]*state.Command{fixture.SignCommand(1, &api.Command{Sequence: 1})}, nil, time.Now())
	require.Zero(t, fixture.forwardWork(4))
	fixture.State = expiring
	require.Equal(t, 1, fixture.forwardWork(4))
	require.Len(t, fixture.proposeCommands(), 1)
}

func TestLeaderDropsCommandsThatLeaveNoRoomForTheirTimestamps(t *testing.T) {
	fixture := newTimestampFixture(t)
	command := fixture.SignCommand(1, &api.Command{Sequence: 1})
	fixture.follower.pool.Add([]*state.Command{command}, nil, time.Now())
	fixture.forwardWork(4)
	payload := &statepb.Payload{Commands: []*api.SignedCommand{command.Signed}, Reports: []*statepb.SignedReport{{}}}
	payload.Reports[0].Report = make([]byte, validity.MaxPayloadBytes-payload.SizeVT()-20)
	fixture.leader.addTimestamps(fixture.State, payload)
	require.Empty(t, payload.Commands)
	require.Empty(t, payload.Timestamps)
}

// For each command, a faulty follower sends a backdated timestamp that is padded to the limit of IDs.
func TestPaddedTimestampsDoNotEnlargeABlock(t *testing.T) {
	fixture := newTimestampFixture(t)
	var commands []*state.Command
	for index := range uint64(10) {
		commands = append(commands, fixture.SignCommand(1, &api.Command{Sequence: index + 1}))
	}
	fixture.leader.pool.Add(commands, nil, time.Now())
	fixture.follower.pool.Add(commands, nil, time.Now())
	fixture.forwardWork(4)
	for _, command := range commands {
		padded := slices.Repeat([]certificate.Hash{command.ID}, validity.MaxTimestampCommands)
		fixture.leader.pool.AddTimestamp(1, newTimestampSigner(fixture.Chain, 3).SignCommands(1, padded))
	}
	require.Len(t, fixture.proposeCommands(), len(commands))
	payload := &statepb.Payload{}
	require.NoError(t, payload.UnmarshalVT(fixture.leader.BuildPayload(&blockState{state: fixture.State})))
	timestampBytes := (&statepb.Payload{Timestamps: payload.Timestamps}).SizeVT()
	require.Less(t, timestampBytes, 1000, "bytes of timestamps for %d commands", len(commands))
}

// The leader proposes before the timestamp of an honest follower arrives.
func TestLeaderOmitsTheUnusedIDsOfItsOnlyTimestamp(t *testing.T) {
	fixture := newTimestampFixture(t)
	command := fixture.SignCommand(1, &api.Command{Sequence: 1})
	fixture.leader.pool.Add([]*state.Command{command}, nil, time.Now())
	padded := lo.Times(validity.MaxTimestampCommands, func(index int) certificate.Hash { return certificate.Hash{byte(index)} })
	padded[40] = command.ID
	fixture.leader.pool.AddTimestamp(1, newTimestampSigner(fixture.Chain, 3).SignCommands(1, padded))
	require.Len(t, fixture.proposeCommands(), 1)
	payload := &statepb.Payload{}
	require.NoError(t, payload.UnmarshalVT(fixture.leader.BuildPayload(&blockState{state: fixture.State})))
	require.Less(t, payload.Timestamps[0].SizeVT(), 320)
	require.ErrorContains(t, fixture.leader.receiveTimestamp(3, payload.Timestamps[0]), "no omitted IDs")
}

// An honest leader omits a command that panics, and a follower never holds a peer's timestamp for it.
func TestFollowerScreensACommandOfAnExpiringKey(t *testing.T) {
	fixture := newTimestampFixture(t)
	follower := fixture.follower
	follower.config.Logger = slog.New(slog.DiscardHandler)
	follower.config.InspectExecution = func(block state.Block, _ *state.State, _ *state.Effects) {
		if len(block.Commands) > 0 {
			panic("injected")
		}
	}
	follower.screening.endsAt = time.Now().Add(time.Hour)
	follower.pool.Add([]*state.Command{fixture.SignCommand(1, &api.Command{Sequence: 1})}, nil, time.Now())
	_, oldest, _ := follower.ForwardWork(&blockState{state: fixture.State}, 4, time.Now())
	require.Zero(t, oldest, "the time from which the leader is timed")
}
