package tasklog

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/fuzzing"
)

func FuzzLogRequestAndReply(f *testing.F) {
	cluster := newFixture()
	request := EncodeRequest(cluster.createGrant(func(*api.Result) {}), []*api.LogCursor{{TaskId: 1}, {TaskId: 1, Offset: -3}})
	reply := lo.Must(cluster.respondToRequest(request))
	f.Add(fuzzing.NewMask(request), fuzzing.NewMask(reply))
	f.Fuzz(func(t *testing.T, requestMask, replyMask []byte) {
		mutatedRequest := fuzzing.ApplyMask(request, requestMask)
		if response, err := cluster.respondToRequest(mutatedRequest); err == nil {
			_, err := cluster.openReply(response, mutatedRequest)
			require.NoError(t, err)
		}
		if chunks, err := cluster.openReply(fuzzing.ApplyMask(reply, replyMask), request); err == nil && string(chunks[0].Data) != string(output) {
			t.Fatalf("the forged chunks %v were accepted", chunks)
		}
	})
}
