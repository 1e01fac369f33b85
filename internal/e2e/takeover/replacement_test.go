package takeover

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/worker"
	"github.com/quorate/quorate/internal/worker/driver/memory"
)

func TestReplacedManagerHasUselessKeysAndShares(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	s.populate()
	stored := s.findRecordedSecret()
	require.NoError(t, s.faulty.SetBehavior(byzantine.Behavior{Name: byzantine.Equivocate}))
	members := slices.Clone(s.Managers)
	members[stolenIndex] = s.replaceManager(members[stolenIndex])
	s.requireUnharmed(1)
	s.requireRefusal(transport.ChannelPeer, transport.ChannelSync, transport.ChannelWorker, transport.ChannelClient)

	// The attacker saw the new shares being written, while it was still a member.
	_, operation := s.findRecordedCommand(func(operation *api.Operation) bool { return operation.GetReshareSecret() != nil })
	newShares := operation.GetReshareSecret().Shares
	oldShare, _ := s.openShares(stored.Payload, stored.Shares, s.stolenKeys)
	var currentKeys []*keystore.Keys
	for index, member := range members {
		s.WaitUntil(func(context.Context) error {
			if oldest := s.loadKeys(member).Signing.Public(); oldest != s.Client.Trust().Current().Key(index) {
				return fmt.Errorf("%s has not erased its keys of epoch 1", member.Identity.Name)
			}
			return nil
		})
		// The attacker now takes over this manager too.
		keys := s.loadKeys(member)
		currentKeys = append(currentKeys, keys)
		if _, count := s.openShares(stored.Payload, stored.Shares, s.stolenKeys, keys); count != 1 {
			t.Errorf("with the keys of %s the attacker opens %d shares of epoch 1, expected 1", member.Identity.Name, count)
		}
		shares, count := s.openShares(stored.Payload, newShares, s.stolenKeys, keys)
		if count != 1 {
			t.Errorf("with the keys of %s the attacker opens %d shares of epoch 2, expected 1", member.Identity.Name, count)
		}
		for position := range shares {
			combined := shares
			if combined[position] = oldShare[stolenIndex]; s.revealsSecret(stored.Payload, combined) {
				t.Errorf("the old share at index %d and the share of %s reveal the secret", position, member.Identity.Name)
			}
		}
	}
	if shares, _ := s.openShares(stored.Payload, newShares, currentKeys[:2]...); !s.revealsSecret(stored.Payload, shares) {
		t.Error("positive control: the keys of two current managers do not reveal the secret")
	}
	s.requireNoQuorumWithStolenKey(currentKeys)

	// A restarted agent has no cached value, so the new tasks start only if the new shares work.
	for _, running := range s.Workers {
		running.Start()
	}
	require.NoError(t, s.Client.ScaleService(t.Context(), secretService, 2*secretReplicas).Err)
	s.WaitForService(secretService, 2*secretReplicas)
}

// requireNoQuorumWithStolenKey checks that the stolen key cannot be the third signer of a certificate of epoch 2.
func (s *scenario) requireNoQuorumWithStolenKey(currentKeys []*keystore.Keys) {
	managers := s.Client.Trust().Current()
	checkpoint := (&certificate.Checkpoint{ClusterID: managers.ClusterID(), Epoch: managers.Epoch(), View: 1, Height: 1}).Encode()
	keys := slices.Clone(currentKeys[:certificate.Quorum])
	for _, third := range []*keystore.Keys{currentKeys[stolenIndex], s.stolenKeys} {
		keys[stolenIndex] = third
		commit := &api.CommitCertificate{Checkpoint: checkpoint}
		for index, key := range keys {
			signature := key.Signing.Sign(managers.Scope(certificate.DomainBlockVote), checkpoint)
			commit.Signatures = append(commit.Signatures, &api.Signature{Signer: uint32(index), Signature: signature})
		}
		if _, err := managers.VerifyCommit(commit); (err != nil) != (third == s.stolenKeys) {
			s.t.Errorf("a certificate with the key of %s gave the error %v", third.Identity.Name, err)
		}
	}
}

func TestOfflineWorkerAndClientCatchUpThroughThreeReplacements(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	s.populate()
	offline := s.Workers[0]
	offline.Stop()
	// The managers that are about to retire hold a certified assignment update that the worker has not seen.
	const globalService = "agent"
	require.NoError(t, s.Client.DeployService(t.Context(), &api.ServiceSpec{Name: globalService, Global: true, Task: &api.TaskSpec{Image: "agent"}}).Err)
	retired := slices.Clone(s.Managers[1:])
	for _, member := range retired {
		s.replaceManager(member)
	}
	s.requireIdleWithOnly(offline, retired)
	for _, member := range retired {
		member.Stop()
	}

	// Only one address of the pinned set still responds, and its keys have changed three times.
	returned := s.Dial(s.AdminConfig)
	require.NoError(t, returned.ScaleService(t.Context(), scaledService, 2).Err)
	if pinned, epoch := s.AdminConfig.Trust.Current().Epoch(), returned.Trust().Current().Epoch(); pinned != 1 || epoch != 4 {
		t.Errorf("the client went from epoch %d to %d, expected from 1 to 4", pinned, epoch)
	}
	offline.Start()
	s.WaitForService(globalService, workerCount)
	s.WaitUntil(func(context.Context) error { return offline.CheckReady() })
	identity, err := worker.LoadIdentity(offline.DataDirectory)
	require.NoError(t, err)
	if epoch := identity.Trust.Current().Epoch(); epoch != 4 {
		t.Errorf("the worker has saved epoch %d, expected 4", epoch)
	}
}

// requireIdleWithOnly runs a second agent with the identity of offline, which can reach only the reachable managers.
func (s *scenario) requireIdleWithOnly(offline *testcluster.Worker, reachable []*testcluster.Manager) {
	// Redials back off to one a second for each manager, so this is several seconds of attempts.
	const minDialCount = 40
	identity, err := worker.LoadIdentity(offline.DataDirectory)
	require.NoError(s.t, err)
	var dialCount atomic.Int64
	network := transport.NewNetwork(func(ctx context.Context, address string) (net.Conn, error) {
		dialCount.Add(1)
		if !slices.ContainsFunc(reachable, func(member *testcluster.Manager) bool { return member.Identity.Address == address }) {
			return nil, errors.New("unreachable")
		}
		return (&net.Dialer{}).DialContext(ctx, "tcp", address)
	})
	driver := memory.New()
	agent, err := worker.New(worker.Config{
		Key: identity.Key, Trust: identity.Trust, DataDirectory: s.t.TempDir(), Driver: driver, Network: network, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(s.t, err)
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	group.Go(func() {
		if err := agent.Run(ctx); ctx.Err() == nil {
			s.t.Errorf("the agent stopped: %v", err)
		}
	})
	s.WaitUntil(func(context.Context) error {
		if running := driver.ListRunning(); len(running) > 0 || agent.CheckReady() == nil {
			s.t.Fatalf("a worker that reaches only retired managers is ready or runs tasks: %v", running)
		}
		if count := dialCount.Load(); count < minDialCount {
			return fmt.Errorf("the worker has dialed %d times, expected %d", count, minDialCount)
		}
		return nil
	})
}
