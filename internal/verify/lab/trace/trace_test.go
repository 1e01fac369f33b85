package trace

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const fleetLine = `{"type":"fleet","name":"t","regions":["us-east","west"],"round_trip_ms":{"west-us-east":12.5},` +
	`"workers":[{"count":2,"region":"west"},{"count":1,"region":"us-east"},{"count":1,"region":"west"}]}`

func loadText(t *testing.T, text string) (*Trace, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "trace.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Load(path)
}

func TestLoadAcceptsFilesAsEditorsSaveThem(t *testing.T) {
	loaded, err := loadText(t, "\ufeff"+fleetLine+"\r\n\r\n"+
		`{"type":"scale","phase":"run","at_ms":7.5,"operator":"a","service":"web","replicas":-1,"note":"x"}`+"\r\n"+
		`{"type":"replace-manager","phase":"run","at_ms":2,"target":"leader"}`+"\r\n"+
		`{"type":"deploy","phase":"setup","at_ms":99,"operator":"a","region":"west","service":"web","update_parallelism":0}`)
	require.NoError(t, err)
	expected := []Event{
		{Type: TypeDeploy, Phase: PhaseSetup, AtMs: 99, Operator: "a", Region: "west", Service: "web", UpdateParallelism: new(int64(0))},
		{Type: TypeReplaceManager, Phase: PhaseRun, AtMs: 2, Fault: Fault{Action: ActionReplace, Target: TargetLeader}},
		{Type: TypeScale, Phase: PhaseRun, AtMs: 7.5, Operator: "a", Region: "us-east", Service: "web", Replicas: new(int64(-1))},
	}
	if !reflect.DeepEqual(loaded.Events, expected) {
		t.Errorf("events = %+v, expected %+v", loaded.Events, expected)
	}
	if actual := loaded.Fleet.IndexWorkers(); !reflect.DeepEqual(actual, WorkerIndexes{"west-0": 0, "west-1": 1, "us-east-0": 2, "west-2": 3}) {
		t.Errorf("workers = %v", actual)
	}
	if actual := loaded.Fleet.GetRoundTrip("us-east", "west"); actual != 12500*time.Microsecond {
		t.Errorf("round trip = %v, expected 12.5ms", actual)
	}
	if actual := Target("region:west").ListManagers(&loaded.Fleet); !reflect.DeepEqual(actual, []int{1, 3}) {
		t.Errorf("managers of west = %v, expected 1 and 3", actual)
	}

	path := filepath.Join(t.TempDir(), "copy.jsonl.gz")
	require.NoError(t, loaded.Save(path))
	if reloaded, err := Load(path); err != nil || !reflect.DeepEqual(reloaded, loaded) {
		t.Errorf("Load after Save = %+v, %v", reloaded, err)
	}
}

func TestLoadNamesTheCauseOfAnError(t *testing.T) {
	const fault = fleetLine + "\n" + `{"type":"fault","phase":"run",`
	for text, expected := range map[string]string{
		"":                                "no fleet line",
		`{"type":"scale"}`:                `first line must have type "fleet"`,
		`{"type":"fleet"}`:                "regions is empty",
		fleetLine + "\n{":                 "line 2",
		fault + `"at_ms":-1}`:             "at_ms is -1",
		fault + `"target":"manager:4"}`:   "manager:4",
		fault + `"target":"workers:a"}`:   `worker "a"`,
		fault + `"target":"region:moon"}`: `region "moon"`,
		fault + `"action":"wipe","target":"region:west"}`:                        "must be a manager",
		fault + `"action":"crash-tasks","target":"leader"}`:                      "must be workers or a region",
		fault + `"action":"byzantine","target":"leader","behavior":"x"}`:         `behavior is "x"`,
		fault + `"action":"byzantine","target":"leader","behavior":"censor"}`:    "needs a victim",
		fleetLine + "\n" + `{"type":"read","phase":"run"}`:                       "no operator",
		fleetLine + "\n" + `{"type":"reboot","phase":"run"}`:                     `type "reboot"`,
		`{"type":"fleet","regions":["a"],"round_trip_ms":{"a-b":1}}`:             `key "a-b"`,
		`{"type":"fleet","regions":["a"],"workers":[{"region":"a","count":-1}]}`: "count -1",
	} {
		if _, err := loadText(t, text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Load(%q) = %v, expected an error with %q", text, err, expected)
		}
	}
}

func TestCensorTargetMustSendACommand(t *testing.T) {
	workload := &Trace{Events: []Event{
		{Type: TypeScale, Operator: "ann"}, {Type: TypeScale, Operator: "bob"}, {Type: TypeRemove, Operator: "bob"}, {Type: TypeRead, Operator: "eve"},
	}}
	operators := workload.ListOperators()
	if !reflect.DeepEqual(operators, []string{"bob", "ann"}) {
		t.Errorf("operators = %q, expected bob and then ann", operators)
	}
	for censorTarget, isValid := range map[string]bool{"ann": true, "eve": false, "nobody": false} {
		if err := (&Fault{Behavior: BehaviorCensor, Victim: censorTarget}).CheckCensorTarget(operators); (err == nil) != isValid {
			t.Errorf("victim %q gave the error %v", censorTarget, err)
		}
	}
}

func TestParseFault(t *testing.T) {
	for text, expected := range map[string]Event{
		"byzantine:manager:2:slow:80ms@10s+0": {Phase: PhaseRun, AtMs: 10000, Fault: Fault{Action: ActionByzantine, Target: "manager:2", Behavior: "slow", DelayMs: 80}},
		"byzantine:leader:censor:ann":         {Phase: PhaseSetup, Fault: Fault{Action: ActionByzantine, Target: TargetLeader, Behavior: "censor", Victim: "ann"}},
		"kill:workers:a-1,b-2@1.5s+2s":        {Phase: PhaseRun, AtMs: 1500, Fault: Fault{Action: ActionKill, Target: "workers:a-1,b-2", DurationMs: 2000}},
	} {
		expected.Type = TypeFault
		if actual, err := ParseFault(text); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("ParseFault(%q) = %+v, %v; expected %+v", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "kill", "kill:leader:slow", "kill:leader@soon"} {
		if _, err := ParseFault(text); err == nil {
			t.Errorf("ParseFault(%q) succeeded", text)
		}
	}
}

func TestFollowerIsTwoTurnsAfterTheLeader(t *testing.T) {
	if leader, follower := TargetLeader.ResolveView(7), TargetFollower.ResolveView(7); leader != "manager:3" || follower != "manager:1" {
		t.Errorf("view 7 has leader %s and follower %s", leader, follower)
	}
}
