package workload

import (
	"strings"
	"testing"
	"time"

	"github.com/quorate/quorate/bench/internal/load"
)

const traceStart = `{"type":"fleet","workers":[{"count":2,"region":"north"},{"count":1,"region":"west","labels":{"disk":"ssd"}}]}
{"type":"secret","phase":"setup","name":"key","size_bytes":32}
{"type":"deploy","phase":"setup","service":"web","replicas":5}
`

func TestReadTrace(t *testing.T) {
	trace, err := ReadTrace(strings.NewReader(traceStart + `{"type":"scale","phase":"run","at_ms":1.5,"service":"web","replicas":6}`))
	if err != nil {
		t.Fatal(err)
	}
	if len(trace.Workers) != 3 || trace.Workers[2].Labels["disk"] != "ssd" || len(trace.Secrets) != 1 || trace.TaskCount != 5 ||
		len(trace.Scales) != 1 || trace.Scales[0].GetDueTime(time.Unix(0, 0)).UnixMicro() != 1500 {
		t.Errorf("unexpected trace %+v", trace)
	}
}

func TestReadTraceRejectsEventsThatOnlyQuorateWouldRun(t *testing.T) {
	for _, line := range []string{
		`{"type":"read","phase":"run","service":"web"}`, `{"type":"scale","phase":"run","service":"other"}`,
		`{"type":"deploy","phase":"setup","service":"web"}`, `{"type":`,
	} {
		if _, err := ReadTrace(strings.NewReader(traceStart + line)); err == nil || !strings.Contains(err.Error(), "line 4") {
			t.Errorf("%s: error %v, expected one for line 4", line, err)
		}
	}
}

func TestTrackerEffectLatency(t *testing.T) {
	// Each step takes 1 ms: a digit sends that replica count, a acknowledges the oldest unacknowledged command,
	// + and - start and stop a task, and x starts a task of another service.
	for name, test := range map[string]struct {
		steps      string
		expectedMs []float64
	}{
		"waits for the last task":       {"2a+x+", []float64{4}},
		"waits for the acknowledgement": {"1+xa", []float64{3}},
		"scales down":                   {"++1a-", []float64{2}},
		"keeps the order":               {"1a2a++", []float64{4, 3}},
		"is superseded":                 {"3a1a+", []float64{4, 2}},
		"cancels out":                   {"1a0a", []float64{2, 1}},
		"ignores an earlier count":      {"+-1a", []float64{load.NoResponseMs}},
		"is not acknowledged":           {"1+", []float64{load.NoResponseMs}},
	} {
		var tracker Tracker
		var commands []*Command
		acknowledgedCount := 0
		for index, step := range test.steps {
			switch now := time.UnixMilli(int64(index)); step {
			case 'a':
				tracker.RecordAcknowledgement(commands[acknowledgedCount], now)
				acknowledgedCount++
			case '+':
				tracker.RecordTaskChange("web", 1, now)
			case '-':
				tracker.RecordTaskChange("web", -1, now)
			case 'x':
				tracker.RecordTaskChange("other", 1, now)
			default:
				commands = append(commands, &Command{Service: "web", Replicas: int(step - '0'), DueAt: now})
				tracker.RecordSend(commands[len(commands)-1], now)
			}
		}
		for index, expected := range test.expectedMs {
			result := tracker.SummarizeCommands(commands[index : index+1])
			if result.Effect.P50 != expected || (result.UnfinishedCount == 1) != (expected == load.NoResponseMs) {
				t.Errorf("%s: command %d has %+v, expected an effect after %v ms", name, index, result, expected)
			}
		}
	}
}
