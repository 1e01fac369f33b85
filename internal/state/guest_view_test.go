package state

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/query"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func buildRoutedDeploy(name, host string, networks ...*api.NetworkAttachment) *api.Operation {
	operation := buildAttachedDeploy(name, 1, networks...)
	operation.GetDeployService().Spec.Labels = []*api.Label{{Key: "traefik.http.routers." + name + ".rule", Value: "Host(`" + host + "`)"}}
	return operation
}

// readViewLabels returns the only label of each service in the next view of builder.
func (c *cluster) readViewLabels(builder *query.SwarmViewBuilder) map[string]string {
	view, values := &workerpb.SwarmView{}, map[string]string{}
	require.NoError(c.t, view.UnmarshalVT(bytes.Join(builder.BuildView(c.state.Fleet()).Parts, nil)))
	for _, service := range view.Services {
		require.Len(c.t, service.Labels, 1, service.Name)
		values[service.Name] = service.Labels[0].Value
	}
	return values
}

func TestSwarmViewHasOnlyTheLabelsThatAShareAllows(t *testing.T) {
	c, public := newTenantCluster(t), &api.NetworkAttachment{Name: "public"}
	c.applyOperations(buildRoutedDeploy("bank", "bank.test", public), buildRoutedDeploy("shop_old", "old.test", public),
		buildShare("public", "shop", "shop.test"), buildShare("public", "blog", "blog.test"))
	c.expectResult("shop", codeApplied, "", buildRoutedDeploy("shop_web", "shop.test", public))
	c.expectResult("blog", codeApplied, "", buildRoutedDeploy("blog_web", "shop.test", public))
	c.settleTasks()
	builder := query.NewSwarmViewBuilder([]string{"public"})
	expected := map[string]string{"bank": "Host(`bank.test`)", "shop_old": "Host(`old.test`)", "shop_web": "Host(`shop.test`)", "blog_web": "false"}
	require.Equal(t, expected, c.readViewLabels(builder))
	events := c.queryAs("blog", &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS, Action: "service.labels-rejected"}).Events
	require.Len(t, events, 1)
	require.Contains(t, events[0].Message, `the host "shop.test"`)

	c.applyOperations(buildShare("public", "shop"), buildShare("public", "blog", "shop.test"))
	expected["shop_web"], expected["blog_web"] = "false", "Host(`shop.test`)"
	require.Equal(t, expected, c.readViewLabels(builder), "after the host has moved")

	// The old task is a full member until the new one is ready, which the tenant can prevent.
	c.expectResult("shop", codeApplied, "", buildRoutedDeploy("shop_old", "bank.test"))
	expected["shop_old"] = "false"
	require.Equal(t, expected, c.readViewLabels(builder), "while a member leaves")
}

func TestSwarmViewOfAGuestOmitsTheSharedNetwork(t *testing.T) {
	c := newTenantCluster(t)
	c.applyOperations(buildShare("public", "shop"), buildUpdateGrant("shop_reader", "swarm-api", ""))
	deploy := buildAttachedDeploy("shop_reader", 1, &api.NetworkAttachment{Name: "public"}, &api.NetworkAttachment{Name: "shop_default"})
	deploy.GetDeployService().Spec.Task.Container.SwarmApi = true
	c.expectResult("shop", codeApplied, "", deploy)
	networks, isAllowed := c.state.Fleet().ListSwarmNetworks(0, c.listTaskIDs(0)[0])
	require.True(t, isAllowed)
	require.Equal(t, []string{"shop_default"}, networks)
}
