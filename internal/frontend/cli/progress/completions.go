package progress

import (
	"context"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/frontend/cli/app"
)

// countCompletedTasks counts the replicas that have exited successfully and are not restarted.
func countCompletedTasks(ctx context.Context, conn *app.Connection, service *api.ServiceInfo) (uint32, error) {
	missingCount := service.DesiredTasks - min(service.RunningTasks, service.DesiredTasks)
	// Services have an ID from feature level 3.
	if service.Id != 0 || missingCount == 0 || service.Spec.GetRestart().GetCondition() == api.RestartCondition_RESTART_CONDITION_ANY {
		return min(service.CompletedTasks, missingCount), nil
	}
	cluster, err := conn.GetCluster(ctx)
	if err != nil || cluster.FeatureLevel > 1 {
		return min(service.CompletedTasks, missingCount), err
	}
	count, err := countLevel1Completions(ctx, conn, service.Spec.Name)
	return min(count, missingCount-min(service.PendingTasks, missingCount)), err
}

// countLevel1Completions counts the slots whose newest listed task is complete, because feature level 1 has no such count.
func countLevel1Completions(ctx context.Context, conn *app.Connection, name string) (count uint32, _ error) {
	result, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: name})
	newestBySlot := map[uint32]*api.TaskInfo{}
	for _, task := range result.GetTasks() {
		if task.Id > newestBySlot[task.Slot].GetId() {
			newestBySlot[task.Slot] = task
		}
	}
	for _, task := range newestBySlot {
		if task.State == api.TaskState_TASK_STATE_COMPLETE {
			count++
		}
	}
	return count, err
}
