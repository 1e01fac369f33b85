package spec

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/quorate/quorate/api"
)

func TestContradictorySettingsAreRejected(t *testing.T) {
	for text, expected := range map[string]string{
		`env: ["A=1", "B=1", "A=1"]`:                                               "",
		`env: ["A=1", "B=1", "A=2"]`:                                               `environment variable "A" is set twice`,
		`container {cap_add: "CAP_KILL" cap_drop: "ALL"}`:                          "",
		`container {cap_add: "CAP_KILL" cap_drop: "CAP_KILL"}`:                     "both added and dropped",
		`container {ulimits [{name: "nofile" hard: 1}, {name: "nofile" hard: 2}]}`: `ulimit "nofile" is set twice`,
	} {
		task := &api.TaskSpec{}
		require.NoError(t, prototext.Unmarshal([]byte(text), task))
		if err := CheckContradictions(task); expected == "" {
			require.NoError(t, err, text)
		} else {
			require.ErrorContains(t, err, expected, text)
		}
	}
}
