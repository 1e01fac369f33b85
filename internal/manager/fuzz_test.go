package manager

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/manager/pool"
	"github.com/quorate/quorate/internal/manager/report"
	"github.com/quorate/quorate/internal/verify/fuzzing"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// FuzzValidatePayload mutates a payload, and the report in it before a manager signs that.
func FuzzValidatePayload(f *testing.F) {
	chain := managertest.NewChain(f)
	managers, command := chain.Trust.Current(), chain.SignCommand(0, &api.Command{Sequence: 1})
	manager := &Manager{clusterID: managers.ClusterID(), pool: pool.New(), reports: report.NewInbox()}
	manager.metrics = newMetrics(manager)
	encodePayload := func(report []byte) []byte {
		signed := &statepb.SignedReport{Report: report, Signature: chain.ManagerKeys[0].Sign(managers.Scope(certificate.DomainReport), report)}
		return api.Encode(&statepb.Payload{Reports: []*statepb.SignedReport{signed}, Commands: []*api.SignedCommand{command.Signed}})
	}
	report := api.Encode(&statepb.Report{Sequence: 2, UnresponsiveWorkers: []uint32{1}, StatusUpdates: []*statepb.TaskStatusUpdate{{TaskId: 1, Exited: true}}})
	f.Add(report, []byte{})
	f.Add(report, fuzzing.NewMask(encodePayload(report)))
	f.Fuzz(func(t *testing.T, report, mask []byte) {
		payload := encodePayload(report)
		if len(mask) > 0 {
			payload = fuzzing.ApplyMask(payload, mask)
		}
		block, _, err := manager.validatePayload(chain.State, managers, payload)
		if err != nil {
			return
		}
		if len(block.Commands) > 1 || len(block.Commands) == 1 && block.Commands[0].ID != command.ID {
			t.Fatalf("payload %x holds a forged or repeated command", payload)
		}
		block.Height = chain.State.Height() + 1
		if next, _ := chain.State.Execute(block); next.TimeMs() != chain.State.TimeMs() {
			t.Fatalf("the report %x of one manager moved cluster time", report)
		}
	})
}
