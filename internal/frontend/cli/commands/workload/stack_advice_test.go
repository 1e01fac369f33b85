package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/compose"
)

func TestAllMissingGrantsAreListed(t *testing.T) {
	var services []*api.ServiceSpec
	for _, name := range []string{"rejected", "granted", "other"} {
		services = append(services, &api.ServiceSpec{Name: name, Task: &api.TaskSpec{Container: &api.ContainerSpec{HostPid: true}}})
	}
	grants := []*api.Grant{{Service: "granted", Permissions: []string{"host-pid"}}}
	require.Equal(t, []string{"quorate grant add other host-pid"}, listGrantCommands(5, services, grants, "quorate grant add rejected host-pid"))
}

func TestRedeployNamesTheJobsThatItDoesNotRun(t *testing.T) {
	plan := &compose.Plan{}
	var current []*api.ServiceInfo
	for name, path := range map[string]string{"relabeled": "labels.a", "changed": "task.image", "running": "labels.a"} {
		plan.Changes = append(plan.Changes,
			compose.Change{Kind: compose.KindService, Name: name, Action: compose.ActionUpdate, Fields: []compose.FieldChange{{Path: path}}})
		info := &api.ServiceInfo{Spec: &api.ServiceSpec{Name: name, Job: true}, DesiredTasks: 1, CompletedTasks: 1}
		if name == "running" {
			info.CompletedTasks = 0
		}
		current = append(current, info)
	}
	notices := listSkippedJobs(plan, current)
	require.Len(t, notices, 1)
	require.Contains(t, notices[0], "service update --force relabeled")
}
