package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/streampb"
)

func newSecretConsumer(name string) *api.ServiceSpec {
	return &api.ServiceSpec{Name: name, Task: &api.TaskSpec{Image: "app", Secrets: []*api.SecretReference{{Name: "db"}}}}
}

func TestReplacementOfDeadManagerResumesAndLosesNoCommand(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{Workers: 1})
		ctx, cancel := context.WithTimeout(t.Context(), 2*testcluster.Timeout)
		defer cancel()
		c := cluster.Client
		require.NoError(t, c.PutSecret(ctx, "db", []byte("hunter2"), api.WriteMode_WRITE_MODE_CREATE, nil).Err)
		require.NoError(t, c.DeployService(ctx, newSecretConsumer("before")).Err)
		recoveryKey, err := bootstrap.LoadRecoveryKey(cluster.RecoveryKeyPath, cluster.Trust)
		require.NoError(t, err)
		otherKey, err := secret.GenerateSealingKey()
		require.NoError(t, err)
		cluster.Managers[3].Stop()
		options := client.ReplaceOptions{OldName: cluster.Managers[3].Identity.Name, Newcomer: cluster.AddLearner().Identity}

		for expected, change := range map[string]func(*client.ReplaceOptions){
			"not that of cluster": func(o *client.ReplaceOptions) { o.RecoveryKey = otherKey },
			"has no manager":      func(o *client.ReplaceOptions) { o.OldName = "absent" },
		} {
			invalid := options
			change(&invalid)
			if err := c.ReplaceManager(ctx, invalid); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("error is %v, expected %q", err, expected)
			}
		}
		options.RecoveryKey = recoveryKey
		unsafe := options
		unsafe.OldName = cluster.Managers[0].Identity.Name
		if err := cluster.Dial(cluster.AdminConfig, client.WithReadyTimeout(3*time.Second)).ReplaceManager(ctx, unsafe); !errors.Is(err, client.ErrRefused) {
			t.Errorf("replacing a healthy manager while another is down gives %v", err)
		}

		var load sync.WaitGroup
		loadCtx, stopLoad := context.WithCancel(ctx)
		defer load.Wait()
		defer stopLoad()
		loadClient := cluster.Dial(cluster.AdminConfig)
		load.Go(func() {
			for replicas := uint32(0); loadCtx.Err() == nil; replicas++ {
				if err := loadClient.ScaleService(ctx, "before", replicas%3).Err; err != nil {
					t.Errorf("a command during the replacement gives %v", err)
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
		// Each run is interrupted one step later than the one before.
		for _, step := range []string{"began", "staged", "split", "has begun"} {
			stepCtx, interrupt := context.WithCancel(ctx)
			options.Progress = func(line string) {
				if t.Log(line); strings.Contains(line, step) {
					interrupt()
				}
			}
			err := c.ReplaceManager(stepCtx, options)
			if interrupt(); !errors.Is(err, context.Canceled) {
				t.Fatalf("the run that ends at %q gives %v", step, err)
			}
		}
		options.Progress = nil
		startedAt := time.Now()
		require.NoError(t, c.ReplaceManager(ctx, options))
		if elapsed, epoch := time.Since(startedAt), c.Trust().Current().Epoch(); elapsed < streampb.LeaseDuration || epoch != 2 {
			t.Errorf("the last run ended after %s, in epoch %d", elapsed, epoch)
		}

		// The quorum now needs the learner, and the task needs the new shares.
		cluster.Managers[0].Stop()
		require.NoError(t, c.DeployService(ctx, newSecretConsumer("after")).Err)
		cluster.WaitForService("after", 1)
	})
}

func TestJoinTokenAndBackupOnRealManagers(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	token, outcome := cluster.Client.CreateJoinToken(ctx, client.JoinTokenOptions{Name: "rack", Lifetime: time.Hour, Uses: 1})
	require.NoError(t, outcome.Err)
	for index, expected := range []client.Status{client.StatusApplied, client.StatusRejected} {
		privateKey := certificate.GenerateKey()
		key := privateKey.Public()
		spec := &api.WorkerSpec{Name: fmt.Sprint("joiner", index), Key: key[:], Region: "east", CpuMillis: 1000, MemoryMib: 1024}
		if _, outcome = client.JoinWorkerWithKey(ctx, token, spec, privateKey, client.WithReadyTimeout(testcluster.Timeout)); outcome.Status != expected {
			t.Fatalf("use %d of the token is %s with error %v, expected %s", index+1, outcome.Status, outcome.Err, expected)
		}
	}

	cluster.Managers[0].Stop()
	path := filepath.Join(t.TempDir(), "backup")
	created, err := cluster.Client.CreateBackup(ctx, path)
	require.NoError(t, err)
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	verified, err := client.VerifyBackup(file, io.Discard)
	require.NoError(t, err)
	if verified.Digest != created.Digest || verified.Checkpoint.Height < outcome.Result.Height {
		t.Errorf("the backup is of height %d, and a command was acknowledged at %d", verified.Checkpoint.Height, outcome.Result.Height)
	}
}

func TestReplacementPassesAMalformedSecret(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{Workers: 1})
		ctx, cancel := context.WithTimeout(t.Context(), 2*testcluster.Timeout)
		defer cancel()
		c := cluster.Client
		require.NoError(t, c.PutSecret(ctx, "db", []byte("hunter2"), api.WriteMode_WRITE_MODE_CREATE, nil).Err)
		malformed, err := c.SealSecret("malformed", []byte("value"), api.WriteMode_WRITE_MODE_CREATE, nil)
		require.NoError(t, err)
		malformed.GetPutSecret().Payload.RecoverySealedKey[40]++
		cluster.Apply(malformed)
		recoveryKey, err := bootstrap.LoadRecoveryKey(cluster.RecoveryKeyPath, cluster.Trust)
		require.NoError(t, err)
		var progress strings.Builder
		require.NoError(t, c.ReplaceManager(ctx, client.ReplaceOptions{
			OldName: cluster.Managers[3].Identity.Name, Newcomer: cluster.AddLearner().Identity, RecoveryKey: recoveryKey,
			Progress: func(line string) { fmt.Fprintln(&progress, line) },
		}))
		if text := progress.String(); !strings.Contains(text, `secret "malformed"`) || strings.Contains(text, `"db"`) {
			t.Errorf("the progress is %q, expected it to name only the malformed secret", text)
		}
		require.NoError(t, c.DeployService(ctx, newSecretConsumer("after")).Err)
		cluster.WaitForService("after", 1)
	})
}
