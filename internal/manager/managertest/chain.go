// Package managertest executes blocks on a real state without consensus, for tests of the manager's parts.
package managertest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
)

const startTimeMs = 1_800_000_000_000

// Chain is a cluster state with two administrators and a running clock.
type Chain struct {
	t     testing.TB
	Trust *certificate.Trust
	// State is the state after the last block.
	State       *state.State
	Keys        [2]*certificate.PrivateKey
	ManagerKeys [certificate.ManagerCount]*certificate.PrivateKey
	// sequence is the last sequence number that Apply used.
	sequence uint64
}

// NewChain returns a chain whose first block has set the cluster time.
func NewChain(t testing.TB) *Chain { return NewChainAtLevel(t, state.FeatureLevel) }

// NewChainAtLevel is NewChain for a cluster at featureLevel.
func NewChainAtLevel(t testing.TB, featureLevel uint32) *Chain {
	chain := &Chain{t: t}
	generateSealingKey := func() []byte {
		key, err := secret.GenerateSealingKey()
		require.NoError(chain.t, err)
		return key.PublicKey().Bytes()
	}
	genesis := &api.Genesis{FormatVersion: certificate.GenesisVersion, FeatureLevel: featureLevel, Managers: &api.ManagerSet{Epoch: 1}, RecoveryKey: generateSealingKey()}
	var reports []state.Report
	for index := range chain.ManagerKeys {
		chain.ManagerKeys[index] = certificate.GenerateKey()
		key, name := chain.ManagerKeys[index].Public(), fmt.Sprint("manager-", index)
		genesis.Managers.Managers = append(genesis.Managers.Managers,
			&api.Manager{Name: name, Address: name + ":7000", SigningKey: key[:], SealingKey: generateSealingKey()})
		reports = append(reports, state.Report{Signer: index, Body: &statepb.Report{Sequence: 1, ClockMs: startTimeMs}})
	}
	for index := range chain.Keys {
		chain.Keys[index] = certificate.GenerateKey()
		key := chain.Keys[index].Public()
		genesis.Administrators = append(genesis.Administrators, &api.Administrator{Name: fmt.Sprint("admin-", index), Key: key[:]})
	}
	var err error
	chain.Trust, err = certificate.NewTrust(api.Encode(genesis))
	require.NoError(chain.t, err)
	chain.State, err = state.New(chain.Trust)
	require.NoError(chain.t, err)
	chain.Execute(state.Block{Reports: reports})
	return chain
}

// Restore replaces the cluster with one at the same feature level that is restored from its snapshot.
func (c *Chain) Restore() {
	var snapshot bytes.Buffer
	require.NoError(c.t, c.State.WriteSnapshot(&snapshot))
	genesis, digest := c.Trust.Genesis().CloneVT(), sha256.Sum256(snapshot.Bytes())
	genesis.RestoredSnapshotDigest = digest[:]
	for index, manager := range genesis.Managers.Managers {
		c.ManagerKeys[index] = certificate.GenerateKey()
		key := c.ManagerKeys[index].Public()
		manager.SigningKey = key[:]
	}
	var err error
	c.Trust, err = certificate.NewTrust(api.Encode(genesis))
	require.NoError(c.t, err)
	c.State, err = state.Restore(c.Trust, &snapshot)
	require.NoError(c.t, err)
	c.sequence = 0
}

// Execute runs block at the next height.
func (c *Chain) Execute(block state.Block) *state.Effects {
	block.Height = c.State.Height() + 1
	var effects *state.Effects
	c.State, effects = c.State.Execute(block)
	return effects
}

// SignCommand completes command as one of the only session of administrator signer, and signs it.
func (c *Chain) SignCommand(signer int, command *api.Command) *state.Command {
	clusterID, key := c.Trust.ClusterID(), c.Keys[signer].Public()
	command.ClusterId, command.SignerKey = clusterID[:], key[:]
	command.SessionId, command.SessionExpiresAtMs = make([]byte, state.SessionIDSize), startTimeMs+(10*time.Minute).Milliseconds()
	decoded, err := state.DecodeCommand(clusterID, certificate.SignCommand(c.Keys[signer], command))
	require.NoError(c.t, err)
	return decoded
}

// Apply executes operations as the next command of the first administrator, and fails the test unless it applies.
func (c *Chain) Apply(operations ...*api.Operation) *state.Effects {
	c.t.Helper()
	c.sequence++
	effects := c.Execute(state.Block{Commands: []*state.Command{c.SignCommand(0, &api.Command{Sequence: c.sequence, Operations: operations})}})
	if len(effects.Results) != 1 || effects.Results[0].Code != api.ResultCode_RESULT_CODE_APPLIED {
		c.t.Fatalf("got results %v, expected one applied command", effects.Results)
	}
	return effects
}
