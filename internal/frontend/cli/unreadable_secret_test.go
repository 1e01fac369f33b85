package cli

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
)

func TestRegistryCredentialsDoNotRollAServiceWithAnUnreadableSecret(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("DOCKER_CONFIG", directory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "config.json"), []byte(`{"auths": {"localhost:1": {"username": "a", "password": "b"}}}`), 0o600))
	// editedResults maps the digest of a result to the encoded result that all managers send instead.
	var editedResults sync.Map
	c := &racingCluster{t: t, Cluster: testcluster.Start(t, testcluster.Options{WrapNetwork: func(_ int, network transport.Network) transport.Network {
		return testcluster.EditClientResponses(network, func(response *api.ClientResponse) {
			if edited, isEdited := editedResults.Load(string(response.GetRead().GetDigest())); isEdited {
				digest := sha256.Sum256(edited.([]byte))
				if response.Read.Digest = digest[:]; len(response.Read.Result) > 0 {
					response.Read.Result = edited.([]byte)
				}
			}
		})
	}})}
	editResult := func(query *api.Query, edit func(*api.QueryResult)) {
		result := c.read(query)
		digest := sha256.Sum256(api.Encode(result))
		edit(result)
		editedResults.Store(string(digest[:]), api.Encode(result))
	}
	runService := func(expectedCode int, verb string, arguments ...string) {
		runCommand(t, c.Cluster, expectedCode, slices.Concat([]string{"service", verb, "-d", "--no-resolve-image", "--with-registry-auth"}, arguments)...)
	}
	c.Apply(newWorker("w", api.Runtime_RUNTIME_CONTAINER), c.sealSecret("password"))
	runService(0, "create", "--name", "db", "--replicas", "0", "--secret", "password", "localhost:1/app")
	editResult(&api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES, Secret: "db-registry-auth"}, func(result *api.QueryResult) {
		result.Services[0].RunningTasks = 1
	})
	editResult(&api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS}, func(result *api.QueryResult) {
		for _, secret := range result.Secrets {
			secret.Versions[0].HasVoidShares = true
		}
	})
	runService(app.ExitRejected, "update", "db")
	runService(0, "update", "--secret-rm", "password", "db")
}
