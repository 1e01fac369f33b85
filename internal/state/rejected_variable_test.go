package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestRejectionEventHoldsNoVariableValue(t *testing.T) {
	for _, variable := range []string{"PASSWORD=correct-horse-\xe4", "PASSWORD=correct-horse\x00", "=correct-horse", "correct-horse"} {
		for level, checkMessage := range map[uint32]require.ComparisonAssertionFunc{3: require.Contains, 4: require.NotContains} {
			c := newClusterAtLevel(t, level)
			deploy := buildDeploy("web", 0)
			deploy.GetDeployService().Spec.Task.Env = []string{"MODE=test", variable}
			c.expectResult("root", api.ResultCode_RESULT_CODE_INVALID, "environment variable", deploy)
			events := c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS, Stream: api.EventStream_EVENT_STREAM_REJECTIONS}).Events
			require.Len(t, events, 1)
			checkMessage(t, events[0].Message, "correct-horse", "level %d", level)
		}
	}
}
