package apijson

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quorate/quorate/api"
)

func TestTaskIDsSurviveAReaderWithBinary64Numbers(t *testing.T) {
	for _, id := range []uint64{0, 1<<53 - 1, 1<<53 + 1, 1<<63 | 5<<18 | 262_143, math.MaxUint64} {
		for _, original := range []proto.Message{
			&api.TaskInfo{Id: id, End: &api.TaskEnd{ReplacementId: id}}, &api.TaskEvent{Id: id, ReplacementId: id},
			&api.Endpoint{TaskId: id}, &api.Query{TaskId: id},
		} {
			var written strings.Builder
			require.NoError(t, Write(&written, original, false))
			var rounded any
			require.NoError(t, json.Unmarshal([]byte(written.String()), &rounded))
			document, err := json.Marshal(rounded)
			require.NoError(t, err)
			decoded := original.ProtoReflect().New().Interface()
			require.NoError(t, Decode(document, decoded))
			require.True(t, proto.Equal(original, decoded), "%s", document)
		}
	}
}

func TestOnlyLargeTaskIDsAreStrings(t *testing.T) {
	var written strings.Builder
	require.NoError(t, Write(&written, []any{TaskID(1<<53 - 1), TaskID(1 << 53)}, false))
	require.Equal(t, `[9007199254740991,"9007199254740992"]`+"\n", written.String())

	// An export of release 0.4.0 has numbers of any size.
	decoded := &api.TaskEvent{}
	require.NoError(t, Decode(fmt.Appendf(nil, `{"id":%d}`, uint64(math.MaxUint64)), decoded))
	require.EqualValues(t, uint64(math.MaxUint64), decoded.Id)
}
