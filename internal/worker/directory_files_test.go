package worker

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

var backendSelection = directory.Selection{Scope: "backend"}

// fakeDataPath selects backendSelection, and records its views.
type fakeDataPath struct {
	runtimeDirectory string

	mutex     sync.Mutex
	views     []discovery.View
	refreshes []discovery.Refresh
	// isFirstTaskRetained is the last result of the argument of ReleaseExitedTasks for task 1.
	isFirstTaskRetained bool
}

func (d *fakeDataPath) ReleaseExitedTasks(mayRunAgain func(taskID uint64) bool) {
	isRetained := mayRunAgain(1)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isFirstTaskRetained = isRetained
}

func (*fakeDataPath) ListSelections() []directory.Selection {
	return []directory.Selection{backendSelection}
}
func (*fakeDataPath) GetSelectionSignal() <-chan struct{} { return nil }
func (d *fakeDataPath) GetRuntimeDirectory() string       { return d.runtimeDirectory }

func (d *fakeDataPath) ApplyView(_ certificate.PublicKey, view discovery.View) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.views = append(d.views, view)
}

func (d *fakeDataPath) TakeRefreshes() (refreshes []discovery.Refresh) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	refreshes, d.refreshes = d.refreshes, nil
	return refreshes
}

// createDirectoryUpdate returns the update at height in which name is the only one of backendSelection.
func (c *fakeCluster) createDirectoryUpdate(height uint64, name string) directoryResponse {
	var root *directory.Node
	root = root.Set(backendSelection.Scope, nil, root.Set(name, []byte{}, nil))
	root.Seal(height)
	hash, checkpoint := root.GetHash(), c.createCheckpoint(height)
	tree := certificate.NewMerkleTree([][]byte{{}, directory.EncodeRootLeaf(hash)})
	checkpoint.AssignmentsRoot = tree.Root()
	proof := &workerpb.DirectoryProof{Scope: backendSelection.Scope, Nodes: directory.Query{Selection: backendSelection}.Prove(root, 0)}
	return directoryResponse{&managerStream{}, &workerpb.DirectoryUpdate{
		Certificate: c.certify(checkpoint), Root: hash[:], Path: tree.Prove(1), Proofs: []*workerpb.DirectoryProof{proof},
	}}
}

// createPoller returns a subscribed poller of the running agent, whose durable file is never written.
func (c *fakeCluster) createPoller(dataPath *fakeDataPath) *directoryPoller {
	c.agent.config.Endpoints = dataPath
	p := &directoryPoller{Agent: c.agent, files: newDirectoryFiles(&c.agent.config), mirror: discovery.NewMirror(workerKey.Public())}
	p.sendRequest()
	return p
}

// restartPoller returns the views that a new poller applies without a manager.
func (c *fakeCluster) restartPoller(runtimeDirectory string) []discovery.View {
	dataPath := &fakeDataPath{runtimeDirectory: runtimeDirectory}
	identity := lo.Must(LoadIdentity(c.directory))
	agent := &Agent{config: Config{
		Key: identity.Key, Trust: identity.Trust, DataDirectory: c.directory, Endpoints: dataPath, Logger: slog.New(slog.DiscardHandler),
	}}
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	agent.startDirectoryPoller(ctx)
	agent.background.Wait()
	return dataPath.views
}

func TestRestartKeepsTheEndpointsWhateverTheDiskHolds(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startAgent()
		dataPath := &fakeDataPath{runtimeDirectory: t.TempDir()}
		p := c.createPoller(dataPath)
		p.acceptUpdates(t.Context(), c.createDirectoryUpdate(10, "old"))
		outdated := <-p.files.unwritten
		p.acceptUpdates(t.Context(), c.createDirectoryUpdate(11, "new"))
		require.Len(t, dataPath.views, 2, "the views wait for the disk")
		expected := dataPath.views[1][backendSelection].GetHash()

		for _, content := range [][]byte{outdated, nil} {
			require.NoError(t, os.WriteFile(filepath.Join(c.directory, directoryFileName), content, 0o600))
			require.Equal(t, expected, c.restartPoller(dataPath.runtimeDirectory)[0][backendSelection].GetHash())
		}
		require.Empty(t, c.restartPoller(t.TempDir()), "an unreadable file has replaced the data path")

		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		p.files.writeDurableFiles(ctx)
		require.Equal(t, expected, c.restartPoller(t.TempDir())[0][backendSelection].GetHash(), "after a reboot")
	})
}

func TestRefreshWaitsForACopyAsNewAsTheAssignment(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startAgent()
		dataPath := &fakeDataPath{runtimeDirectory: t.TempDir()}
		p := c.createPoller(dataPath)
		p.acceptUpdates(t.Context(), c.createDirectoryUpdate(10, "web"))
		c.height = 19
		c.commit(1)
		time.Sleep(time.Second)
		synctest.Wait()

		refresh := discovery.Refresh{Selection: backendSelection, Done: make(chan struct{})}
		dataPath.refreshes = []discovery.Refresh{refresh}
		p.sendRequest()
		for _, height := range []uint64{19, 20} {
			require.Empty(t, p.mirror.CreateRequest().Queries[0].Digest, "a manager would not respond without a change")
			select {
			case <-refresh.Done:
				t.Fatalf("the refresh has finished before height %d", height)
			default:
			}
			p.acceptUpdates(t.Context(), c.createDirectoryUpdate(height, "web"))
		}
		<-refresh.Done
		require.NotEmpty(t, p.mirror.CreateRequest().Queries[0].Digest)
	})
}

func TestRestartPrefersADurableFileThatAnEarlierReleaseHasUpdated(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startAgent()
		dataPath := &fakeDataPath{runtimeDirectory: t.TempDir()}
		p := c.createPoller(dataPath)
		p.acceptUpdates(t.Context(), c.createDirectoryUpdate(10, "old"))
		p.files.runtimePath = ""
		p.acceptUpdates(t.Context(), c.createDirectoryUpdate(11, "new"))
		require.NoError(t, os.WriteFile(p.files.durablePath, <-p.files.unwritten, 0o600))
		expected := dataPath.views[1][backendSelection].GetHash()
		require.Equal(t, expected, c.restartPoller(dataPath.runtimeDirectory)[0][backendSelection].GetHash())
	})
}

func TestDurableFileIsWrittenAtABoundedRateAndAtExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := &directoryFiles{durablePath: filepath.Join(t.TempDir(), directoryFileName), unwritten: make(chan []byte, 1)}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go files.writeDurableFiles(ctx)
		getStoredSize := func() int {
			synctest.Wait()
			return len(lo.Must(os.ReadFile(files.durablePath)))
		}
		const firstSize, secondSize = 2 * durableFileBytesPerSecond, 100 * durableFileBytesPerSecond
		files.unwritten <- make([]byte, firstSize)
		files.unwritten <- make([]byte, secondSize)
		time.Sleep(1999 * time.Millisecond)
		require.Equal(t, firstSize, getStoredSize())
		time.Sleep(time.Millisecond)
		require.Equal(t, secondSize, getStoredSize())

		files.unwritten <- make([]byte, firstSize)
		time.Sleep(maxDurableFileDelay)
		require.Equal(t, firstSize, getStoredSize())
		files.unwritten <- make([]byte, 1)
		cancel()
		require.Equal(t, 1, getStoredSize())
	})
}
