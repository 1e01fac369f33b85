package testcluster

import (
	"context"
	"os"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/inprocess"
)

// Manager is an inprocess.Manager whose methods fail the test on an error.
type Manager struct {
	*inprocess.Manager
	cluster *Cluster
}

func (c *Cluster) startManager(created *inprocess.Manager) *Manager {
	c.t.Helper()
	m := &Manager{Manager: created, cluster: c}
	c.Managers = append(c.Managers, m)
	c.t.Cleanup(m.Stop)
	m.Start()
	return m
}

// AddLearner starts a manager that is not a member, for client.ReplaceManager.
func (c *Cluster) AddLearner() *Manager {
	c.t.Helper()
	created, err := c.nodes.CreateLearner(c.Client.Trust())
	require.NoError(c.t, err)
	return c.startManager(created)
}

// Start starts the manager on its directories and its address, after stopping it if it runs. It does not wait.
func (m *Manager) Start() {
	m.cluster.t.Helper()
	require.NoError(m.cluster.t, m.Manager.Start())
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
