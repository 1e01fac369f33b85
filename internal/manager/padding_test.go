package manager

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/manager/pool"
	"github.com/quorate/quorate/internal/manager/report"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
)

// newDetachedManager returns a manager with a pool and a report inbox, and without a replica.
func newDetachedManager(chain *managertest.Chain) *Manager {
	manager := &Manager{clusterID: chain.Trust.ClusterID(), pool: pool.New(), reports: report.NewInbox()}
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

func signReport(chain *managertest.Chain, signer int, encoded []byte) *statepb.SignedReport {
	signature := chain.ManagerKeys[signer].Sign(chain.Trust.Current().Scope(certificate.DomainReport), encoded)
	return &statepb.SignedReport{Signer: uint32(signer), Report: encoded, Signature: signature}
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
		signed := signReport(chain, signer, api.Encode(&statepb.Report{Sequence: 2}))
		if signer == 3 {
			addUnknownFields(t, signed, api.MaxMessageFields-8)
		}
		gossip := &statepb.Gossip{}
		if err := api.DecodeBounded(api.Encode(&statepb.Gossip{Report: signed}), gossip); err != nil {
			t.Fatal(err)
		}
		if err := leader.reports.AddFromPeer(chain.Trust.Current(), gossip.Report); err != nil {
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
	for name, selectPart := range map[string]func(*statepb.Payload) api.Message{
		"payload": func(payload *statepb.Payload) api.Message { return payload },
		"report":  func(payload *statepb.Payload) api.Message { return payload.Reports[0] },
		"command": func(payload *statepb.Payload) api.Message { return payload.Commands[0] },
	} {
		payload := &statepb.Payload{
			Reports:  []*statepb.SignedReport{signReport(chain, 1, api.Encode(&statepb.Report{Sequence: 2}))},
			Commands: []*api.SignedCommand{chain.SignCommand(0, &api.Command{Sequence: 1}).Signed},
		}
		addUnknownFields(t, selectPart(payload), 1)
		_, _, err := newDetachedManager(chain).validatePayload(chain.State, chain.Trust.Current(), api.Encode(payload))
		if err == nil || !strings.Contains(err.Error(), "no signature covers") {
			t.Errorf("padded %s: got error %v, expected one about unsigned bytes", name, err)
		}
	}
}

// signDenseCommands returns the first commands of a session, each with almost the largest number of fields.
// Those are not operations, whose own limit would end the block first.
func signDenseCommands(chain *managertest.Chain, count uint64) (commands []*state.Command, signed []*api.SignedCommand) {
	for sequence := range count {
		command := chain.SignCommand(0, &api.Command{Sequence: sequence + 1, Preconditions: &api.Preconditions{Stacks: make([]string, api.MaxMessageFields-16)}})
		commands, signed = append(commands, command), append(signed, command.Signed)
	}
	return commands, signed
}

func TestFieldsOfAPayloadAreBoundedTogether(t *testing.T) {
	chain := managertest.NewChain(t)
	commands, signed := signDenseCommands(chain, 3)
	leader := newDetachedManager(chain)
	// The leader no longer waits for its peers to announce commands of this age.
	leader.pool.Add(commands, nil, time.Now().Add(-time.Minute))
	if block := checkOwnPayload(t, chain, leader); len(block.Commands) != 2 || !isBlockFull(chain.State, block.Commands, 0) {
		t.Errorf("the block has %d commands, expected a full block of 2", len(block.Commands))
	}
	for _, verifier := range []*Manager{leader, newDetachedManager(chain)} {
		_, _, err := verifier.validatePayload(chain.State, chain.Trust.Current(), api.Encode(&statepb.Payload{Commands: signed}))
		if err == nil || !strings.Contains(err.Error(), "more than 262144 fields") {
			t.Errorf("got error %v, expected one about the number of fields", err)
		}
	}
}

func TestForgedCommandStopsTheDecodingOfItsMessage(t *testing.T) {
	chain := managertest.NewChain(t)
	_, signed := signDenseCommands(chain, 1)
	forged := &api.SignedCommand{Command: signed[0].Command, Signature: make([]byte, 64)}
	undecodable := &api.SignedCommand{Command: []byte{0xff}}
	manager := newDetachedManager(chain)
	manager.resources, manager.states = newResources(nil), statestore.New()
	manager.states.Publish(&statestore.Committed{State: chain.State})
	err := manager.admitPeerCommands(1, []*api.SignedCommand{forged, forged, undecodable})
	if err == nil || !strings.Contains(err.Error(), "is not signed by") {
		t.Errorf("got error %v, expected one about the signature", err)
	}
}

func TestReportFieldsAreCountedBeforeDecoding(t *testing.T) {
	chain := managertest.NewChain(t)
	fullStatusUpdate := &statepb.TaskStatusUpdate{TaskId: 1 << 60, Started: true, Healthy: true, Exited: true, ExitCode: -1, Message: "failed"}
	largest := &statepb.Report{
		Sequence: 2, ClockMs: 1, FeatureLevel: 1, Height: 1, StatusUpdates: slices.Repeat([]*statepb.TaskStatusUpdate{fullStatusUpdate}, validity.MaxReportStatusUpdates),
		UnresponsiveWorkers: make([]uint32, validity.MaxReportWorkers), ResponsiveWorkers: make([]uint32, validity.MaxReportWorkers),
	}
	if _, err := report.NewInbox().Verify(chain.Trust.Current(), signReport(chain, 1, api.Encode(largest))); err != nil {
		t.Errorf("the largest honest report: %v", err)
	}
	dense := &statepb.Report{StatusUpdates: make([]*statepb.TaskStatusUpdate, validity.MaxReportBytes/4)}
	if _, err := report.NewInbox().Verify(chain.Trust.Current(), signReport(chain, 1, api.Encode(dense))); err == nil || !strings.Contains(err.Error(), "fields") {
		t.Errorf("got error %v, expected one about the number of fields", err)
	}
}

func TestReportWithAnUnknownFieldIsInvalid(t *testing.T) {
	chain := managertest.NewChain(t)
	for messageName, selectMessage := range map[string]func(*statepb.Report) api.Message{
		"Report":           func(report *statepb.Report) api.Message { return report },
		"TaskStatusUpdate": func(report *statepb.Report) api.Message { return report.StatusUpdates[0] },
	} {
		report := &statepb.Report{Sequence: 2, StatusUpdates: []*statepb.TaskStatusUpdate{{TaskId: 1, Started: true}}}
		addUnknownFields(t, selectMessage(report), 1)
		signed, manager := signReport(chain, 1, api.Encode(report)), newDetachedManager(chain)
		gossipError := manager.reports.AddFromPeer(chain.Trust.Current(), signed)
		_, _, payloadError := manager.validatePayload(chain.State, chain.Trust.Current(), api.Encode(&statepb.Payload{Reports: []*statepb.SignedReport{signed}}))
		expected := "field 15 of " + messageName + " is unknown"
		for _, err := range []error{gossipError, payloadError} {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("got error %v, expected one that contains %q", err, expected)
			}
		}
		if block := checkOwnPayload(t, chain, manager); len(block.Reports) != 0 {
			t.Errorf("the block has %d reports, expected 0", len(block.Reports))
		}
	}
}
