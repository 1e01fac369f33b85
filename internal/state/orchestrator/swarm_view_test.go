package orchestrator

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/query"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func decodeSwarmView(t *testing.T, built *query.SwarmView) *workerpb.SwarmView {
	view := &workerpb.SwarmView{}
	require.NoError(t, view.UnmarshalVT(bytes.Join(built.Parts, nil)))
	return view
}

// A block reconciles a bounded number of workers, so the records of their tasks follow the workers' status only later.
func TestSwarmViewDependsOnlyOnTheStateWhileWorkersAwaitReconciliation(t *testing.T) {
	const workerCount = 2000
	s, networks := newSimulation(t), []string{"backend"}
	s.checked = false
	s.addWorkers(0, workerCount, nil)
	s.deployService(makeServiceSpec("other", "other:1", workerCount))
	service := makeNetworkedSpec("web", "web:1", 1, 0)
	service.Placement = &api.Placement{Constraints: []string{fmt.Sprint("node.hostname==worker-", workerCount-1)}}
	s.deployService(service)
	s.runUntilSettled()
	builder := query.NewSwarmViewBuilder(networks)
	requireState := func(expected api.TaskState) {
		t.Helper()
		require.Equal(t, expected, decodeSwarmView(t, builder.BuildView(newReader(s.fleet))).Tasks[0].State)
	}
	requireState(api.TaskState_TASK_STATE_RUNNING)

	indexes := lo.Times(workerCount, func(index int) uint32 { return uint32(index) })
	for _, isDown := range []bool{true, false} {
		s.setWorkersDown(isDown, indexes...)
		require.True(t, s.fleet.store.WorkerSets.Unreconciled.Has(workerCount-1))
		require.Equal(t, query.NewSwarmViewBuilder(networks).BuildView(newReader(s.fleet)).Digest, builder.BuildView(newReader(s.fleet)).Digest)
		s.runUntil(0, func() bool { return !s.fleet.store.WorkerSets.Unreconciled.Has(workerCount - 1) })
		requireState(lo.Ternary(isDown, api.TaskState_TASK_STATE_LOST, api.TaskState_TASK_STATE_RUNNING))
	}
}

// A part above api.MaxMessageBytes would end the stream of each worker that requests it.
func TestSwarmViewPartsDoNotGrowWithTheRevisionsOfAService(t *testing.T) {
	const revisionCount = 160
	s := newSimulation(t)
	s.checked = false
	s.addWorkers(0, 2, func(_ int, worker *api.WorkerSpec) { worker.Runtime = api.Runtime_RUNTIME_CONTAINER })
	for revision := range uint32(revisionCount) {
		service := makeNetworkedSpec("web", "web:1", revision+1, 0)
		service.Update = &api.UpdatePolicy{DelayMs: 3_600_000}
		service.Task.Container = &api.ContainerSpec{Labels: lo.Times(30, func(index int) *api.Label {
			return &api.Label{Key: fmt.Sprint("label", revision, "-", index), Value: strings.Repeat("x", 4000)}
		})}
		s.deployService(service)
		s.runStep(250)
		s.runStep(250)
	}
	built := query.NewSwarmViewBuilder([]string{"backend"}).BuildView(newReader(s.fleet))
	for _, part := range built.Parts {
		require.Less(t, len(part), 3*workerpb.SwarmViewBatchBytes)
	}
	view := decodeSwarmView(t, built)
	templates := lo.FlatMap(view.Services, func(service *workerpb.SwarmService, _ int) []*workerpb.SwarmTemplate { return service.Templates })
	require.Len(t, templates, revisionCount)
	for index, info := range s.listTasks("web") {
		require.Equal(t, info.Id, view.Tasks[index].Id)
		require.Equal(t, fmt.Sprint("label", info.Revision-1, "-0"), templates[view.Tasks[index].TemplateIndex].ContainerLabels[0].Key)
	}
}
