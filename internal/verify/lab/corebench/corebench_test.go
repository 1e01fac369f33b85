package corebench

import (
	"context"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
)

const replicaArgument = "replica"

func TestMain(m *testing.M) {
	if len(os.Args) != 2 || os.Args[1] != replicaArgument {
		os.Exit(m.Run())
	}
	if err := RunReplica(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func TestRunCommitsEachPayloadOnce(t *testing.T) {
	for _, rate := range []float64{0, 200} {
		report, err := Run(t.Context(), Options{
			Load:           Load{Duration: 300 * time.Millisecond, Clients: 64, Rate: rate},
			ReplicaCommand: []string{os.Args[0], replicaArgument}, DataDirectory: t.TempDir(), DisablePinning: true,
		})
		if err != nil || report.PayloadCount == 0 || report.P50Ms <= 0 || report.P99Ms < report.P50Ms {
			t.Errorf("rate %v: report %+v, error %v", rate, report, err)
		}
	}
}

func TestRunRejectsInvalidLoad(t *testing.T) {
	for _, load := range []Load{{0, 4, 0}, {1, 3, 0}, {1, maxClients + 1, 0}, {1, 4, -1}, {1, 4, math.NaN()}} {
		if _, err := Run(t.Context(), Options{Load: load}); err == nil {
			t.Errorf("load %+v was accepted", load)
		}
	}
}

func TestCheckDetectsIncorrectCommits(t *testing.T) {
	first, second := make([]byte, payloadBytes), make([]byte, payloadBytes)
	second[payloadBytes-1] = 1
	executeBlocks := func(blocks ...[]byte) finalResult {
		var current state
		for _, block := range blocks {
			execution, err := new(application).Execute(current, nil, 0, block)
			require.NoError(t, err)
			current = execution.State
		}
		return finalResult{State: current}
	}
	var submitted [certificate.ManagerCount]stream
	submitted[0].addPayloads(slices.Concat(first, second))
	correct := executeBlocks(first, nil, second)
	if err := checkFinalStates(submitted, [...]finalResult{correct, correct, correct, correct}); err != nil {
		t.Error(err)
	}
	if checkFinalStates(submitted, [...]finalResult{correct, correct, correct, executeBlocks(slices.Concat(first, second))}) == nil {
		t.Error("different hash chains were accepted")
	}
	for name, final := range map[string]finalResult{
		"lost": executeBlocks(first), "repeated": executeBlocks(first, second, second),
		"replaced": executeBlocks(first, first), "reordered": executeBlocks(second, first),
	} {
		if checkFinalStates(submitted, [...]finalResult{final, final, final, final}) == nil {
			t.Errorf("a %s payload was accepted", name)
		}
	}
}

func TestPercentilesAreWeightedByPayloadCount(t *testing.T) {
	loads := [certificate.ManagerCount]loadResult{
		{Samples: []sample{{9 * time.Second, 1}, {time.Second, 50}}, TimelyCount: 50}, {Samples: []sample{{2 * time.Second, 49}}, TimelyCount: 10},
	}
	report := buildReport(2*time.Second, loads, finalResult{State: state{Streams: [certificate.ManagerCount]stream{{Count: 51}, {Count: 49}}}})
	if report.P50Ms != 1000 || report.P99Ms != 2000 || report.PayloadsPerSecond != 30 {
		t.Errorf("report %+v, expected p50 1000 ms, p99 2000 ms and 30 payloads/s", report)
	}
}
