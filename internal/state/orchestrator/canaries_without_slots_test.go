package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestCanaryStageOfAServiceWithoutSlotsStillRejectsChanges(t *testing.T) {
	s := newContainerSimulation(t, 4)
	makeSpec := func(image string, replicas uint32, mountText string) *api.ServiceSpec {
		service := setImage(image, makeMountingSpec("db", replicas, mountText))
		service.Update = &api.UpdatePolicy{Canaries: 1}
		return service
	}
	s.deployTogether(makeSpec("v1", 2, namedText))
	s.deployTogether(makeSpec("v2", 2, namedText))
	require.NoError(t, s.runOperation(func(o *Orchestrator) error { return runScale(o, s.nextCommandID(), "db", 0) }))
	s.runUntilSettled()
	require.NotZero(t, s.fleet.store.LookUpService("db").Rollout.Canaries)

	job := makeSpec("v2", 1, namedText)
	job.Job, job.Update, job.Restart = true, nil, &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE}
	s.requireRejection(s.tryDeploy(job), api.ResultCode_RESULT_CODE_CONFLICT, "cannot become a job")
	require.NoError(t, s.submitPromotion(s.fleet.Fork(), "db"), "the remedy of that rejection")
	changed := makeSpec("v2", 2, `source: "current"`)
	s.requireRejection(s.tryDeploy(changed), api.ResultCode_RESULT_CODE_INVALID, "cannot change the volume mounts")

	changed.Update = nil
	s.deployTogether(changed)
	for slot := range uint32(2) {
		key := s.getSlotTask("db", slot+1).Volumes.ListMounts()[0].InstanceKey
		require.Equal(t, api.FormatInstanceName("current", slot+1), s.fleet.store.Catalog.FormatInstanceName(key))
	}
}
