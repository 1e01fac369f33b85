package state

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func buildLogOptionDeploy(name, option string) *api.Operation {
	key, value, _ := strings.Cut(option, "=")
	return buildContainerDeploy(name, 1, &api.ContainerSpec{Logging: &api.Logging{Options: []*api.Label{{Key: key, Value: value}}}})
}

func TestUnboundedLogOptionNeedsAGrant(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddContainerWorker("engine"), buildUpdateGrant("granted", "log-driver:json-file", ""))
	for _, option := range []string{
		"tag=web", "tag={{.ImageName}}/{{ .Name }}/{{.ID}}", "max-size=10m", "max-size=200K", "max-size=1.5 MiB", "max-size=1g", "max-size=1000",
		"max-file=100", "max-buffer-size=32m", "mode=blocking", "labels=team,stage",
	} {
		c.applyOperations(buildLogOptionDeploy("web", option))
	}
	for _, option := range []string{
		`tag={{pad "x" 200000000 0}}`, `tag={{.Name}}{{printf "%999999d" 1}}`, "tag={{range 1000000000}}x{{end}}", "tag={{{{.Name}}",
		"tag=" + strings.Repeat("x", 257), "max-size=1.1g", "max-size=1t", "max-size=-1", "max-size=1e12", "max-size=1.0e12", "max-file=101",
		"max-buffer-size=33m", "mode=non-blocking", "future-option=1",
	} {
		c.expectResult("root", codeDenied, "quorate grant add web log-driver:json-file", buildLogOptionDeploy("web", option))
		c.applyOperations(buildLogOptionDeploy("granted", option))
	}
}

func TestRaiseGrantsTheLogOptionsThatAServiceUses(t *testing.T) {
	c := newClusterAtLevel(t, 5)
	c.applyOperations(buildAddContainerWorker("engine"), buildLogOptionDeploy("large", "max-size=5g"), buildLogOptionDeploy("small", "max-size=5m"))
	c.executeReports(&statepb.Report{FeatureLevel: 6}, 0, 1, 2, 3)
	c.applyOperations(&api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: 6}}})
	grants := c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_GRANTS}).Grants
	require.Len(t, grants, 1)
	require.Equal(t, "large", grants[0].Service)
	require.Equal(t, []string{"log-driver:json-file"}, grants[0].Permissions)
}
