package inprocess

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/concentrator"
	"github.com/quorate/quorate/internal/manager/dispatcher"
	"github.com/quorate/quorate/internal/wire/transport"
)

// Concentrator is a concentrator that can be stopped and started again.
type Concentrator struct {
	// Concentrator is the instance of the newest start.
	*concentrator.Concentrator
	Key     *certificate.PrivateKey
	Address string
	// WrapConnection, if set, wraps each connection from the next start on.
	WrapConnection func(connection net.Conn, isTrunk bool) net.Conn

	owner *Manager
	name  string
	// firstListener reserves Address. It is nil after the first start.
	firstListener net.Listener
	runner        runner
}

// CreateConcentrator adds a concentrator, which the manager accepts from its next start on.
func (m *Manager) CreateConcentrator() (*Concentrator, error) {
	listener, err := m.cluster.sockets.listen("")
	if err != nil {
		return nil, err
	}
	created := &Concentrator{
		Key: certificate.GenerateKey(), Address: listener.Addr().String(), owner: m, firstListener: listener,
		name: fmt.Sprintf("%s-concentrator%d", m.Identity.Name, len(m.Concentrators)),
	}
	m.Concentrators = append(m.Concentrators, created)
	return created, nil
}

func (m *Manager) listConcentrators() (listed []dispatcher.Concentrator) {
	for _, owned := range m.Concentrators {
		key := owned.Key.Public()
		listed = append(listed, dispatcher.Concentrator{Address: owned.Address, Key: key})
	}
	return listed
}

// Start starts the concentrator with the cluster's first trust chain, after stopping it if it runs. It does not wait.
func (c *Concentrator) Start() (err error) {
	c.runner.stop()
	cluster, listener := c.owner.cluster, c.firstListener
	c.firstListener = nil
	if listener == nil {
		listener, err = cluster.sockets.listen(c.Address)
		if err != nil {
			return err
		}
	}
	dial := cluster.DialSocket
	if wrap := c.WrapConnection; wrap != nil {
		listener = wrappingListener{listener, wrap}
		dial = func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := cluster.DialSocket(ctx, address)
			if err != nil {
				return nil, err
			}
			return wrap(connection, true), nil
		}
	}
	c.Concentrator, err = concentrator.New(concentrator.Config{
		Key: c.Key, Trust: cluster.Trust, ManagerName: c.owner.Identity.Name, Listener: listener,
		Network: transport.NewNetwork(dial), Logger: cluster.config.Logger.With("node", c.name),
	})
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	c.runner.start(c.name, c.Run, func(err error) {
		if !errors.Is(err, concentrator.ErrManagerReplaced) {
			cluster.config.OnFailure(err)
		}
	})
	return nil
}

// Stop stops the concentrator and waits for it. It does nothing if the concentrator is stopped.
func (c *Concentrator) Stop() {
	c.runner.stop()
	if c.firstListener != nil {
		_ = c.firstListener.Close()
		c.firstListener = nil
	}
}

type wrappingListener struct {
	net.Listener
	wrap func(connection net.Conn, isTrunk bool) net.Conn
}

func (l wrappingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.wrap(connection, false), nil
}
