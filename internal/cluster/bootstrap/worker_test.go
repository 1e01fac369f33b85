package bootstrap

import (
	"context"
	"encoding/base64"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/worker"
)

func createJoiner(trust *certificate.Trust) client.Config {
	return client.Config{Key: certificate.GenerateKey(), Trust: trust}
}

// enrolWithTokens returns the directory of a worker that has used the tokens of joiners, in that order.
func enrolWithTokens(t *testing.T, joiners ...client.Config) string {
	directory, identity := t.TempDir(), worker.Identity{Name: "worker", Key: certificate.GenerateKey(), Trust: joiners[0].Trust}
	for _, joiner := range joiners {
		identity.AddToken(joiner.Key.Public())
	}
	require.NoError(t, worker.SaveIdentity(directory, identity))
	return directory
}

// checkWithStatus is checkEnrolment with managers that agree on status.
func checkWithStatus(t *testing.T, directory string, joiner client.Config, status enrolmentStatus) (worker.Identity, enrolmentStatus, error) {
	return checkEnrolment(t.Context(), directory, joiner, func(context.Context, worker.Identity, uint64) enrolmentStatus { return status })
}

func TestUsedTokenDoesNotMoveAWorkerBack(t *testing.T) {
	joiner, restored := createJoiner(linktest.NewEpoch(t).Trust), linktest.NewEpoch(t).Trust
	directory := enrolWithTokens(t, joiner)
	require.NoError(t, PinWorkerTrust(directory, restored))
	identity, status, err := checkWithStatus(t, directory, joiner, statusEnrolled)
	require.NoError(t, err)
	require.Equal(t, statusEnrolled, status)
	require.Equal(t, restored.ClusterID(), identity.Trust.ClusterID())
}

func TestSuccessionIsFinal(t *testing.T) {
	old, restored := linktest.NewEpoch(t).Trust, linktest.NewEpoch(t).Trust
	directory := enrolWithTokens(t, createJoiner(old))
	require.NoError(t, worker.SaveSuccessor(directory, old, restored))
	_, _, err := checkWithStatus(t, directory, createJoiner(old), statusEnrolled)
	require.ErrorIs(t, err, worker.ErrClusterSucceeded)
	require.ErrorIs(t, PinWorkerTrust(directory, old), worker.ErrClusterSucceeded)
	require.Equal(t, restored.ClusterID(), lo.Must(LoadWorker(directory)).Trust.ClusterID())
}

func createRestoredTrust(t *testing.T) *certificate.Trust {
	genesis := linktest.NewEpoch(t).Trust.Genesis().CloneVT()
	genesis.RestoredSnapshotDigest = make([]byte, len(certificate.Hash{}))
	return lo.Must(certificate.NewTrust(api.Encode(genesis)))
}

func TestJoinOfARestoredClusterWithANewKeyIsFinal(t *testing.T) {
	old := linktest.NewEpoch(t).Trust
	directory := enrolWithTokens(t, createJoiner(old))
	require.NoError(t, beginJoin(directory, worker.Identity{Name: "worker", Key: certificate.GenerateKey(), Trust: createRestoredTrust(t)}))
	require.ErrorIs(t, PinWorkerTrust(directory, old), worker.ErrClusterSucceeded)
}

func TestManualMoveIsFinalOnlyToARestoredCluster(t *testing.T) {
	old, unrelated := linktest.NewEpoch(t).Trust, linktest.NewEpoch(t).Trust
	restored := createRestoredTrust(t)
	directory := enrolWithTokens(t, createJoiner(old))
	for _, trust := range []*certificate.Trust{unrelated, old, restored, restored} {
		require.NoError(t, PinWorkerTrust(directory, trust))
	}
	_, _, err := checkWithStatus(t, directory, createJoiner(old), statusEnrolled)
	require.ErrorIs(t, err, worker.ErrClusterSucceeded)
	require.ErrorIs(t, PinWorkerTrust(directory, old), worker.ErrClusterSucceeded)
	require.Equal(t, restored.ClusterID(), lo.Must(LoadWorker(directory)).Trust.ClusterID())
}

func TestRemovedWorkerJoinsAgainOnlyWithAnUnusedToken(t *testing.T) {
	trust := linktest.NewEpoch(t).Trust
	first, second := createJoiner(trust), createJoiner(trust)
	directory := enrolWithTokens(t, first, second)
	for _, joiner := range []client.Config{first, second} {
		_, status := lo.Must2(checkWithStatus(t, directory, joiner, statusRemoved))
		require.NotEqual(t, statusNeedsKey, status)
	}
	_, status := lo.Must2(checkWithStatus(t, directory, createJoiner(trust), statusRemoved))
	require.Equal(t, statusNeedsKey, status)
}

func TestInterruptedJoinKeepsItsEnrolmentAndAcceptsANewToken(t *testing.T) {
	cluster := lo.Must(CreateLocalCluster(t.TempDir(), [...]string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4"}))
	directory, joiner := t.TempDir(), createJoiner(cluster.Trust)
	seed := joiner.Key.Seed()
	token := "QUORATE1." + base64.RawURLEncoding.EncodeToString(seed[:]) + "." + string(lo.Must(cluster.Trust.MarshalText()))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, JoinWorker(ctx, directory, token, &api.WorkerSpec{Name: "worker"}, worker.Enrolment{DetectsCPU: true}))

	identity, status := lo.Must2(checkWithStatus(t, directory, joiner, statusRemoved))
	require.True(t, identity.DetectsCPU)
	require.Equal(t, statusRemoved, status)
	_, status = lo.Must2(checkWithStatus(t, directory, createJoiner(cluster.Trust), statusRemoved))
	require.Equal(t, statusNeedsKey, status)
}
