//go:build !race

package manager_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// censoredImage is in every command that a censoringStream removes.
const censoredImage = "censored-image"

// censoringStream removes the commands with censoredImage from what its manager receives, while isCensoring is true.
type censoringStream struct {
	transport.Stream
	isCensoring func() bool
}

func (s censoringStream) Receive(message api.Message) error {
	return s.Stream.Receive(censoredMessage{message, s.isCensoring})
}

type censoredMessage struct {
	api.Message
	isCensoring func() bool
}

func (m censoredMessage) UnmarshalVT(encoded []byte) error {
	if !m.isCensoring() || !bytes.Contains(encoded, []byte(censoredImage)) {
		return m.Message.UnmarshalVT(encoded)
	}
	// The decoder of a client's stream is no proto.Message.
	if _, isFromPeer := m.Message.(proto.Message); !isFromPeer {
		return m.Message.UnmarshalVT(nil)
	}
	peerMessage, gossip := &peerpb.PeerMessage{}, &statepb.Gossip{}
	lo.Must0(peerMessage.UnmarshalVT(encoded))
	lo.Must0(gossip.UnmarshalVT(peerMessage.Gossip))
	gossip.Commands = slices.DeleteFunc(gossip.Commands, func(signed *api.SignedCommand) bool {
		return bytes.Contains(signed.Command, []byte(censoredImage))
	})
	peerMessage.Gossip = api.Encode(gossip)
	return m.Message.UnmarshalVT(api.Encode(peerMessage))
}

// A follower times the leader only for the commands that it has forwarded. If it forwarded the oldest first, another
// key's backlog would let the leader omit a command for as long as that backlog takes.
func TestBacklogOfAViewerDoesNotHideCensorship(t *testing.T) {
	const sessionCount, commandsPerSession = 8, 500
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var censorIndex atomic.Int64
		censorIndex.Store(-1)
		wrapNetwork := func(index int, network transport.Network) transport.Network {
			return hookedNetwork{network, func(stream transport.Stream) transport.Stream {
				return censoringStream{&latencyStream{Stream: stream}, func() bool { return censorIndex.Load() == int64(index) }}
			}}
		}
		cluster := start(testcluster.Options{WrapNetwork: wrapNetwork})
		key := certificate.GenerateKey()
		publicKey, clusterID := key.Public(), cluster.Trust.ClusterID()
		viewer := &api.Operator{Name: "viewer", Key: publicKey[:], Role: api.Role_ROLE_VIEWER}
		cluster.Apply(&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: viewer}})
		time.Sleep(2 * time.Second)

		backlog, expiresAtMs := &api.ClientRequest{}, time.Now().Add(time.Minute).UnixMilli()
		for index := range sessionCount * commandsPerSession {
			backlog.Commands = append(backlog.Commands, certificate.SignCommand(key, &api.Command{
				ClusterId: clusterID[:], SignerKey: publicKey[:], SessionId: fmt.Appendf(nil, "%*d", state.SessionIDSize, index%sessionCount),
				Sequence: uint64(index/sessionCount + 1), SessionExpiresAtMs: expiresAtMs, Operations: []*api.Operation{newDeployOperation(1)},
			}))
		}
		leader := peerpb.GetLeader(cluster.Managers[0].GetStatus().View)
		censorIndex.Store(int64(leader))
		for index, member := range cluster.Managers {
			if index != leader {
				stream := lo.Must(link.Dial(t.Context(), cluster.NewNetwork(), transport.ChannelClient, key, cluster.Trust, member.Identity))
				defer stream.Close()
				stream.Send(backlog)
			}
		}
		time.Sleep(50 * time.Millisecond)

		censored, sentAt := newDeployOperation(1), time.Now()
		censored.GetDeployService().Spec.Task.Image = censoredImage
		cluster.Apply(censored)
		require.Less(t, time.Since(sentAt), 250*time.Millisecond)
		// The status is a periodic copy.
		time.Sleep(200 * time.Millisecond)
		require.NotEqual(t, leader, peerpb.GetLeader(cluster.Managers[0].GetStatus().View), "the censor must have been deposed")
	})
}
