package manager_test

import (
	"bytes"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// forkInjector replaces one proposal with a block of its own for each of the two managers after the leader.
type forkInjector struct {
	mutex    sync.Mutex
	managers *certificate.Managers
	keys     []*certificate.PrivateKey
	payloads [][]byte
	// header is nil until the leader has proposed. That sets isCut, which drops all other messages between managers.
	header []byte
	leader int
	isCut  bool
}

func (f *forkInjector) shouldSend(sender int, stream transport.Stream, message api.Message) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	sent, isPeerMessage := message.(*peerpb.PeerMessage)
	encoded := sent.GetBlock().GetHeader().GetHeader()
	header, err := certificate.DecodeHeader(encoded)
	if err == nil && f.payloads != nil && f.header == nil && !header.IsFirst() && peerpb.GetLeader(header.View) == sender {
		f.header, f.leader, f.isCut = encoded, sender, true
	}
	for offset, payload := range f.payloads {
		if f.isCut && bytes.Equal(encoded, f.header) && sender == f.leader && stream.PeerKey() == f.keys[f.getFollower(offset)].Public() {
			header.PayloadSize, header.PayloadHash = uint64(len(payload)), certificate.HashPayload(payload)
			signature := f.keys[sender].Sign(f.managers.Scope(certificate.DomainProposal), header.Encode())
			block := &peerpb.Block{Header: &peerpb.SignedHeader{Header: header.Encode(), Signature: signature}, Payload: payload}
			stream.Send(&peerpb.PeerMessage{Epoch: sent.Epoch, Block: block})
		}
	}
	return !isPeerMessage || !f.isCut
}

func (f *forkInjector) getFollower(offset int) int {
	return (f.leader + 1 + offset) % certificate.ManagerCount
}

// Each branch removes "web", and deploys one of serviceNames in the same command.
func TestSalvageOfAForkWithConflictingCommandsNeedsAChoice(t *testing.T) {
	serviceNames := []string{"api", "db"}
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		fork := &forkInjector{}
		cluster := start(testcluster.Options{WrapNetwork: func(index int, network transport.Network) transport.Network {
			return hookedNetwork{network, func(stream transport.Stream) transport.Stream {
				return &filteredStream{stream, func(message api.Message) bool { return fork.shouldSend(index, stream, message) }}
			}}
		}})
		cluster.Apply(newDeployOperation(0))
		time.Sleep(time.Second)
		fork.mutex.Lock()
		fork.managers = cluster.Trust.Current()
		for _, directory := range cluster.KeyDirectories {
			keys, err := keystore.Open(directory)
			require.NoError(t, err)
			fork.keys = append(fork.keys, keys.GetOldestKeys().Signing)
		}
		clusterID, signer := cluster.Trust.ClusterID(), cluster.AdminConfig.Key.Public()
		for _, name := range serviceNames {
			spec := &api.ServiceSpec{Name: name, Task: &api.TaskSpec{Image: "nginx"}}
			command := certificate.SignCommand(cluster.AdminConfig.Key, &api.Command{
				ClusterId: clusterID[:], SignerKey: signer[:], SessionId: bytes.Repeat([]byte{name[0]}, state.SessionIDSize),
				SessionExpiresAtMs: time.Now().Add(time.Minute).UnixMilli(), Sequence: 1, Operations: []*api.Operation{
					{Kind: &api.Operation_RemoveService{RemoveService: &api.RemoveService{Name: "web"}}},
					{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}},
				},
			})
			fork.payloads = append(fork.payloads, api.Encode(&statepb.Payload{Commands: []*api.SignedCommand{command}}))
		}
		fork.mutex.Unlock()
		time.Sleep(3 * time.Second)
		fork.mutex.Lock()
		leader, lastFollower := fork.leader, fork.getFollower(2)
		fork.mutex.Unlock()
		cluster.Managers[leader].Stop()
		cluster.Managers[lastFollower].Stop()
		fork.mutex.Lock()
		fork.isCut = false
		fork.mutex.Unlock()

		path := filepath.Join(t.TempDir(), "backup")
		_, err := cluster.Client.SalvageBackup(t.Context(), path)
		require.ErrorContains(t, err, "conflicts with")
		require.NoFileExists(t, path)
		_, err = cluster.Client.SalvageBranch(t.Context(), path, "unknown")
		require.ErrorContains(t, err, "no branch")
		for offset, name := range serviceNames {
			_, err := cluster.Client.SalvageBranch(t.Context(), path, fork.managers.Set().Managers[fork.getFollower(offset)].Name)
			require.NoError(t, err)
			require.True(t, readBackupState(t, path).Fleet().HasService(name), "the branch has the service %q", name)
		}
	})
}
