package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/query"
)

func TestOneShareOfASwarmViewSufficesForTheLabelsOfAGuest(t *testing.T) {
	c := newTenantCluster(t)
	c.applyOperations(buildShare("public", "shop", "shop.test"), buildShare("monitoring", "shop"))
	c.expectResult("shop", codeApplied, "", buildRoutedDeploy("shop_web", "shop.test", &api.NetworkAttachment{Name: "public"}, &api.NetworkAttachment{Name: "monitoring"}))
	c.settleTasks()
	require.Equal(t, "Host(`shop.test`)", c.readViewLabels(query.NewSwarmViewBuilder([]string{"monitoring", "public"}))["shop_web"])
	require.Equal(t, "false", c.readViewLabels(query.NewSwarmViewBuilder([]string{"monitoring"}))["shop_web"])
}
