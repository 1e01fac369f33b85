package process

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestRestartRemovesOnlyItsOwnSecretsThatNoTaskHas(t *testing.T) {
	directory := lo.Must(os.MkdirTemp("/dev/shm", "secrets-test"))
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	f, other := openFixture(t, Config{SecretsDirectory: directory}), openFixture(t, Config{SecretsDirectory: directory})
	for _, worker := range []*fixture{f, other} {
		worker.startTask(1, &api.TaskSpec{Secrets: []*api.SecretReference{{Name: "key"}}}, []byte("value"))
	}
	orphan := filepath.Join(directory, f.getSecretsPrefix()+"orphan")
	require.NoError(t, os.Mkdir(orphan, 0o700))
	f = f.reopen()
	require.NoDirExists(t, orphan)
	require.DirExists(t, f.getEntry(1).SecretsPath)
	require.DirExists(t, other.getEntry(1).SecretsPath)
}
