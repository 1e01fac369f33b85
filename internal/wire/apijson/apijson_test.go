package apijson

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestDecodeReversesConvertMessage(t *testing.T) {
	for _, original := range []proto.Message{
		&api.ServiceSpec{},
		&api.ServiceSpec{
			Name: "web\u202e<b>", Global: true, Replicas: new(uint32(0)), Labels: []*api.Label{{Key: "a"}, {Key: "b", Value: "c"}},
			Task:    &api.TaskSpec{Env: []string{"A=1"}, ForceUpdate: math.MaxUint64, Secrets: []*api.SecretReference{{Digest: []byte{0xff}}}},
			Restart: &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE},
		},
		&api.WorkerSpec{Key: []byte{0xff, 0xfe}},
		&api.TaskInfo{ExitCode: -1, UpdatedAtMs: math.MinInt64},
	} {
		document, err := json.Marshal(ConvertMessage(original))
		require.NoError(t, err)
		decoded := original.ProtoReflect().New().Interface()
		if err := Decode(append([]byte("\ufeff"), document...), decoded); err != nil || !proto.Equal(decoded, original) {
			t.Errorf("%s decodes to %v, with error %v", document, decoded, err)
		}
	}
}

func TestWriteAgreesWithEncodingJSON(t *testing.T) {
	result := &api.QueryResult{Cluster: &api.ClusterInfo{Fleet: &api.FleetSummary{}}}
	for number := range 2000 {
		result.Tasks = append(result.Tasks, &api.TaskInfo{Id: uint64(number), Message: "\"é\\\n\x00", ExitCode: -1, Cause: &api.Cause{CommandId: []byte{1}}})
	}
	tasks := Field{Message: result, Descriptor: result.ProtoReflect().Descriptor().Fields().ByName("tasks")}
	others := []any{Object{}, []any{}, nil, []Proof{{Format: "a"}}}
	converted := ConvertMessage(result)
	for _, indentation := range []string{"", "  "} {
		var actual, expected bytes.Buffer
		reference := json.NewEncoder(&expected)
		reference.SetIndent("", indentation)
		err := errors.Join(
			reference.Encode(Object{"result": converted, "tasks": converted["tasks"], "others": others}),
			Write(&actual, Object{"result": result, "tasks": tasks, "others": others}, indentation != ""))
		if err != nil || actual.String() != expected.String() {
			t.Errorf("got %.600s with error %v, expected %.600s", actual.String(), err, expected.String())
		}
	}
}

func TestDecodeNamesThePathOfAnError(t *testing.T) {
	for document, expected := range map[string]string{
		``:                                     "invalid JSON",
		`{} {}`:                                "text follows",
		`[]`:                                   "$: expected an object",
		`{"replica": 1}`:                       `unknown member "replica"`,
		`{"name": "a", "n\u0061me": "b"}`:      "repeats a member",
		`{"labels": [{"key": "", "key": ""}]}`: "repeats a member",
		`{"name": "\":\\", "replica": 1}`:      `unknown member "replica"`,
		`{"replicas": -1}`:                     `$.replicas: got "-1"`,
		`{"replicas": 1.5}`:                    `$.replicas: got "1.5"`,
		`{"replicas": 4294967296}`:             "uint32",
		`{"replicas": "1"}`:                    "type integer",
		`{"labels": {"a": "b"}}`:               "$.labels: expected an array",
		`{"task": {"env": ["A", null]}}`:       "$.task.env[1]",
		`{"restart": {"condition": "never"}}`:  "one of any, on_failure, none",
		strings.Repeat("[", 20000):             "invalid JSON",
	} {
		if err := Decode([]byte(document), &api.ServiceSpec{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.40s gives %v, expected %q", document, err, expected)
		}
	}
}
