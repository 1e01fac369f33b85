package discovery

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
)

var selections = []directory.Selection{{Scope: "backend"}}

// createUpdate returns the update in which name is the only one of the selected network.
func createUpdate(epoch *linktest.Epoch, height uint64, name string, baseHeight uint64, signers ...int) *workerpb.DirectoryUpdate {
	var root *directory.Node
	root = root.Set(selections[0].Scope, nil, root.Set(name, []byte{}, nil))
	root.Seal(1)
	update := certifyDirectory(epoch, height, root, signers...)
	update.Proofs = []*workerpb.DirectoryProof{{Scope: selections[0].Scope, Nodes: directory.Query{Selection: selections[0]}.Prove(root, baseHeight)}}
	return update
}

// certifyDirectory returns an update without proofs.
func certifyDirectory(epoch *linktest.Epoch, height uint64, root *directory.Node, signers ...int) *workerpb.DirectoryUpdate {
	hash := root.GetHash()
	tree := certificate.NewMerkleTree([][]byte{{}, directory.EncodeRootLeaf(hash)})
	return &workerpb.DirectoryUpdate{
		Certificate: epoch.Certify(certificate.Checkpoint{Height: height, AssignmentsRoot: tree.Root()}, signers...), Root: hash[:], Path: tree.Prove(1),
	}
}

func expectName(t *testing.T, m *Mirror, expected string) {
	t.Helper()
	if leaves := slices.Collect(m.GetView()[selections[0]].ListLeaves()); len(leaves) != 1 || leaves[0].Key != expected {
		t.Fatalf("the view has %d names, expected only %q", len(leaves), expected)
	}
}

func createMirror(epoch *linktest.Epoch) *Mirror {
	m := NewMirror(certificate.PublicKey{})
	m.Subscribe(selections, guard.Position{})
	lo.Must(m.AcceptUpdate(createUpdate(epoch, 10, "current", 0, 0, 1, 2), epoch.Trust.Current()))
	return m
}

func TestNoManagerCanChangeOrRollBackACopy(t *testing.T) {
	replaced := linktest.NewEpoch(t)
	epoch, path := replaced.Replace(t, 0, 5), filepath.Join(t.TempDir(), "endpoints")
	require.NoError(t, os.WriteFile(path, lo.Must(createMirror(epoch).Encode(epoch.Trust.ClusterID())), 0o600))
	genuine, forged := createUpdate(epoch, 11, "next", 0, 0, 1, 2), createUpdate(epoch, 11, "forged", 0, 0, 1)
	for name, update := range map[string]*workerpb.DirectoryUpdate{
		"older":             createUpdate(epoch, 9, "older", 0, 0, 1, 2),
		"two signers":       forged,
		"replaced managers": createUpdate(replaced, 11, "forged", 0, 0, 1, 2),
		"another root":      {Certificate: genuine.Certificate, Path: genuine.Path, Root: forged.Root, Proofs: forged.Proofs},
		"another proof":     {Certificate: genuine.Certificate, Path: genuine.Path, Root: genuine.Root, Proofs: forged.Proofs},
		"only a root":       {Root: genuine.Root},
		"empty":             {},
	} {
		t.Run(name, func(t *testing.T) {
			restarted := NewMirror(certificate.PublicKey{})
			require.NoError(t, restarted.Load(path, epoch.Trust.ClusterID()))
			for _, m := range []*Mirror{createMirror(epoch), restarted} {
				_, _ = m.AcceptUpdate(update, epoch.Trust.Current())
				expectName(t, m, "current")
				lo.Must(m.AcceptUpdate(genuine, epoch.Trust.Current()))
				expectName(t, m, "next")
			}
		})
	}
}

func TestNewSelectionAcceptsNothingOlderThanTheWorkerHasVerified(t *testing.T) {
	epoch := linktest.NewEpoch(t)
	for height, mark := range map[uint64]guard.Position{9: {}, 19: {Epoch: 1, Height: 20}} {
		m := createMirror(epoch)
		m.Subscribe(nil, mark)
		m.Subscribe(selections, mark)
		if lo.Must(m.AcceptUpdate(createUpdate(epoch, height, "older", 0, 0, 1, 2), epoch.Trust.Current())) {
			t.Errorf("height %d is accepted after a copy at 10 and the mark %v", height, mark)
		}
	}
}

