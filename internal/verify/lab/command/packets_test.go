package command

import (
	"os"
	"strings"
	"testing"

	"github.com/quorate/quorate/internal/verify/prerequisite"
	"github.com/quorate/quorate/internal/verify/release"
)

func runOnLossyNetwork(t *testing.T, flags string) {
	if os.Geteuid() != 0 {
		prerequisite.SkipMissing(t, "network namespaces need root")
	}
	directory := t.TempDir()
	runLab(t, directory, "generate trace.jsonl --preset small --duration 4s "+
		"--fault partition:region:west@500ms+1s --fault partition:workers:east-0@1s+1s --fault kill:manager:3@2s+500ms")
	runLab(t, directory, "run trace.jsonl --no-pin --report report.json --packets --loss 1 --jitter 5ms --manager-bandwidth 80 "+flags)
	// No region is closer than 25 ms to the managers of a commit and back.
	if report := loadReport(t, directory); len(report.Faults) != 3 || report.Commands.Applied < 100 || report.AckMs.P50 < 25 {
		t.Errorf("got %d faults, %d applied commands and an ack p50 of %v ms, expected 3, at least 100 and at least 25",
			len(report.Faults), report.Commands.Applied, report.AckMs.P50)
	}
}

func TestRunWithFaultsOnALossyPacketNetwork(t *testing.T) {
	t.Parallel()
	runOnLossyNetwork(t, "")
}

func TestRunWithTheComponentsOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	runOnLossyNetwork(t, "--parts "+release.BuildProgram(t, release.ExtractCommit(t, release.Level4Commit), "./cmd/quorate-lab"))
}

func TestRunRefusesInvalidNetworkConditions(t *testing.T) {
	directory := t.TempDir()
	runLab(t, directory, "generate trace.jsonl --preset small")
	for flags, expected := range map[string]string{"--loss 1": "need --packets", "--packets --loss 101": "0 to 100%", "--packets --manager-bandwidth -1": "-1 Mbit/s"} {
		if output, err := newLabCommand(t, directory, "run trace.jsonl "+flags).CombinedOutput(); err == nil || !strings.Contains(string(output), expected) {
			t.Errorf("%s: got error %v and output %q, expected %q", flags, err, output, expected)
		}
	}
}
