package bootstrap

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/verify/fuzzing"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/worker"
)

// FuzzLoadKeyFiles mutates each file that holds keys or a trust chain.
func FuzzLoadKeyFiles(f *testing.F) {
	epoch, directory := linktest.NewEpoch(f), f.TempDir()
	managerDirectory, workerDirectory, adminDirectory := filepath.Join(directory, "manager"), filepath.Join(directory, "worker"), filepath.Join(directory, "admin")
	identityPath, trustPath, recoveryPath := filepath.Join(adminDirectory, "identity"), filepath.Join(adminDirectory, TrustFile), filepath.Join(adminDirectory, RecoveryKeyFile)
	identity := lo.Must(keystore.Create(managerDirectory, "north", "north.test:7400"))
	require.NoError(f, errors.Join(
		lo.Must(keystore.Open(managerDirectory)).SaveTrust(epoch.Trust),
		worker.SaveIdentity(workerDirectory, worker.Identity{Name: "w1", Key: certificate.GenerateKey(), Trust: epoch.Trust}),
		PrepareDirectory(adminDirectory), os.WriteFile(identityPath, EncodeIdentity(identity), 0o600),
		SaveTrust(trustPath, epoch.Trust), SaveRecoveryKey(recoveryPath, epoch.RecoveryKey),
	))
	loaders := map[string]func() error{
		managerDirectory: func() error {
			keys, err := keystore.Open(managerDirectory)
			if err == nil {
				_, err = keys.LoadTrust()
			}
			return err
		},
		workerDirectory: func() error {
			_, err := worker.LoadIdentity(workerDirectory)
			return err
		},
		adminDirectory: func() error {
			_, identityErr := LoadIdentity(identityPath)
			_, trustErr := LoadTrust(trustPath)
			_, recoveryErr := LoadRecoveryKey(recoveryPath, epoch.Trust)
			return errors.Join(identityErr, trustErr, recoveryErr)
		},
	}
	paths := lo.Must(filepath.Glob(filepath.Join(directory, "*", "*")))
	for index, path := range paths {
		f.Add(uint8(index), fuzzing.NewMask(lo.Must(os.ReadFile(path))))
	}
	f.Fuzz(func(t *testing.T, pathIndex uint8, mask []byte) {
		path := paths[int(pathIndex)%len(paths)]
		original := lo.Must(os.ReadFile(path))
		content := fuzzing.ApplyMask(original, mask)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		err := loaders[filepath.Dir(path)]()
		require.NoError(t, os.WriteFile(path, original, 0o600))
		if err != nil && (bytes.Equal(content, original) || !strings.Contains(err.Error(), path)) {
			t.Fatalf("got the error %v, expected none for a valid file and otherwise one that names %s", err, path)
		}
	})
}