func TestUnknownReferenceIsFollowedByAWholeProof(t *testing.T) {
	epoch := linktest.NewEpoch(t)
	m, update := createMirror(epoch), createUpdate(epoch, 11, "next", 10, 0, 1, 2)
	for _, isRetried := range []bool{true, false} {
		_, err := m.AcceptUpdate(update, epoch.Trust.Current())
		if baseHeight := m.CreateRequest().Queries[0].BaseHeight; err == nil || errors.Is(err, directory.ErrUnknownReference) != isRetried || baseHeight != 0 {
			t.Fatalf("the error is %v, and the next base height %d", err, baseHeight)
		}
	}
}

func TestCopiesServeUntilTheFirstUpdateOfARestoredCluster(t *testing.T) {
	lost, restored, path := linktest.NewEpoch(t), linktest.NewEpoch(t), filepath.Join(t.TempDir(), "endpoints")
	m := NewMirror(certificate.PublicKey{})
	require.NoError(t, errors.Join(os.WriteFile(path, lo.Must(createMirror(lost).Encode(lost.Trust.ClusterID())), 0o600), m.Load(path, restored.Trust.ClusterID())))
	expectName(t, m, "current")
	lo.Must(m.AcceptUpdate(createUpdate(restored, 2, "restored", 0, 0, 1, 2), restored.Trust.Current()))
	expectName(t, m, "restored")
}

func TestRefreshOfANetworkIncludesItsAbsentNames(t *testing.T) {
	epoch, absent := linktest.NewEpoch(t), directory.Selection{Scope: "backend", Name: "absent"}
	m := createMirror(epoch)
	m.Subscribe([]directory.Selection{selections[0], absent}, guard.Position{})
	acceptAbsence := func(height uint64) {
		update := createUpdate(epoch, height, "current", 0, 0, 1, 2)
		root := m.subscriptions[selections[0]].root
		update.Proofs[0] = &workerpb.DirectoryProof{Scope: absent.Scope, Name: absent.Name, Nodes: directory.Query{Selection: absent}.Prove(root, 0)}
		lo.Must(m.AcceptUpdate(update, epoch.Trust.Current()))
	}
	acceptAbsence(10)
	lo.Must(m.AcceptUpdate(createUpdate(epoch, 11, "current", 0, 0, 1, 2), epoch.Trust.Current()))
	m.AddRefreshes([]Refresh{{Selection: selections[0], Done: make(chan struct{})}}, m.newest)
	m.FinishRefreshes()
	require.Len(t, m.refreshes, 1)
	for _, query := range m.CreateRequest().Queries {
		require.Empty(t, query.Digest, "a manager would not respond for the name %q", query.Name)
	}
	acceptAbsence(11)
	m.FinishRefreshes()
	require.Empty(t, m.refreshes)
}

func TestUnknownReferenceDoesNotDelayTheOtherProofs(t *testing.T) {
	epoch, other := linktest.NewEpoch(t), directory.Selection{Scope: "backend", Name: "next"}
	m, update := createMirror(epoch), createUpdate(epoch, 11, "next", 10, 0, 1, 2)
	m.Subscribe([]directory.Selection{selections[0], other}, guard.Position{})
	var root *directory.Node
	root = root.Set(other.Scope, nil, root.Set(other.Name, []byte{}, nil))
	root.Seal(1)
	update.Proofs = append(update.Proofs, &workerpb.DirectoryProof{Scope: other.Scope, Name: other.Name, Nodes: directory.Query{Selection: other}.Prove(root, 0)})
	hasChanged, err := m.AcceptUpdate(update, epoch.Trust.Current())
	require.ErrorIs(t, err, directory.ErrUnknownReference)
	require.True(t, hasChanged)
	require.Contains(t, m.GetView(), other)
	expectName(t, m, "current")
}
