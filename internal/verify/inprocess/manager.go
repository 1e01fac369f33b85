package inprocess

import (
	"errors"
	"net"
	"path/filepath"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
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
	// Concentrators holds those of CreateConcentrator.
	Concentrators []*Concentrator

	cluster *Cluster
	index   int
	// firstListener queues the connections of peers that start earlier. It is nil after the first start.
	firstListener net.Listener
	runner        runner
}

// CreateLearner creates the keys and data of a manager that is not a member of trust, for client.ReplaceManager.
func (c *Cluster) CreateLearner(trust *certificate.Trust) (*Manager, error) {
	listener, err := c.sockets.listen("")
	if err != nil {
		return nil, err
	}
	name := bootstrap.GetLocalManagerName(len(c.Managers))
	m := &Manager{
		KeyDirectory: filepath.Join(c.config.Directory, name, "keys"), DataDirectory: filepath.Join(c.config.Directory, name, "data"),
		cluster: c, index: len(c.Managers), firstListener: listener,
	}
	c.Managers = append(c.Managers, m)
	if m.Identity, err = bootstrap.CreateManagerKeys(m.KeyDirectory, name, listener.Addr().String()); err != nil {
		return nil, err
	}
	return m, bootstrap.InitializeLearner(m.KeyDirectory, m.DataDirectory, trust)
}

// Start starts the manager on its directories and its address, after stopping it if it runs. It does not wait.
func (m *Manager) Start() (err error) {
	m.Stop()
	listener := m.firstListener
	if m.firstListener = nil; listener == nil {
		if listener, err = m.cluster.sockets.listen(m.Identity.Address); err != nil {
			return err
		}
	}
	cluster := &m.cluster.config
	config := manager.Config{
		KeyDirectory: m.KeyDirectory, DataDirectory: m.DataDirectory, Listener: listener, Network: transport.NewNetwork(m.cluster.DialSocket),
		Logger: cluster.Logger.With("node", m.Identity.Name), Version: cluster.Version, Concentrators: m.listConcentrators(),
	}
	if cluster.ConfigureManager != nil {
		cluster.ConfigureManager(m.index, &config)
	}
	if m.Manager, err = manager.New(config); err != nil {
		return errors.Join(err, listener.Close())
	}
	m.runner.start(m.Identity.Name, m.Run, cluster.OnFailure)
	return nil
}

// Stop stops the manager and waits for it. It does nothing if the manager is stopped.
func (m *Manager) Stop() { m.runner.stop() }
