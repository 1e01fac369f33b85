package pool

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
)

func signLargeCommand(chain *managertest.Chain, sequence uint64, size int) *state.Command {
	operation := &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: strings.Repeat("x", size)}}}
	return chain.SignCommand(0, &api.Command{Sequence: sequence, Operations: []*api.Operation{operation}})
}

func TestLeaderHoldsBackALargeCommandUntilItsPeersHoldIt(t *testing.T) {
	const size = maxInlineSignerBytes + uploadBytesPerSecond
	for name, test := range map[string]struct {
		size, holderCount int
		age               time.Duration
		isSelected        bool
	}{
		"within the inline allowance": {MinLargeCommandBytes, 0, -time.Hour, true},
		"two holders":                 {size, 2, -time.Hour, false},
		"three holders":               {size, 3, -time.Hour, true},
		"overdue, one holder":         {size, 1, 1100 * time.Millisecond, false},
		"overdue, two holders":        {size, 2, 1100 * time.Millisecond, true},
		"peers that never announce":   {size, 0, maxUploadDelay + forwardingTimeout, true},
	} {
		pool, chain := newPool(t)
		large := signLargeCommand(chain, 1, test.size)
		for peer := range test.holderCount {
			pool.RecordAnnouncements(peer, []certificate.Hash{large.ID}, nil)
		}
		pool.Add([]*state.Command{large, signCommands(chain, 0, 2)[0], signCommands(chain, 1, 1)[0]}, nil, time.Now().Add(-test.age))
		expectedCount := 1
		if test.isSelected {
			expectedCount = 3
		}
		if count := len(pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes)); count != expectedCount {
			t.Errorf("%s: selected %d commands, expected %d", name, count, expectedCount)
		}
	}
}

func TestLargeCommandIsForwardedOnceToThePeersThatLackIt(t *testing.T) {
	pool, chain := newPool(t)
	large, start := signLargeCommand(chain, 1, 500<<10), time.Now()
	pool.Add([]*state.Command{large}, nil, start)
	pool.RecordAnnouncements(1, []certificate.Hash{large.ID}, nil)
	var counts [certificate.ManagerCount]int
	for elapsed := time.Duration(0); elapsed < largeForwardInterval; elapsed += forwardDelay {
		for peer, commands := range pool.ListLargeToForward(start.Add(elapsed)) {
			counts[peer] += len(commands) + len(pool.ListStalled(start.Add(elapsed)))
		}
	}
	if expected := [...]int{1, 0, 1, 1}; counts != expected {
		t.Errorf("the peers got %v copies, expected %v", counts, expected)
	}
}

func TestLargeCommandThatCanCommitIsForwardedOnlyIfItDoesNot(t *testing.T) {
	pool, chain := newPool(t)
	large, start := signLargeCommand(chain, 1, MinLargeCommandBytes), time.Now()
	pool.Add([]*state.Command{large}, nil, start)
	for peer := range 2 {
		pool.RecordAnnouncements(peer, []certificate.Hash{large.ID}, nil)
	}
	early, late := pool.ListLargeToForward(start.Add(forwardingTimeout))[2], pool.ListLargeToForward(start.Add(forwardingTimeout + forwardDelay))[2]
	if len(early) != 0 || len(late) != 1 {
		t.Errorf("forwarded %d commands early and %d late, expected 0 and 1", len(early), len(late))
	}
}

func TestRestoreCommandsUndoesOmitCommands(t *testing.T) {
	chain := managertest.NewChain(t)
	rapid.Check(t, func(t *rapid.T) {
		pool, payload, expectedCount := New(), &statepb.Payload{Reports: []*statepb.SignedReport{{Report: make([]byte, MinLargeCommandBytes)}, {Signer: 1}}}, 0
		pool.Install(chain.State)
		for index, size := range rapid.SliceOfN(rapid.SampledFrom([]int{1, MinLargeCommandBytes, 1 << 14}), 0, 6).Draw(t, "sizes") {
			command := signLargeCommand(chain, uint64(index+1), size)
			pool.Add([]*state.Command{command}, nil, time.Now())
			if payload.Commands = append(payload.Commands, command.Signed); size > 1 && rapid.Bool().Draw(t, "isAnnounced") {
				pool.RecordAnnouncements(1, []certificate.Hash{command.ID}, nil)
				expectedCount++
			}
		}
		shortened, omitted := pool.OmitCommands(1, api.Encode(payload))
		restored, _, err := pool.RestoreCommands(2, shortened, omitted)
		if err != nil || len(omitted) != expectedCount || !bytes.Equal(restored, api.Encode(payload)) {
			t.Fatalf("omitted %d commands and restored %d bytes with error %v, expected %d and the original %d", len(omitted), len(restored), err, expectedCount, payload.SizeVT())
		}
	})
}

func TestMissingCommandIsSentWholeTheNextTime(t *testing.T) {
	leader, chain := newPool(t)
	large := signLargeCommand(chain, 1, MinLargeCommandBytes)
	leader.Add([]*state.Command{large}, nil, time.Now())
	leader.RecordAnnouncements(1, []certificate.Hash{large.ID}, nil)
	payload := api.Encode(&statepb.Payload{Commands: []*api.SignedCommand{large.Signed}})
	shortened, omitted := leader.OmitCommands(1, payload)
	restored, missing, err := New().RestoreCommands(0, shortened, omitted)
	if restored != nil || len(missing) != 1 || err != nil {
		t.Fatalf("a restarted peer restored %d bytes and missed %d commands with error %v, expected one missing command", len(restored), len(missing), err)
	}
	leader.RecordAnnouncements(1, nil, []certificate.Hash{certificate.Hash(missing[0])})
	if resent, _ := leader.OmitCommands(1, payload); !bytes.Equal(resent, payload) {
		t.Errorf("the second copy has %d bytes, expected %d", len(resent), len(payload))
	}
}

func TestRestoreCommandsBoundsAFaultyPeer(t *testing.T) {
	pool, chain := newPool(t)
	large := signLargeCommand(chain, 1, api.MaxCommandBytes-1024)
	pool.Add([]*state.Command{large}, nil, time.Now())
	reference := &peerpb.OmittedCommand{Id: large.ID[:]}
	for peer, omitted := range [][]*peerpb.OmittedCommand{
		{{Id: []byte{1}}}, {{Offset: 3, Id: large.ID[:]}}, {{Offset: 2, Id: large.ID[:]}, reference}, {reference, reference, reference, reference},
	} {
		if _, _, err := pool.RestoreCommands(peer, []byte{1, 2}, omitted); err == nil {
			t.Errorf("case %d: got no error", peer)
		}
	}
	if payload, missing, _ := pool.RestoreCommands(3, nil, []*peerpb.OmittedCommand{reference}); payload != nil || len(missing) != 1 {
		t.Errorf("a command was restored more than %d times for one peer", maxRestoreCount)
	}
}

func TestLeaderHoldsBackEveryLargeCommandDuringABackoff(t *testing.T) {
	pool, chain := newPool(t)
	pool.SetBackingOff(true)
	large := signLargeCommand(chain, 1, MinLargeCommandBytes)
	pool.Add([]*state.Command{large}, nil, time.Now().Add(time.Hour))
	for peer := range certificate.ManagerCount {
		if isRunnable := pool.HasRunnable(chain.State, BulkWindowBytes); isRunnable != (peer == certificate.ManagerCount-1) {
			t.Fatalf("HasRunnable is %v after the announcements of %d peers", isRunnable, peer)
		}
		pool.RecordAnnouncements(peer, []certificate.Hash{large.ID}, nil)
	}
}
