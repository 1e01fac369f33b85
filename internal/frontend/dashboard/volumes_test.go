package dashboard_test

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/apijson"
)

func TestVolumesShowTheirWorkersAndWhatASlotWaitsFor(t *testing.T) {
	t.Parallel()
	const name, remedy = "shop:/srv/" + markup, "run `quorate volume select shop:/srv/www/1 --copy ID`"
	_, page := openMock(t, &api.QueryResult{
		Cluster: &api.ClusterInfo{
			FeatureLevel: 5, TimeMs: 1, Fleet: &api.FleetSummary{LostVolumeInstances: 1}, Volumes: &api.VolumeClusterInfo{IsRestoring: true},
		},
		Services: []*api.ServiceInfo{{Spec: &api.ServiceSpec{Name: "shop_db"}, DesiredTasks: 1, PendingTasks: 1, PendingReason: remedy}},
		Tasks:    []*api.TaskInfo{{Service: "shop_db", Slot: 1, State: api.TaskState_TASK_STATE_PENDING, Message: remedy, VolumeInstances: []string{name + "/1"}}},
		Workers:  []*api.WorkerInfo{{Spec: &api.WorkerSpec{Name: "w1"}}},
		Volumes: []*api.VolumeInfo{{
			Definition: &api.VolumeDefinition{Name: name, Kind: api.VolumeKind_VOLUME_KIND_HOST_PATH, Source: markup},
			Services:   []string{"shop_db"}, Workers: []string{"w1"}, InstanceCount: 1, LostCount: 1,
		}},
		VolumeInstances: []*api.VolumeInstanceInfo{{
			Volume: name, Number: 1, State: api.InstanceState_INSTANCE_STATE_LOST, Message: remedy, CopyId: 1<<63 + 1,
			Copies: []*api.VolumeCopyInfo{{Id: 1<<63 + 1, Worker: "w1"}, {Id: 2, Worker: "w2", IsActive: true}},
		}},
	}, []apijson.Object{}, &api.ManagerStatus{Phase: "voting"})
	page.waitForText("#warnings", "quorate restore finish")
	page.clickLink("#warnings", "1 volume instance lost")
	page.clickLink("#volumes", name)
	page.waitForText("#summary", "host path")
	page.waitForText("#instances", "8000000000000001")
	page.waitForText("#instances", remedy+"; other copies: 0000000000000002 on w2 (active)")
	page.requireNoInjection()
	page.clickLink("#instances", "w1")
	page.waitForText("#instances h2", "with a copy here")
	page.showView("view=service&name=shop_db")
	page.waitForText("#tasks", remedy)
	page.waitForText("#volumes", "lost")
	page.clickLink("#tasks", name+"/1")
	page.waitForText("#summary", "host path")
	page.run(chromedp.EmulateViewport(390, 844))
	page.saveScreenshot("volume-390")
	require.LessOrEqual(t, evaluateExpression[int](page, "document.documentElement.scrollWidth"), 390)
}
