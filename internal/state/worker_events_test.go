package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestEventsBeyondAWorkersBudgetGoToTheOverflow(t *testing.T) {
	const stream = api.EventStream_EVENT_STREAM_CLUSTER
	// The budget of an owner with the length of a key can be spent through ChargeBudget, without writing 32 MiB.
	faultyName := strings.Repeat("f", len(certificate.PublicKey{})-len(workerOwnerPrefix))
	for level, expected := range map[uint32]api.EventStream{5: stream, FeatureLevel: stream.GetOverflow()} {
		c := newClusterAtLevel(t, level)
		c.applyOperations(buildAddWorker(faultyName), buildAddWorker("honest"))
		c.state.history.ChargeBudget(certificate.PublicKey([]byte(workerOwnerPrefix+faultyName)), &api.Event{Stream: stream, TimeMs: c.state.header.TimeMs + 86_400_000})
		report := &statepb.Report{FeatureLevel: level}
		for _, name := range []string{faultyName, "honest"} {
			report.WorkerConditions = append(report.WorkerConditions, &statepb.WorkerCondition{WorkerKey: derivePublicKey(name), Problem: &api.WorkerProblem{Message: "disk"}})
		}
		c.executeReports(report, 0, 1)
		c.state = reloadState(t, c.state)
		events := lo.Map(c.listEvents("root", &api.Query{Action: "worker.problem"}), func(event *api.Event, _ int) string { return fmt.Sprint(event.Target, event.Stream) })
		require.ElementsMatch(t, []string{fmt.Sprint(faultyName, expected), fmt.Sprint("honest", stream)}, events, "events at level %d", level)
	}
}

func TestConflictingConditionsOfAWorkerDoNotAlternateInEachBlock(t *testing.T) {
	const blockCount = 10
	for level, expectedCount := range map[uint32]int{5: 2 * blockCount, FeatureLevel: 1} {
		c := newClusterAtLevel(t, level)
		c.applyOperations(buildAddWorker("faulty"))
		buildProblemReports := func(message string, signers ...int) []Report {
			condition := &statepb.WorkerCondition{WorkerKey: derivePublicKey("faulty"), Problem: &api.WorkerProblem{Message: message}}
			return c.buildReports(&statepb.Report{FeatureLevel: level, WorkerConditions: []*statepb.WorkerCondition{condition}}, signers...)
		}
		for range blockCount {
			c.executeBlock(append(buildProblemReports("first", 0, 1), buildProblemReports("second", 2, 3)...))
		}
		require.Len(t, c.listEvents("root", &api.Query{Action: "worker.problem"}), expectedCount, "events at level %d", level)
	}
}
