package manager

import (
	"strings"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/manager/pool"
	"github.com/quorate/quorate/internal/manager/report"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
)

// A manager that holds the genuine messages must reach the same result as one that holds none.
func TestPayloadValidityDoesNotDependOnThePool(t *testing.T) {
	chain := managertest.NewChain(t)
	managers := chain.Trust.Current()
	var commands []*state.Command
	var signed []*api.SignedCommand
	for sequence := range uint64(validity.MaxSignerCommandsPerBlock + 2) {
		commands = append(commands, chain.SignCommand(0, &api.Command{Sequence: sequence + 1}))
		signed = append(signed, commands[sequence].Signed)
	}
	chain.Execute(state.Block{Commands: commands[:1]})
	signReport := func(signer, key int, sequence uint64) *statepb.SignedReport {
		encoded := api.Encode(&statepb.Report{Sequence: sequence})
		return &statepb.SignedReport{
			Signer: uint32(signer), Report: encoded,
			Signature: chain.ManagerKeys[key].Sign(managers.Scope(certificate.DomainReport), encoded),
		}
	}
	honestReport := signReport(1, 1, 2)

	for _, testCase := range []struct {
		name          string
		reports       []*statepb.SignedReport
		commands      []*api.SignedCommand
		expectedError string
	}{
		{name: "empty"},
		{name: "honest", reports: []*statepb.SignedReport{honestReport}, commands: signed[1 : len(signed)-1]},
		{name: "replayed command", commands: signed[:1], expectedError: "not the next one"},
		{name: "swapped commands", commands: []*api.SignedCommand{signed[2], signed[1]}, expectedError: "not the next one"},
		{name: "repeated command", commands: []*api.SignedCommand{signed[1], signed[1]}, expectedError: "not the next one"},
		{name: "signer over its share", commands: signed[1:], expectedError: "more than 256 commands"},
		{
			name: "another command's signature", expectedError: "is not signed by",
			commands: []*api.SignedCommand{{Command: signed[1].Command, Signature: signed[2].Signature}},
		},
		{name: "replayed report", reports: []*statepb.SignedReport{signReport(1, 1, 1)}, expectedError: "expected more than 1"},
		{name: "repeated report", reports: []*statepb.SignedReport{honestReport, honestReport}, expectedError: "ascending order"},
		{name: "forged report", reports: []*statepb.SignedReport{signReport(1, 2, 2)}, expectedError: "not signed by manager 1"},
		{name: "signer out of range", reports: []*statepb.SignedReport{signReport(4, 2, 2)}, expectedError: "not signed by manager 4"},
	} {
		for _, holdsMessages := range []bool{false, true} {
			manager := &Manager{clusterID: managers.ClusterID(), pool: pool.New(), reports: report.NewInbox()}
			manager.metrics = newMetrics(manager)
			if holdsMessages {
				manager.pool.Install(chain.State)
				manager.pool.Add(commands, nil, time.Now())
				if err := manager.reports.AddFromPeer(managers, honestReport); err != nil {
					t.Fatal(err)
				}
			}
			_, _, err := manager.validatePayload(chain.State, managers, api.Encode(&statepb.Payload{Reports: testCase.reports, Commands: testCase.commands}))
			if (err == nil) != (testCase.expectedError == "") || err != nil && !strings.Contains(err.Error(), testCase.expectedError) {
				t.Errorf("%s (holdsMessages %t): got error %v, expected %q", testCase.name, holdsMessages, err, testCase.expectedError)
			}
		}
	}
}
