package adversary

import (
	"encoding/json"
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

var start = time.Unix(1e9, 0)

func getTime(offsetMs Milliseconds) time.Time { return start.Add(offsetMs.Duration()) }

// newTestFilter returns the filter of manager 1, and its first block of view 1.
func newTestFilter(strategy Strategy) (*Filter, *peerpb.PeerMessage) {
	signer := consensustest.NewGenesisSigner(consensus.Ed25519{}, 1)
	return NewFilter(strategy, signer, start), &peerpb.PeerMessage{Block: signer.SignProposal(certificate.Header{View: 1, Height: 1, IsOpen: true}, nil, nil)}
}

func TestDelaysOfABlockAddUp(t *testing.T) {
	strategy := Strategy{HonestFor: 1000, Leader: Leader{FirstBlockDelay: 3, BurstPeriod: 1000, BurstLength: 100}}
	strategy.Peers[0].Delays.Block, strategy.Peers[2].IsExemptFromBursts, strategy.Peers[3].Delays.Block = 20, true, Never
	filter, message := newTestFilter(strategy)
	for _, test := range []struct {
		to           int
		at, expected Milliseconds
	}{{0, 0, 0}, {3, 950, 0}, {0, 1000, 23}, {0, 1960, 63}, {2, 1960, 3}, {3, 1960, Never}} {
		if sent := filter.FilterMessage(getTime(test.at), test.to, message); len(sent) != 1 || sent[0].Delay != test.expected.Duration() || sent[0].IsForged {
			t.Errorf("at %v ms manager %d gets %+v, expected the genuine block after %v ms", test.at, test.to, sent, test.expected)
		}
	}
}

func TestForkGivesEachPeerAnotherSignedHeader(t *testing.T) {
	filter, message := newTestFilter(Strategy{Leader: Leader{Failure: Fork}})
	headers := map[string]bool{}
	for _, to := range []int{0, 2, 3} {
		signed := filter.FilterMessage(start, to, message)[0].Message.Block.Header
		if headers[string(signed.Header)] = true; !filter.signer.Managers.VerifySignature(1, certificate.DomainProposal, signed.Header, signed.Signature) {
			t.Errorf("the header for manager %d has an invalid signature", to)
		}
	}
	if len(headers) != 3 {
		t.Errorf("the peers got %d different headers, expected 3", len(headers))
	}
}

func TestPongIsDelayedAndNeverAdvanced(t *testing.T) {
	for roundTripError, expected := range map[Milliseconds]Milliseconds{10: 10, -10: 0} {
		filter, _ := newTestFilter(Strategy{Peers: [4]Peer{{RoundTripError: roundTripError}}})
		sent := filter.FilterMessage(start, 0, &peerpb.PeerMessage{Pong: 7})[0]
		if sent.Message.Pong != 7 || sent.Delay != expected.Duration() {
			t.Errorf("an error of %v ms gives %+v, expected the nonce 7 after %v ms", roundTripError, sent, expected)
		}
	}
}

func TestCommandsAreSelectedByRegionOperatorAndDigest(t *testing.T) {
	filter, _ := newTestFilter(Strategy{Commands: Commands{Delays: [4]Milliseconds{2: 7}, OperatorRank: 3, ExemptPercent: 50}})
	for _, test := range []struct {
		region, rank int
		digest       uint32
		expected     Milliseconds
	}{{2, 3, math.MaxUint32, 7}, {1, 3, math.MaxUint32, 0}, {2, 1, math.MaxUint32, 0}, {2, 3, 1 << 30, 0}} {
		if delay := filter.GetCommandDelay(start, test.region, test.rank, test.digest); delay != test.expected.Duration() {
			t.Errorf("the delay of %+v is %v", test, delay)
		}
	}
}

func TestStrategySurvivesItsFile(t *testing.T) {
	saved, path := NewWithholdingStrategy(), filepath.Join(t.TempDir(), "strategy.json")
	saved.Leader.Failure, saved.Client.Recipients[2] = Resign, true
	require.NoError(t, saved.Save(path))
	if loaded, err := LoadStrategy(path); err != nil || *loaded != saved {
		t.Errorf("loaded %+v (error %v), expected %+v", loaded, err, saved)
	}
}

func TestInvalidStrategyIsRefused(t *testing.T) {
	for encoded, expected := range map[string]string{
		`{"leader":{"overstay":true}}`:           `unknown field "overstay"`,
		`{"leader":{"failure":"crash"}}`:         `"crash"`,
		`{"peers":[{"delays_ms":{"block":-2}}]}`: "delays_ms of the strategy is -2",
		`{"client":{"command_bytes":3000000}}`:   "client.command_bytes",
		`{"honest_for_ms":1e300}`:                "honest_for_ms",
	} {
		if err := json.Unmarshal([]byte(encoded), &Strategy{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gives the error %v, expected one with %q", encoded, err, expected)
		}
	}
}
