package manager

// At feature level 1, managers of releases 0.1.0 and 0.2.0 accept only one block in each view, so this release cannot
// run beside them. This file refuses such a rolling upgrade while the manager can still return to its release.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/wire/transport"
)

const (
	// minOutdatedPeers exceeds the number of faulty managers, so that none of them can keep a peer from starting.
	minOutdatedPeers = 2
	// A peer that does not complete the handshake within level1ProbeTimeout counts as stopped.
	level1ProbeTimeout    = 2 * time.Second
	level1ReadRetryPeriod = 100 * time.Millisecond
)

// rollingUpgradeError reports that a cluster at feature level 1 still has managers of an earlier release.
type rollingUpgradeError struct{ outdatedPeers []string }

func (e *rollingUpgradeError) Error() string {
	return fmt.Sprintf("a rolling upgrade cannot start from feature level 1, and the managers %s run an earlier release: "+
		"start this manager with its previous release, which still opens its files; then either upgrade all nodes to 0.2.0 and run "+
		"`quorate feature-level 2`, or stop all four managers and start them with this release",
		strings.Join(e.outdatedPeers, " and "))
}

// runReplicaUnlessRollingFromLevel1 runs the replica, and ends with a *rollingUpgradeError if the cluster is at feature
// level 1 and minOutdatedPeers run an earlier release.
func (m *Manager) runReplicaUnlessRollingFromLevel1(ctx context.Context) error {
	outdatedPeers := m.findOutdatedPeers(ctx)
	if outdatedPeers == nil {
		return m.replica.Run(ctx)
	}
	refusal := &rollingUpgradeError{outdatedPeers}
	// The replica would migrate the files of release 0.1.0, after which that release refuses them.
	if node.HasLevel1Files(vfs.Default, m.config.KeyDirectory) {
		return refusal
	}
	m.level1Refusal.Store(refusal)
	replicaContext, cancel := context.WithCancel(ctx)
	defer cancel()
	replicaResult := make(chan error, 1)
	go func() {
		defer cancel()
		replicaResult <- m.replica.Run(replicaContext)
	}()
	if !m.isClusterAtLevel1(replicaContext) {
		return <-replicaResult
	}
	cancel()
	return errors.Join(refusal, <-replicaResult)
}

// isClusterAtLevel1 waits until the manager has caught up, because its own state may predate the raise of the level. It
// returns false if ctx ends first.
func (m *Manager) isClusterAtLevel1(ctx context.Context) bool {
	for wait.Sleep(ctx, level1ReadRetryPeriod) == nil {
		m.freshness.WaitUntilReady(ctx)
		if committed, err := m.freshness.WaitForRead(ctx); err == nil {
			return committed.State.IsLevel1()
		}
	}
	return false
}

// checkLevel1Upgrade keeps a manager that is about to refuse the upgrade from reporting readiness, after which an
// operator would stop the next one.
func (m *Manager) checkLevel1Upgrade() error {
	refusal, committed := m.level1Refusal.Load(), m.states.GetLatest()
	if refusal != nil && committed != nil && committed.State.IsLevel1() {
		return refusal
	}
	return nil
}

// findOutdatedPeers returns the names of minOutdatedPeers that run an earlier release, or nil. Only a cluster that
// began at feature level 1 can still be there, so no other is probed.
func (m *Manager) findOutdatedPeers(ctx context.Context) []string {
	status := m.replica.GetStatus()
	if status.Trust.Genesis().FeatureLevel > 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, level1ProbeTimeout)
	defer cancel()
	// Each probe sends the name of an outdated peer, or "".
	results := make(chan string, certificate.ManagerCount)
	pendingCount := 0
	for index, peer := range status.Trust.Current().Set().Managers {
		if index != status.Index {
			pendingCount++
			go func() { results <- m.probeRelease(ctx, peer, status.Keys.Signing) }()
		}
	}
	var names []string
	for ; len(names)+pendingCount >= minOutdatedPeers; pendingCount-- {
		if name := <-results; name != "" {
			names = append(names, name)
		}
		if len(names) == minOutdatedPeers {
			return slices.Sorted(slices.Values(names))
		}
	}
	return nil
}

// probeRelease returns the name of peer if it runs an earlier release, and otherwise "".
func (m *Manager) probeRelease(ctx context.Context, peer *api.Manager, key *certificate.PrivateKey) string {
	stream, err := m.config.Network.Dial(ctx, peer.Address, transport.ChannelLevel1Probe, key)
	if err != nil {
		return ""
	}
	defer stream.Close()
	if peerKey := stream.PeerKey(); !bytes.Equal(peerKey[:], peer.SigningKey) {
		return ""
	}
	return peer.Name
}
