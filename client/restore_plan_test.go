package client

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func selectAll(*api.Tombstone) bool { return true }

func buildServiceTombstone(name string, replicas uint32, task *api.TaskSpec) *api.Tombstone {
	return &api.Tombstone{Name: name, RemovalNumber: 1, Service: &api.ServiceSpec{Name: name, Replicas: &replicas, Task: task}}
}

func TestRestoreNamesEveryLossUnlessItAcceptsThem(t *testing.T) {
	services := []*api.Tombstone{buildServiceTombstone("a", 1, nil), buildServiceTombstone("b", 1, nil)}
	services[1].Missing = []string{"its volume"}
	_, err := buildRestorePlan(RestoreOptions{}, services, nil, selectAll, "stack shop lacks c")
	require.ErrorContains(t, err, "stack shop lacks c; service b lacks its volume; --accept-losses")
	require.Equal(t, api.ResultCode_RESULT_CODE_CONFLICT, GetResultCode(err))

	plan, err := buildRestorePlan(RestoreOptions{AcceptsLosses: true}, services, nil, selectAll, "stack shop lacks c")
	require.NoError(t, err)
	require.Equal(t, []string{"stack shop lacks c", "service b lacks its volume"}, plan.Notices)
	require.False(t, plan.Operations[0].GetDeployService().AcceptsLosses, "a loss that the operator has not seen is accepted")
	require.True(t, plan.Operations[1].GetDeployService().AcceptsLosses)
}

func TestLargeRestoreIsDividedAndNamesWhatRemains(t *testing.T) {
	services := []*api.Tombstone{buildServiceTombstone("db", 9000, &api.TaskSpec{Container: &api.ContainerSpec{Mounts: []*api.Mount{{}, {}, {}, {}}}})}
	for index := range 30 {
		services = append(services, buildServiceTombstone(fmt.Sprint("s", index), 1, &api.TaskSpec{Image: strings.Repeat("x", 100<<10)}))
	}
	plan, err := buildRestorePlan(RestoreOptions{}, services, nil, selectAll)
	require.NoError(t, err)
	replicas := map[string]uint32{}
	require.NoError(t, plan.Execute(func(operations []*api.Operation) Outcome {
		for _, operation := range operations {
			name, count := operation.GetScaleService().GetName(), operation.GetScaleService().GetReplicas()
			if spec := operation.GetDeployService().GetSpec(); spec != nil {
				name, count = spec.Name, spec.GetReplicas()
			}
			require.LessOrEqual(t, 4*(count-replicas[name]), uint32(maxCommandMounts))
			replicas[name] = count
		}
		return Outcome{Err: checkContent(&api.Command{Operations: operations})}
	}).Err)
	require.Len(t, replicas, len(services))
	require.EqualValues(t, 9000, replicas["db"])

	commandCount := 0
	outcome := plan.Execute(func([]*api.Operation) Outcome {
		if commandCount++; commandCount == 3 {
			return newRefusedOutcome(errors.New("no quorum"))
		}
		return Outcome{}
	})
	require.Equal(t, StatusUnknown, outcome.Status)
	require.NotErrorIs(t, outcome.Err, ErrRefused)
	require.ErrorContains(t, outcome.Err, "`quorate service scale db=9000`, then `quorate service restore s0 s1 ")
}
