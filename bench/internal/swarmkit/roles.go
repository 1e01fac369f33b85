package swarmkit

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime/debug"

	"github.com/moby/swarmkit/v2/agent"
	"github.com/moby/swarmkit/v2/api"
	"github.com/moby/swarmkit/v2/ca"
	"github.com/moby/swarmkit/v2/connectionbroker"
	"github.com/moby/swarmkit/v2/node"
	"github.com/moby/swarmkit/v2/remotes"
	"go.etcd.io/bbolt"
	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/bench/internal/workload"
)

// The names of the processes that call RunManager and RunAgents.
const (
	ManagerRole = "swarmkit-manager"
	AgentsRole  = "swarmkit-agents"
)

// ManagerConfig configures RunManager. The first manager has no JoinAddress.
type ManagerConfig struct {
	Directory, Address, JoinAddress, JoinToken string
}

func (c ManagerConfig) getSocketPath() string { return c.Directory + ".sock" }

// RunManager runs a manager that takes no tasks.
func RunManager(ctx context.Context, config ManagerConfig) error {
	manager, err := node.New(&node.Config{
		StateDir: config.Directory, ListenControlAPI: config.getSocketPath(), ListenRemoteAPI: config.Address, AdvertiseRemoteAPI: config.Address,
		JoinAddr: config.JoinAddress, JoinToken: config.JoinToken, Availability: api.NodeAvailabilityDrain, Executor: executor{hostname: filepath.Base(config.Directory)},
	})
	if err != nil {
		return err
	}
	if err := manager.Start(ctx); err != nil {
		return err
	}
	return manager.Err(ctx)
}

// AgentsConfig configures RunAgents.
type AgentsConfig struct {
	Directory, JoinToken string
	Managers             []api.Peer
	Workers              []workload.Worker
}

// RunAgents runs an agent for each worker, with its own certificate, connection and database, until ctx ends.
func RunAgents(ctx context.Context, config AgentsConfig) error {
	debug.SetGCPercent(400)
	var group errgroup.Group
	group.SetLimit(joinConcurrency)
	for index, worker := range config.Workers {
		group.Go(func() error {
			return startAgent(ctx, config, executor{fmt.Sprintf("%s-%d", filepath.Base(config.Directory), index), worker})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func startAgent(ctx context.Context, config AgentsConfig, worker executor) error {
	directory := filepath.Join(config.Directory, worker.hostname)
	paths, broker := ca.NewConfigPaths(directory), connectionbroker.New(remotes.NewRemotes(config.Managers...))
	root, err := ca.DownloadRootCA(ctx, paths.RootCA, config.JoinToken, broker)
	if err != nil {
		return fmt.Errorf("downloading the root certificate: %w", err)
	}
	security, _, err := root.CreateSecurityConfig(ctx, ca.NewKeyReadWriter(paths.Node, nil, nil), ca.CertificateRequestConfig{Token: config.JoinToken, ConnBroker: broker})
	if err != nil {
		return fmt.Errorf("requesting a certificate: %w", err)
	}
	database, err := bbolt.Open(filepath.Join(directory, "tasks.db"), 0o600, &bbolt.Options{NoSync: true, NoGrowSync: true})
	if err != nil {
		return err
	}
	issuer := security.IssuerInfo()
	started, err := agent.New(&agent.Config{
		Hostname: worker.hostname, ConnBroker: broker, Executor: worker, DB: database, Credentials: security.ClientTLSCreds,
		NodeTLSInfo: &api.NodeTLSInfo{TrustRoot: root.Certs, CertIssuerPublicKey: issuer.PublicKey, CertIssuerSubject: issuer.Subject},
	})
	if err != nil {
		return err
	}
	return started.Start(ctx)
}
