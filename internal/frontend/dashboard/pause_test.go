package dashboard_test

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/apijson"
)

func TestWarningsNameWhoHasPausedOrchestration(t *testing.T) {
	t.Parallel()
	_, page := openMock(t, &api.QueryResult{
		Cluster: &api.ClusterInfo{FeatureLevel: 5, TimeMs: 1, Fleet: &api.FleetSummary{}, OrchestrationPause: &api.OrchestrationPause{Signer: markup}},
	}, []apijson.Object{}, &api.ManagerStatus{Phase: "voting"})
	page.waitForText("#warnings", "orchestration paused by "+markup)
	page.requireNoInjection()
}
