package testcluster

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

// ConflictingViewer is a viewer that makes the followers forward expensive commands which never commit.
type ConflictingViewer struct {
	key       *certificate.PrivateKey
	clusterID certificate.Hash
	// streams is indexed by manager.
	streams []transport.Stream
}

// AddConflictingViewer adds a viewer with name, and connects it to every manager.
func (c *Cluster) AddConflictingViewer(name string) *ConflictingViewer {
	v := &ConflictingViewer{key: certificate.GenerateKey(), clusterID: c.Trust.ClusterID()}
	publicKey := v.key.Public()
	viewer := &api.Operator{Name: name, Key: publicKey[:], Role: api.Role_ROLE_VIEWER}
	c.Apply(&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: viewer}})
	// The fourth manager may not have committed the viewer yet.
	time.Sleep(time.Second)
	for _, member := range c.Managers {
		stream, err := link.Dial(c.t.Context(), c.NewNetwork(), transport.ChannelClient, v.key, c.Trust, member.Identity)
		require.NoError(c.t, err)
		c.t.Cleanup(stream.Close)
		go func() {
			for err := error(nil); err == nil; {
				err = stream.Receive(&api.ClientResponse{})
			}
		}()
		v.streams = append(v.streams, stream)
	}
	return v
}

// SendCommands sends the followers an expensive command, and manager leader a small one with the same sequence number. The
// expensive one thus never commits, and uses no byte budget. In every 50th step, each follower also gets a small command.
func (v *ConflictingViewer) SendCommands(step, leader int) {
	v.streams[leader].Send(v.signCommand(fmt.Sprint(step), 0))
	expensive := v.signCommand(fmt.Sprint(step), 3900)
	for index, stream := range v.streams {
		if index != leader {
			stream.Send(expensive)
		}
		if index != leader && step%50 == 0 {
			stream.Send(v.signCommand(fmt.Sprint(step, "-", index), 0))
		}
	}
}

func (v *ConflictingViewer) signCommand(sessionName string, argumentCount int) *api.ClientRequest {
	publicKey := v.key.Public()
	spec := &api.ServiceSpec{Name: "web", Replicas: new(uint32(1)), Task: &api.TaskSpec{Image: "nginx", Command: make([]string, argumentCount)}}
	signed := certificate.SignCommand(v.key, &api.Command{
		ClusterId: v.clusterID[:], SignerKey: publicKey[:], SessionId: fmt.Appendf(nil, "%*s", state.SessionIDSize, sessionName),
		Sequence: 1, SessionExpiresAtMs: time.Now().Add(2 * time.Second).UnixMilli(),
		Operations: []*api.Operation{{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}},
	})
	return &api.ClientRequest{Commands: []*api.SignedCommand{signed}}
}
