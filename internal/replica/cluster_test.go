package replica

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/verify/consensustest/ledger"
	"github.com/quorate/quorate/internal/wire/transport"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const waitTimeout = 60 * time.Second

// testApplication adds to a ledger what only the runtime needs.
type testApplication struct {
	*ledger.Ledger
	cluster *testCluster
	gossip  atomic.Pointer[string]

	hasReadSnapshot atomic.Bool
	manager         *testManager
}

func (a *testApplication) ReadSnapshot(reader io.Reader, assignmentsRoot certificate.Hash) (ledger.Execution, error) {
	a.hasReadSnapshot.Store(true)
	execution, err := a.Ledger.ReadSnapshot(reader, assignmentsRoot)
	if err == nil && a.manager.checkSnapshot != nil {
		err = a.manager.checkSnapshot(execution.State)
	}
	return execution, err
}

// blockingGossip makes ReceiveGossip block until the test ends.
const blockingGossip = "block"

func (a *testApplication) ReceiveGossip(from int, gossip []byte) time.Duration {
	a.gossip.Store(new(fmt.Sprintf("%d: %s", from, gossip)))
	if string(gossip) == blockingGossip {
		<-a.cluster.t.Context().Done()
	}
	return 0
}

func (a *testApplication) IsLearner(key certificate.PublicKey) bool {
	learnerKey := a.cluster.learnerKey.Load()
	return learnerKey != nil && *learnerKey == key
}

func (*testApplication) FindReplacedIndex(uint64) (int, bool) { return 0, false }

func (*testApplication) StatusChanged() {}

type testManager struct {
	name, dataDirectory string
	keys                *keystore.Store
	identity            *api.Manager
	fs                  vfs.FS
	onCommit            func(*ledger.State)
	// wrapConnection wraps each dialed and accepted connection.
	wrapConnection func(net.Conn) net.Conn
	lacksGenesis   bool
	// checkSnapshot, if set, can fail the read of a snapshot.
	checkSnapshot func(*ledger.State) error

	application *testApplication
	replica     *Replica
	registry    *prometheus.Registry
	stop        func()
}

// testCluster runs real replicas on loopback. Addresses are names, which each start maps to a fresh port.
type testCluster struct {
	t          *testing.T
	trust      *certificate.Trust
	managers   []*testManager
	tuning     node.Tuning
	addresses  sync.Map
	learnerKey atomic.Pointer[certificate.PublicKey]
	submitted  uint64

	snapshotBytes int
}

func newTestCluster(t *testing.T) *testCluster {
	cluster := &testCluster{t: t, tuning: node.DefaultTuning, snapshotBytes: 10_000}
	set := &api.ManagerSet{Epoch: 1}
	for range certificate.ManagerCount {
		set.Managers = append(set.Managers, cluster.addManager().identity)
	}
	var err error
	cluster.trust, err = certificate.NewTrust(api.Encode(&api.Genesis{FormatVersion: certificate.GenesisVersion, Managers: set}))
	require.NoError(t, err)
	for _, manager := range cluster.managers {
		require.NoError(t, manager.keys.SaveTrust(cluster.trust))
		require.NoError(t, Init(manager.keys, manager.dataDirectory))
	}
	return cluster
}

func (c *testCluster) addManager() *testManager {
	directory, name := c.t.TempDir(), fmt.Sprintf("manager-%d", len(c.managers))
	manager := &testManager{name: name, dataDirectory: filepath.Join(directory, "data"), stop: func() {}}
	manager.wrapConnection = func(connection net.Conn) net.Conn { return connection }
	var err error
	manager.identity, err = keystore.Create(filepath.Join(directory, "keys"), name, name+":1")
	require.NoError(c.t, err)
	manager.keys, err = keystore.Open(filepath.Join(directory, "keys"))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { manager.stop() })
	c.managers = append(c.managers, manager)
	return manager
}

func (c *testCluster) dialManager(ctx context.Context, address string) (net.Conn, error) {
	listening, found := c.addresses.Load(address)
	if !found {
		return nil, fmt.Errorf("%s is not running", address)
	}
	return (&net.Dialer{}).DialContext(ctx, "tcp", listening.(string))
}

type wrappingListener struct {
	net.Listener
	wrapConnection func(net.Conn) net.Conn
}

func (l wrappingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.wrapConnection(connection), nil
}

func (c *testCluster) startManagers(indexes ...int) {
	for _, index := range indexes {
		manager := c.managers[index]
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(c.t, err)
		listener = wrappingListener{listener, manager.wrapConnection}
		network := transport.NewNetwork(func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := c.dialManager(ctx, address)
			if err != nil {
				return nil, err
			}
			return manager.wrapConnection(connection), nil
		})
		logger := slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("name", manager.name)
		manager.application = &testApplication{Ledger: &ledger.Ledger{SnapshotPadding: c.snapshotBytes, LacksGenesis: manager.lacksGenesis, OnCommit: manager.onCommit}, cluster: c, manager: manager}
		manager.registry = prometheus.NewRegistry()
		replica, err := New(Config{
			Keys: manager.keys, DataDirectory: manager.dataDirectory, Network: network,
			Logger: logger, Metrics: manager.registry, FS: manager.fs, Tuning: c.tuning,
		}, manager.application)
		require.NoError(c.t, err)
		c.addresses.Store(manager.identity.Address, listener.Addr().String())
		ctx, cancel := context.WithCancel(context.Background())
		var group sync.WaitGroup
		reportError := func(err error) {
			if err != nil {
				c.t.Errorf("%s: %v", manager.name, err)
			}
		}
		group.Go(func() { reportError(replica.Run(ctx)) })
		group.Go(func() {
			reportError(network.Serve(ctx, listener, func() *certificate.PrivateKey { return replica.GetStatus().Keys.Signing }, replica.ServeStream))
		})
		manager.replica, manager.stop = replica, func() {
			c.addresses.Delete(manager.identity.Address)
			cancel()
			group.Wait()
		}
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	if wait.Until(ctx, time.Millisecond, condition) != nil {
		for _, manager := range c.managers {
			c.t.Logf("%s: %v", manager.name, manager.replica.Describe())
		}
		c.t.Fatalf("timed out waiting until %s", description)
	}
}

func (c *testCluster) waitUntilReady(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		c.waitUntil(c.managers[index].name+" is ready", func() bool { return c.managers[index].replica.GetStatus().Ready })
	}
}

func (c *testCluster) submitCommand(command ledger.Command, indexes ...int) {
	c.submitted++
	command.Number = c.submitted
	for _, index := range indexes {
		c.managers[index].application.Submit(time.Now(), command)
		c.managers[index].replica.NotifyWork()
	}
}

func (c *testCluster) waitUntilApplied(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		c.waitUntil(fmt.Sprintf("manager %d has applied command %d", index, c.submitted), func() bool {
			return c.managers[index].application.GetCommitted().Applied == c.submitted
		})
	}
}

// commitCommands commits count commands, one after the other, on the given managers.
func (c *testCluster) commitCommands(count int, indexes ...int) {
	c.t.Helper()
	for range count {
		c.submitCommand(ledger.Command{Body: make([]byte, 200)}, indexes...)
		c.waitUntilApplied(indexes...)
	}
}
