package manager

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/manager/pool"
	"github.com/quorate/quorate/internal/state"
)

// newDetachedManager returns a manager with a pool and a report inbox, and without a replica.
func newDetachedManager(chain *managertest.Chain) *Manager {
	manager := &Manager{clusterID: chain.Trust.ClusterID(), pool: pool.New(), reports: newReportInbox()}
	manager.metrics = newMetrics(manager)
	manager.pool.Install(chain.State)
	return manager
}

// addUnknownFields appends fieldCount two-byte fields with a number that the message does not define.
func addUnknownFields(t *testing.T, message api.Message, fieldCount int) {
	if err := message.UnmarshalVT(bytes.Repeat([]byte{15 << 3, 0}, fieldCount)); err != nil {
		t.Fatal(err)
	}
}

func signReport(chain *managertest.Chain, signer int, encoded []byte) *api.SignedReport {
	signature := chain.ManagerKeys[signer].Sign(chain.Trust.Current().Scope(certificate.DomainReport), encoded)
	return &api.SignedReport{Signer: uint32(signer), Report: encoded, Signature: signature}
}

// checkOwnPayload fails the test unless a peer accepts the payload that leader builds, and returns its block.
func checkOwnPayload(t *testing.T, chain *managertest.Chain, leader *Manager) state.Block {
	t.Helper()
	payload := application{leader}.BuildPayload(&blockState{state: chain.State})
	block, _, err := newDetachedManager(chain).validatePayload(chain.State, chain.Trust.Current(), payload)
	if err != nil {
		t.Fatalf("an honest leader's payload is invalid: %v", err)
	}
	return block
}

func TestPaddedReportDoesNotInvalidateAnHonestPayload(t *testing.T) {
	chain := managertest.NewChain(t)
	leader := newDetachedManager(chain)
	for signer := range certificate.ManagerCount {
		signed := signReport(chain, signer, api.Encode(&api.Report{Sequence: 2}))
		if signer == 3 {
			addUnknownFields(t, signed, api.MaxMessageFields-8)
		}
		gossip := &api.Gossip{}
		if err := api.DecodeBounded(api.Encode(&api.Gossip{Report: signed}), gossip); err != nil {
			t.Fatal(err)
		}
		if err := leader.reports.addFromPeer(chain.Trust.Current(), gossip.Report); err != nil {
			t.Fatal(err)
		}
	}
	if block := checkOwnPayload(t, chain, leader); len(block.Reports) != certificate.ManagerCount {
		t.Errorf("the block has %d reports, expected %d", len(block.Reports), certificate.ManagerCount)
	}
}

func TestPaddedCommandDoesNotInvalidateAnHonestPayload(t *testing.T) {
	chain := managertest.NewChain(t)
	leader := newDetachedManager(chain)
	for signer := range chain.Keys {
		signed := chain.SignCommand(signer, &api.Command{Sequence: 1}).Signed
		addUnknownFields(t, signed, api.MaxMessageFields-8)
		command, err := state.DecodeCommand(leader.clusterID, signed)
		if err != nil {
			t.Fatal(err)
		}
		leader.pool.Add([]*state.Command{command}, nil, time.Now())
	}
	if block := checkOwnPayload(t, chain, leader); len(block.Commands) != len(chain.Keys) {
		t.Errorf("the block has %d commands, expected %d", len(block.Commands), len(chain.Keys))
	}
}

func TestPaddedPayloadIsInvalid(t *testing.T) {
	chain := managertest.NewChain(t)
	for name, selectPart := range map[string]func(*api.Payload) api.Message{
		"payload": func(payload *api.Payload) api.Message { return payload },
		"report":  func(payload *api.Payload) api.Message { return payload.Reports[0] },
		"command": func(payload *api.Payload) api.Message { return payload.Commands[0] },
	} {
		payload := &api.Payload{
			Reports:  []*api.SignedReport{signReport(chain, 1, api.Encode(&api.Report{Sequence: 2}))},
			Commands: []*api.SignedCommand{chain.SignCommand(0, &api.Command{Sequence: 1}).Signed},
		}
		addUnknownFields(t, selectPart(payload), 1)
		_, _, err := newDetachedManager(chain).validatePayload(chain.State, chain.Trust.Current(), api.Encode(payload))
		if err == nil || !strings.Contains(err.Error(), "no signature covers") {
			t.Errorf("padded %s: got error %v, expected one about unsigned bytes", name, err)
		}
	}
}
