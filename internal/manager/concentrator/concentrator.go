// Package concentrator is an optional process that holds workers' connections for one manager.
//
// It runs the workers' TLS handshakes and greetings (worker.go), and carries their messages on one trunk to the manager,
// without decoding them. It responds only to polls of the directory itself (polls.go), from a replica (replica.go). The
// manager decides everything else. While the manager restarts, the connections stay open, and each stream begins again on the
// next trunk.
//
// The manager signs each handshake, so workers see its key. The concentrator's own key only opens the trunk. It can say
// anything in the name of its manager to those who dial that manager, and anything to the manager in the name of any
// worker, so a compromised one makes that manager faulty.
package concentrator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/trunk"
)

// Config configures a Concentrator.
type Config struct {
	Key *certificate.PrivateKey
	// Trust is the pinned chain, and ManagerName names the member of its current set that owns this concentrator.
	Trust       *certificate.Trust
	ManagerName string
	// SaveTrust, if set, persists a longer chain.
	SaveTrust func(*certificate.Trust) error
	// Listener accepts workers. Run closes it.
	Listener net.Listener
	Network  transport.Network
	// Logger and Metrics are optional.
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Concentrator connects workers to one manager.
type Concentrator struct {
	config       Config
	managerIndex int
	throttling   *fairshare.Monitor
	trunkBytes   *trunk.Quota
	workerCount  atomic.Int64
	polls        *pollResources

	uplinkChanged wait.Broadcast
	mutex         sync.Mutex
	trust         *certificate.Trust
	// uplink is nil while there is no trunk, and dialError then says why.
	uplink    *uplink
	dialError error
}

// uplink is one trunk to the manager, in the current epoch of trust.
type uplink struct {
	*trunk.Trunk
	trust      *certificate.Trust
	managerKey certificate.PublicKey
	replica    *directoryReplica
	// retired ends when the next uplink has opened, or with errManagerOutage if none has in time.
	retired context.Context
	retire  context.CancelCauseFunc
}

// GetPublicKey implements transport.RemoteIdentity.
func (u *uplink) GetPublicKey() certificate.PublicKey { return u.managerKey }

// ErrManagerReplaced ends Run when the owner has left the manager set.
var ErrManagerReplaced = errors.New("the concentrator's manager has been replaced")

var errManagerOutage = errors.New("the manager has been unreachable for " + link.MaxTrunkOutage.String())

// New returns a concentrator that has not connected yet.
func New(config Config) (*Concentrator, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	c := &Concentrator{config: config, trust: config.Trust, dialError: errors.New("the first dial is in progress")}
	c.managerIndex = c.findManager(config.Trust)
	if c.managerIndex < 0 {
		return nil, fmt.Errorf("epoch %d of cluster %s has no manager named %q",
			config.Trust.Current().Epoch(), config.Trust.ClusterID(), config.ManagerName)
	}
	c.throttling = fairshare.NewMonitor(config.Logger)
	c.trunkBytes, c.polls = trunk.NewQuota(c.throttling), newPollResources(c.throttling)
	if config.Metrics == nil {
		return c, nil
	}
	options := prometheus.GaugeOpts{Name: "quorate_concentrator_connected_workers", Help: "Workers with an accepted stream."}
	return c, errors.Join(
		config.Metrics.Register(prometheus.NewGaugeFunc(options, func() float64 { return float64(c.CountWorkers()) })),
		config.Metrics.Register(c.polls.sentBytes), config.Metrics.Register(c.polls.droppedPolls))
}

// findManager returns the index of the owner in the current set of trust, or -1.
func (c *Concentrator) findManager(trust *certificate.Trust) int {
	isOwner := func(manager *api.Manager) bool { return manager.Name == c.config.ManagerName }
	return slices.IndexFunc(trust.Current().Set().Managers, isOwner)
}

// Run serves until ctx ends or the manager has been replaced. It can be called once.
func (c *Concentrator) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.maintainUplink(ctx) })
	group.Go(func() error {
		getIdentity := func(ctx context.Context) (transport.RemoteIdentity, error) { return c.waitForUplink(ctx) }
		serveContext := transport.WithThrottling(transport.WithConcentratorServer(ctx, c.managerIndex, getIdentity), c.throttling)
		return c.config.Network.Serve(serveContext, c.config.Listener, nil, c.serveConnection)
	})
	return group.Wait()
}

// CheckReady returns why the concentrator has no trunk to its manager, or nil if it has one.
func (c *Concentrator) CheckReady() error {
	_, _, err := c.getUplink()
	return err
}

// CountWorkers returns the number of workers with an accepted stream, also while the manager is down.
func (c *Concentrator) CountWorkers() int { return int(c.workerCount.Load()) }

