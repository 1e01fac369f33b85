package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestNoticesOfTwoManagersRevokeAKey(t *testing.T) {
	agent, key := &Agent{}, []byte{1}
	for index, expected := range []bool{false, true} {
		stream := &managerStream{index: index}
		agent.streams[index] = stream
		agent.recordRevokedKeys(stream, &workerpb.HeartbeatReply{RevokedAdministrators: []uint32{0, 0}, RevokedLogReaders: [][]byte{key, key}})
		agent.recordRevokedKeys(stream, nil)
		isRevoked, _ := agent.revocations.judgeClaims(0)
		require.Equal(t, expected, isRevoked, "administrator after %d notices", index+1)
		require.Equal(t, expected, agent.isLogReaderRevoked(key), "log reader after %d notices", index+1)
	}
}
