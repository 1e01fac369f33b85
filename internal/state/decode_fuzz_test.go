package state

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// FuzzDecodeCommand executes any bytes after a valid envelope at every level, and any decodable report with them.
func FuzzDecodeCommand(f *testing.F) {
	clusters, random := []*cluster{newClusterAtLevel(f, 1), newCluster(f)}, rand.New(rand.NewPCG(1, 2))
	for range 24 {
		operation, report := drawOperation(clusters[1], random).CloneVT(), &statepb.Report{Sequence: 1000}
		mutateMessage(operation.ProtoReflect(), random)
		mutateMessage(report.ProtoReflect(), random)
		f.Add(api.Encode(&api.Command{Operations: []*api.Operation{operation}}), api.Encode(report))
	}
	f.Fuzz(func(t *testing.T, commandSuffix, encodedReport []byte) {
		for _, base := range clusters {
			c := *base
			block := Block{Height: c.state.Height() + 1}
			encoded := slices.Concat(c.openSession("root").buildCommand().Signed.Command, commandSuffix)
			command, err := DecodeCommand(c.state.ClusterID(), &api.SignedCommand{Command: encoded})
			if err == nil {
				block.Commands = []*Command{command}
			}
			if report, err := DecodeReport(encodedReport, 1000); err == nil && GetReportLevel(encodedReport) <= c.state.ActiveFeatureLevel() {
				block.Reports = []Report{{Signer: 0, Body: report}, {Signer: 1, Body: report}, {Signer: 2, Body: report}}
			}
			_, effects := c.state.Execute(block)
			if len(effects.Results) > 0 && effects.Results[0].Code == codeApplied &&
				(command.fieldError != nil || command.schemaLevel > c.state.ActiveFeatureLevel()) {
				t.Fatalf("level %d applied %v, which has a field that it does not define", c.state.ActiveFeatureLevel(), command.Body)
			}
		}
	})
}

func FuzzReadSnapshot(f *testing.F) {
	f.Add(encodeSnapshot(f, newPopulatedCluster(f).state))
	f.Add(encodeSnapshot(f, newClusterAtLevel(f, 1).state))
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		state, err := ReadSnapshot(bytes.NewReader(snapshot))
		if err == nil && !bytes.Equal(encodeSnapshot(t, reloadState(t, state)), encodeSnapshot(t, state)) {
			t.Fatal("an accepted state changes when it is written and read again")
		}
	})
}
