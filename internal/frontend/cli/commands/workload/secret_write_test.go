package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestSecretUpdateMustCoverEveryUnreadableSecretOfARunningService(t *testing.T) {
	task := &api.TaskSpec{Secrets: []*api.SecretReference{{Name: "password", Version: 1}, {Name: "certificate", Version: 1}}}
	consumers := []*api.ServiceInfo{{Spec: &api.ServiceSpec{Name: "db", Task: task}}}
	certificate := &api.SecretVersionInfo{Version: 1}
	secrets := []*api.SecretInfo{
		{Name: "password", Versions: []*api.SecretVersionInfo{{Version: 1}}}, {Name: "certificate", Versions: []*api.SecretVersionInfo{certificate}},
	}
	require.ErrorContains(t, checkSecretReferences(consumers, secrets, []string{"password"}), "`quorate secret update password FILE certificate FILE`")
	require.NoError(t, checkSecretReferences(consumers, secrets, []string{"password", "certificate"}))
	certificate.ManagerSetHashes = [][]byte{{1}}
	require.NoError(t, checkSecretReferences(consumers, secrets, []string{"password"}))
}
