package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/compose"
)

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
