package byzantine_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/manager/archive"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

var usesAllBehaviors = flag.Bool("all-behaviors", false, "run the recoveries under every behavior that lets a quorum form")

// recoveryFixture is a cluster without workers, whose faulty manager follows one behavior from each of its starts on.
type recoveryFixture struct {
	*testcluster.Cluster
	t      *testing.T
	faulty *byzantine.Controller
}

const recoveringIndex, faultyServerIndex = 0, 2

func startRecoveryFixture(t *testing.T, start testcluster.StartFunc, behaviorName string) *recoveryFixture {
	f := &recoveryFixture{t: t}
	behavior := byzantine.Behavior{Name: behaviorName, TargetKey: certificate.GenerateKey().Public()}
	f.Cluster = start(testcluster.Options{ConfigureManager: func(index int, config *manager.Config) {
		if index != faultyServerIndex {
			return
		}
		var err error
		f.faulty, err = byzantine.New(byzantine.Config{Network: config.Network, KeyDirectory: config.KeyDirectory})
		require.NoError(t, err)
		require.NoError(t, f.faulty.SetBehavior(behavior))
		config.Network, config.Now, config.EditReport = f.faulty.Network(), f.faulty.Now, f.faulty.EditReport
	}})
	spec := &api.ServiceSpec{Name: "web", Replicas: new(uint32(0)), Task: &api.TaskSpec{Image: "web"}}
	f.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}})
	require.NoError(t, f.Client.PutSecret(t.Context(), "password", []byte("value"), api.WriteMode_WRITE_MODE_CREATE, nil).Err)
	return f
}

func (f *recoveryFixture) readSegments(member *testcluster.Manager) map[string][]byte {
	paths, err := filepath.Glob(filepath.Join(member.DataDirectory, archive.DirectoryName, "*.segment"))
	require.NoError(f.t, err)
	segments := map[string][]byte{}
	for _, path := range paths {
		segments[filepath.Base(path)], err = os.ReadFile(path)
		require.NoError(f.t, err)
	}
	return segments
}

// sealSegments commits events until the log no longer reaches back to the first segment, and returns the segments.
func (f *recoveryFixture) sealSegments() map[string][]byte {
	const segmentCount = 8
	scale := &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: "web"}}}
	for len(f.readSegments(f.Managers[recoveringIndex])) < segmentCount {
		f.Apply(slices.Repeat([]*api.Operation{scale}, 4096)...)
	}
	return f.readSegments(f.Managers[recoveringIndex])
}

// waitForRecovery waits until member is ready, and has the expected segments with their true content.
func (f *recoveryFixture) waitForRecovery(member *testcluster.Manager, expected map[string][]byte) {
	f.t.Helper()
	member.WaitUntilReady()
	testcluster.WaitUntil(f.t, func() error {
		actual := f.readSegments(member)
		for name, content := range expected {
			if actual[name] == nil {
				return fmt.Errorf("%s lacks the segment %s", member.Identity.Name, name)
			}
			require.True(f.t, slices.Equal(content, actual[name]), "%s has a false segment %s", member.Identity.Name, name)
		}
		return nil
	})
}

func (f *recoveryFixture) loseJournal(member *testcluster.Manager) {
	for _, path := range storage.ListJournalFiles(node.GetJournalPath(member.KeyDirectory)) {
		require.NoError(f.t, os.Remove(path))
	}
}

// restoreBackup moves the first four managers to a cluster that starts from a backup. One of them has lost its copy.
func (f *recoveryFixture) restoreBackup() {
	directory := f.t.TempDir()
	backupPath, members := filepath.Join(directory, "backup"), f.Managers[:certificate.ManagerCount]
	_, err := f.Client.CreateBackup(f.t.Context(), backupPath)
	require.NoError(f.t, err)
	backup, err := bootstrap.VerifyBackup(backupPath, io.Discard)
	require.NoError(f.t, err)
	for _, member := range f.Managers {
		member.Stop()
	}
	var identities []*api.Manager
	for _, member := range members {
		name := member.Identity.Name
		member.KeyDirectory, member.DataDirectory = filepath.Join(directory, name, "keys"), filepath.Join(directory, name, "data")
		member.Identity, err = bootstrap.CreateManagerKeys(member.KeyDirectory, name, member.Identity.Address)
		require.NoError(f.t, err)
		identities = append(identities, member.Identity)
	}
	config, err := bootstrap.CreateRestoredCluster(directory, f.AdminConfig, &bootstrap.RestoreSource{BackupInfo: backup}, identities, false)
	require.NoError(f.t, err)
	for index, member := range members {
		require.NoError(f.t, bootstrap.InitializeManager(member.KeyDirectory, member.DataDirectory, config.Trust, backupPath))
		if index == recoveringIndex {
			member.Wipe()
		}
		member.Start()
	}
	f.Client = f.Dial(config)
}

func TestRecoveriesCompleteWhileAManagerAttacks(t *testing.T) {
	t.Parallel()
	expectedActions := map[string][]byzantine.Action{
		byzantine.SlowServing:  {byzantine.DelayedSyncResponses, byzantine.DelayedSegments},
		byzantine.ForgeServing: {byzantine.ForgedSyncResponses, byzantine.ForgedSegments},
	}
	names := []string{byzantine.SlowServing, byzantine.ForgeServing}
	if *usesAllBehaviors {
		// A manager that rejoins counts as failed, so the cluster then needs the votes that these never cast.
		nonVoters := []string{byzantine.Silent, byzantine.ExtendChain, byzantine.FillPeerBudgets, byzantine.DisplacementFlood}
		names = lo.Without(byzantine.ListBehaviors(), nonVoters...)
	}
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
				f := startRecoveryFixture(t, start, name)
				segments, member := f.sealSegments(), f.Managers[recoveringIndex]
				ctx, cancel := context.WithTimeout(t.Context(), 5*testcluster.Timeout)
				defer cancel()
				recoveryKey, err := bootstrap.LoadRecoveryKey(f.RecoveryKeyPath, f.Trust)
				require.NoError(t, err)

				t.Log("a rejoin, a snapshot and a backfill")
				member.Wipe()
				f.loseJournal(member)
				member.Start()
				f.waitForRecovery(member, segments)

				t.Log("the replacement of an honest manager")
				learner := f.AddLearner()
				options := client.ReplaceOptions{OldName: member.Identity.Name, Newcomer: learner.Identity, RecoveryKey: recoveryKey}
				require.NoError(t, f.Client.ReplaceManager(ctx, options))
				f.waitForRecovery(learner, segments)
				for _, action := range expectedActions[name] {
					// The honest peers may have served everything before the faulty one was asked.
					for f.faulty.GetCounts()[action] == 0 {
						require.NoError(t, ctx.Err(), "the faulty manager has sent no %s", action)
						learner.Wipe()
						learner.Start()
						f.waitForRecovery(learner, segments)
					}
				}

				t.Log("a restore")
				f.restoreBackup()
				member.WaitUntilReady()
				resharedCount, err := f.Client.ReshareSecrets(ctx, recoveryKey)
				require.NoError(t, err)
				require.EqualValues(t, 1, resharedCount)
				f.Apply(&api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: "web", Replicas: 1}}})
			})
		})
	}
}
