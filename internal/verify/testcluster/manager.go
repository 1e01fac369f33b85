package testcluster

import (
	"context"
	"net"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/wire/transport"
)

// Manager is a manager that can be stopped and started again.
type Manager struct {
	// Manager is the instance of the newest start.
	*manager.Manager
	// Identity is the manager's first public identity.
	Identity      *api.Manager
	KeyDirectory  string
	DataDirectory string

	cluster *Cluster
	index   int
	stop    func()
}

func (c *Cluster) addManager(identity *api.Manager, keyDirectory, dataDirectory string, listener net.Listener) *Manager {
	c.t.Helper()
	m := &Manager{Identity: identity, KeyDirectory: keyDirectory, DataDirectory: dataDirectory, cluster: c, index: len(c.Managers)}
	c.Managers = append(c.Managers, m)
	c.t.Cleanup(m.Stop)
	m.serve(listener)
	return m
}

// AddLearner starts a manager that is not a member, for client.ReplaceManager.
func (c *Cluster) AddLearner() *Manager {
	c.t.Helper()
	name := bootstrap.GetLocalManagerName(len(c.Managers))
	keyDirectory, dataDirectory := filepath.Join(c.directory, name, "keys"), filepath.Join(c.directory, name, "data")
	listener := c.listen()
	identity, err := bootstrap.CreateManagerKeys(keyDirectory, name, listener.Addr().String())
	require.NoError(c.t, err)
	require.NoError(c.t, bootstrap.InitializeLearner(keyDirectory, dataDirectory, c.Client.Trust()))
	return c.addManager(identity, keyDirectory, dataDirectory, listener)
}

// Start starts the manager on its directories and its address, after stopping it if it runs. It does not wait.
func (m *Manager) Start() {
	m.cluster.t.Helper()
	m.Stop()
	listener, err := net.Listen("tcp", m.Identity.Address)
	require.NoError(m.cluster.t, err)
	m.serve(listener)
}

func (m *Manager) serve(listener net.Listener) {
	c := m.cluster
	c.t.Helper()
	config := manager.Config{
		KeyDirectory:  m.KeyDirectory,
		DataDirectory: m.DataDirectory,
		Listener:      listener,
		Network:       transport.NewNetwork(nil),
		Logger:        c.options.Logger.With("node", m.Identity.Name),
		Version:       "test",
	}
	if c.options.WrapNetwork != nil {
		config.Network = c.options.WrapNetwork(m.index, config.Network)
	}
	if c.options.ConfigureManager != nil {
		c.options.ConfigureManager(m.index, &config)
	}
	var err error
	m.Manager, err = manager.New(config)
	require.NoError(c.t, err)
	m.stop = c.runInBackground(m.Identity.Name, m.Run)
}

// Stop stops the manager and waits for it. It does nothing if the manager is stopped.
func (m *Manager) Stop() {
	if m.stop != nil {
		m.stop()
	}
}

// Wipe stops the manager and deletes its data directory. Its keys stay.
func (m *Manager) Wipe() {
	m.cluster.t.Helper()
	m.Stop()
	require.NoError(m.cluster.t, os.RemoveAll(m.DataDirectory))
}

// WaitUntilReady waits until the manager has caught up and serves clients.
func (m *Manager) WaitUntilReady() {
	m.cluster.t.Helper()
	m.cluster.WaitUntil(func(context.Context) error { return m.CheckReady() })
}