// getUplink returns the newest chain, and either the uplink or why there is none.
func (c *Concentrator) getUplink() (*uplink, *certificate.Trust, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.uplink == nil {
		return nil, c.trust, fmt.Errorf("the concentrator is not connected to manager %q: %w", c.config.ManagerName, c.dialError)
	}
	return c.uplink, c.trust, nil
}

// waitForUplink fails if there is no uplink within maxUplinkDelay.
func (c *Concentrator) waitForUplink(ctx context.Context) (*uplink, error) {
	ctx, cancel := context.WithTimeout(ctx, maxUplinkDelay)
	defer cancel()
	c.uplinkChanged.WaitUntil(ctx, func() bool { return c.CheckReady() == nil })
	current, _, err := c.getUplink()
	return current, err
}

func (c *Concentrator) setUplink(current *uplink, trust *certificate.Trust, dialError error) {
	c.mutex.Lock()
	c.uplink, c.trust, c.dialError = current, trust, dialError
	c.mutex.Unlock()
	c.uplinkChanged.Notify()
}

// maintainUplink redials the manager until ctx ends or the manager has left the set.
func (c *Concentrator) maintainUplink(ctx context.Context) error {
	trust, retirePrevious := c.config.Trust, func(error) {}
	defer func() { retirePrevious(nil) }()
	// A refusal after a broken connection has another cause, so each kind is logged once for each outage.
	var hasLoggedFailure, hasLoggedRefusal bool
	for delay := minRedialDelay; ctx.Err() == nil; delay = min(2*delay, maxRedialDelay) {
		manager := trust.Current().Set().Managers[c.managerIndex]
		connection, err := link.Dial(ctx, c.config.Network, transport.ChannelTrunk, c.config.Key, trust, manager)
		if reconfiguration, found := errors.AsType[*link.ReconfigurationError](err); found {
			trust = reconfiguration.Trust
			err = c.enterEpoch(trust)
			if err != nil {
				return err
			}
			continue
		}
		if err == nil {
			opened := &uplink{Trunk: trunk.New(connection, c.trunkBytes), trust: trust, managerKey: connection.PeerKey()}
			opened.retired, opened.retire = context.WithCancelCause(context.Background())
			opened.replica = newDirectoryReplica(c.polls, c.config.Logger)
			c.setUplink(opened, trust, nil)
			retirePrevious(nil)
			c.config.Logger.Info("connected to the manager", "epoch", trust.Current().Epoch())
			err = opened.runWithReplica(ctx, c.config.Key.Public())
			retirePrevious, delay = opened.startOutage(), minRedialDelay
			hasLoggedFailure, hasLoggedRefusal = false, false
		}
		c.setUplink(nil, trust, err)
		hasLogged := &hasLoggedFailure
		if refusal, isRefusal := errors.AsType[*link.RefusalError](err); isRefusal {
			if hasLogged = &hasLoggedRefusal; strings.HasSuffix(refusal.Reason, link.UnknownConcentratorReason) {
				// The manager runs, and expects the workers on another path.
				retirePrevious(errManagerOutage)
			}
		}
		if ctx.Err() == nil && !*hasLogged {
			*hasLogged = true
			c.config.Logger.Warn("not connected to the manager; retrying", "error", err)
		}
		_ = wait.Sleep(ctx, delay)
	}
	return nil
}

// runWithReplica returns when the trunk has ended, and the replica sends nothing more to workers.
func (u *uplink) runWithReplica(ctx context.Context, ownKey certificate.PublicKey) error {
	var replicator sync.WaitGroup
	defer replicator.Wait()
	replicaContext, cancel := context.WithCancel(ctx)
	defer cancel()
	replicator.Go(func() { u.replica.run(replicaContext, u.Trunk, ownKey) })
	return u.Run(ctx, nil)
}

// startOutage retires the uplink, whose trunk has ended, after link.MaxTrunkOutage or when retireNow is called.
func (u *uplink) startOutage() (retireNow func(cause error)) {
	timer := time.AfterFunc(link.MaxTrunkOutage, func() { u.retire(errManagerOutage) })
	return func(cause error) {
		timer.Stop()
		u.retire(cause)
	}
}

// enterEpoch fails if the current set of trust no longer has the owner.
func (c *Concentrator) enterEpoch(trust *certificate.Trust) error {
	if c.config.SaveTrust != nil {
		err := c.config.SaveTrust(trust)
		if err != nil {
			return fmt.Errorf("save the manager set of epoch %d: %w", trust.Current().Epoch(), err)
		}
	}
	if c.findManager(trust) != c.managerIndex {
		return fmt.Errorf("%w: epoch %d has no manager named %q", ErrManagerReplaced, trust.Current().Epoch(), c.config.ManagerName)
	}
	return nil
}
