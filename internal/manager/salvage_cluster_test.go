package manager_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// certifierIndex is the only manager that gets a certificate for the block that deploys the service "web".
const certifierIndex = 3

// salvageCluster has acknowledged that deploy.
type salvageCluster struct {
	*testcluster.Cluster
	t *testing.T
	// deployHeight is that of the first block with the deploy, or 0.
	deployHeight atomic.Uint64
	// isCut drops all messages between managers.
	isCut atomic.Bool
	// replayDelay is added to the replay of the log of manager 0.
	replayDelay atomic.Int64
}

// shouldSend keeps the certifier's votes and certificates from deployHeight on from its peers. While manager 1 is stopped,
// no peer can then form one.
func (c *salvageCluster) shouldSend(sender int, message api.Message) bool {
	sent, isPeerMessage := message.(*peerpb.PeerMessage)
	if header, err := certificate.DecodeHeader(sent.GetBlock().GetHeader().GetHeader()); err == nil && bytes.Contains(sent.Block.Payload, []byte("nginx")) {
		c.deployHeight.CompareAndSwap(0, header.Height)
	}
	if !isPeerMessage || c.isCut.Load() {
		return !isPeerMessage
	}
	isWithheld := false
	if height := c.deployHeight.Load(); sender == certifierIndex && height != 0 {
		consensus.VisitSignatures(sent, func(_ uint32, statement *api.SignedStatement) bool {
			checkpoint, err := certificate.DecodeCheckpoint(statement.Message)
			isWithheld = isWithheld || err == nil && checkpoint.Height >= height
			return true
		})
	}
	return !isWithheld
}

// startSalvageCluster returns with all managers stopped. Only the journal of manager 0 holds the deploy: manager 1 has
// missed it, managers 2 and 3 have lost their journals, and manager 3 its data.
func startSalvageCluster(t *testing.T, start testcluster.StartFunc) *salvageCluster {
	c := &salvageCluster{t: t}
	c.Cluster = start(testcluster.Options{WrapNetwork: func(index int, network transport.Network) transport.Network {
		return hookedNetwork{network, func(stream transport.Stream) transport.Stream {
			return &filteredStream{stream, func(message api.Message) bool { return c.shouldSend(index, message) }}
		}}
	}, ConfigureManager: func(index int, config *manager.Config) {
		if index == 0 {
			config.InspectExecution = func(state.Block, *state.State, *state.Effects) { time.Sleep(time.Duration(c.replayDelay.Swap(0))) }
		}
	}})
	c.Managers[1].Stop()
	c.Apply(newDeployOperation(0))
	c.isCut.Store(true)
	for _, member := range c.Managers {
		member.Stop()
	}
	c.Managers[certifierIndex].Wipe()
	for _, member := range c.Managers[2:] {
		for _, path := range storage.ListJournalFiles(filepath.Join(member.KeyDirectory, "journal")) {
			require.NoError(t, os.Remove(path))
		}
	}
	return c
}

// startManagers returns once the client has reached each manager of indexes.
func (c *salvageCluster) startManagers(indexes ...int) {
	for _, index := range indexes {
		c.Managers[index].Start()
	}
	for _, index := range indexes {
		c.WaitUntil(func(ctx context.Context) error { return c.Client.GetManagerStatuses(ctx)[index].Err })
	}
}

func (c *salvageCluster) requireSalvagedDeploy() {
	path := filepath.Join(c.t.TempDir(), "backup")
	info, err := c.Client.SalvageBackup(c.t.Context(), path)
	require.NoError(c.t, err)
	require.Less(c.t, info.Checkpoint.Height, c.deployHeight.Load(), "the highest certificate")
	require.True(c.t, readBackupState(c.t, path).Fleet().HasService("web"), "the salvage has the acknowledged service")
}

func readBackupState(t *testing.T, path string) *state.State {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var snapshot bytes.Buffer
	_, err = client.VerifyBackup(bytes.NewReader(content), &snapshot)
	require.NoError(t, err)
	salvaged, err := state.ReadSnapshot(&snapshot)
	require.NoError(t, err)
	return salvaged
}

func TestSalvageHasTheAcknowledgedBlockThatOneJournalHolds(t *testing.T) {
	for name, indexes := range map[string][]int{"all managers": {0, 1, 2, 3}, "with a voter": {0, 1}, "with a rejoining manager": {0, 2}} {
		t.Run(name, func(t *testing.T) {
			testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
				cluster := startSalvageCluster(t, start)
				cluster.isCut.Store(false)
				cluster.startManagers(indexes...)
				cluster.requireSalvagedDeploy()
			})
		})
	}
}

func TestSalvageFailsUntilASecondManagerCanFetchTheVotedBlock(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := startSalvageCluster(t, start)
		cluster.startManagers(0, 1)
		_, err := cluster.Client.SalvageBackup(t.Context(), filepath.Join(t.TempDir(), "backup"))
		require.ErrorContains(t, err, "may have acknowledged commands")
		cluster.isCut.Store(false)
		cluster.requireSalvagedDeploy()
	})
}

func TestSalvageWaitsForAManagerThatReadsItsLog(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := startSalvageCluster(t, start)
		cluster.isCut.Store(false)
		cluster.startManagers(1, 3)
		cluster.replayDelay.Store(int64(3 * time.Minute))
		cluster.Managers[0].Start()
		name, path := cluster.Managers[0].Identity.Name, filepath.Join(t.TempDir(), "backup")

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := cluster.Client.SalvageBackup(ctx, path)
		require.ErrorContains(t, err, `name it in --omit if it is faulty; manager "`+name+`"`)
		_, err = cluster.Client.Salvage(t.Context(), path, client.SalvageOptions{Omit: []string{"unknown"}})
		require.ErrorContains(t, err, `cannot omit manager "unknown"`)
		info, err := cluster.Client.Salvage(t.Context(), path, client.SalvageOptions{Omit: []string{name}})
		require.NoError(t, err)
		require.Equal(t, client.OmittedManager{Name: name, Reason: "omitted on request"}, info.Omitted[0])
		require.False(t, readBackupState(t, path).Fleet().HasService("web"))

		cluster.requireSalvagedDeploy()
	})
}

func TestSalvageWaitsForAManagerWhosePortOpensLate(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := startSalvageCluster(t, start)
		cluster.isCut.Store(false)
		cluster.startManagers(1, 3)
		started := make(chan error, 1)
		time.AfterFunc(3*time.Second, func() { started <- cluster.Managers[0].Manager.Start() })
		cluster.requireSalvagedDeploy()
		require.NoError(t, <-started)
	})
}
