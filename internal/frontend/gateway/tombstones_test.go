package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func callTombstoneRoutes(t *testing.T, cluster *testcluster.Cluster, c *caller) {
	const path = "/v1/services/billing_api"
	require.NoError(t, cluster.Client.PutSecret(t.Context(), "token", []byte("value"), api.WriteMode_WRITE_MODE_CREATE, nil).Err)
	cluster.Apply(api.MakeSecretRemoval("token"))
	expectMember(t, "token", c.send("GET", "/v1/removed-secrets", "", 200), "tombstones", 0, "name")
	c.send("POST", "/v1/secrets/token/restore", "", 200)
	c.send("POST", "/v1/secrets/token/restore", "", 404)

	c.send("PUT", path, `{"stack": "billing", "replicas": 2, "task": {"image": "api"}}`, 200)
	for _, restorePath := range []string{path + "/restore", "/v1/stacks/billing/restore?run_jobs=true"} {
		c.send("DELETE", path, "", 200)
		expectMember(t, "2", c.send("GET", "/v1/removed-services?stack=billing", "", 200), "tombstones", 0, "service", "replicas")
		c.send("POST", restorePath, `{"replicas": 1}`, 400)
		c.send("POST", restorePath, "", 200)
		expectMember(t, "2", c.send("GET", path, "", 200), "service", "spec", "replicas")
	}
	conflict := c.send("POST", "/v1/stacks/billing/restore", "", 409)
	expectMember(t, "rejected", conflict, "outcome")
	expectMember(t, "conflict", conflict, "code")
	c.send("DELETE", path+"?purge=yes", "", 400)
	c.send("DELETE", path+"?purge=true", "", 200)
	c.send("POST", path+"/restore", "", 404)
}
