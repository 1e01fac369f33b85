package state

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/stretchr/testify/require"
)

func TestHighPriorityAndDevicesNeedGrants(t *testing.T) {
	const denied = api.ResultCode_RESULT_CODE_PERMISSION_DENIED
	c := newCluster(t)
	buildPriorityDeploy := func(priority api.Priority) *api.Operation {
		return buildEditedDeploy("web", 1, func(spec *api.ServiceSpec) { spec.Priority = priority })
	}
	c.applyOperations(buildPriorityDeploy(api.Priority_PRIORITY_LOW))
	c.expectResult("root", denied, "quorate grant add web priority:high", buildPriorityDeploy(api.Priority_PRIORITY_HIGH))
	require.Equal(t, api.Priority_PRIORITY_LOW, c.getService("web").Spec.Priority, "priority after a rejection")
	c.applyOperations(buildUpdateGrant("web", "priority:high", ""), buildPriorityDeploy(api.Priority_PRIORITY_HIGH))
	c.expectResult("root", codeConflict, "still uses priority:high", buildUpdateGrant("web", "", "priority:high"))
	c.applyOperations(buildPriorityDeploy(api.Priority_PRIORITY_NORMAL), buildUpdateGrant("web", "", "priority:high"))
	c.expectResult("root", denied, "priority:high", buildRollbackTo("web", 2))
	c.expectResult("root", codeInvalid, "only priority:high", buildUpdateGrant("web", "priority:low", ""))

	deploy := buildContainerDeploy("fuse", 1, &api.ContainerSpec{Devices: []*api.Device{{HostPath: "/dev/null", ContainerPath: "/dev/example"}}})
	c.applyOperations(buildAddContainerWorker("engine"))
	c.expectResult("root", denied, "quorate grant add fuse device:/dev/null", deploy)
	c.applyOperations(buildUpdateGrant("fuse", "device:/dev/null", ""), deploy)
}

func TestOnlyAnAdministratorProvidesGPUs(t *testing.T) {
	const exceeded = api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED
	c := newCluster(t)
	c.applyOperations(buildAddWorker("first"), c.buildCreateToken("token", 1), buildAddOperator("team", api.Role_ROLE_DEPLOYER, "team-"))
	deploy := buildEditedDeploy("team-train", 2, func(spec *api.ServiceSpec) { spec.Task.Gpus = 2 })
	c.expectResult("team", exceeded, `4 GPUs, and the quota of operator "team" is 0; an administrator raises it`, deploy)
	c.applyOperations(buildUpdateOperator(&api.UpdateOperator{Name: "team", Bounds: &api.OperatorBounds{GpuQuota: 5}}))
	c.expectResult("team", codeApplied, "", deploy)
	c.expectResult("team", exceeded, "6 GPUs", buildScale("team-train", 3))

	joining := buildWorkerSpec("second")
	joining.Gpus = 8
	c.expectResult("token", api.ResultCode_RESULT_CODE_PERMISSION_DENIED, "cannot state GPUs", buildJoinWorker(joining))
}

func TestPromotionIsAuthorizedLikeADeploy(t *testing.T) {
	const denied = api.ResultCode_RESULT_CODE_PERMISSION_DENIED
	c := newCluster(t)
	deploy := func(image string, secretNames ...string) {
		operation := buildDeploy("team-web", 3, secretNames...)
		operation.GetDeployService().Spec.Task.Image = image
		operation.GetDeployService().Spec.Update = &api.UpdatePolicy{Canaries: 1, MonitorMs: new(uint32(1))}
		c.applyOperations(operation)
		for range 3 {
			c.settleTasks()
			c.jumpTime(1000)
		}
	}
	c.applyOperations(buildAddWorker("first"), c.buildPutSecret("other-key", "value"), buildAddOperator("team", api.Role_ROLE_DEPLOYER, "team-"))
	deploy("v1")
	deploy("v2", "other-key")
	c.expectResult("team", denied, "other-key", c.getService("team-web").MakePromotion())
	require.Equal(t, api.RolloutState_ROLLOUT_STATE_AWAITING_PROMOTION, c.getService("team-web").RolloutState, "state after a rejection")
	c.expectResult("root", codeApplied, "", c.getService("team-web").MakePromotion())
	deploy("v2", "other-key")
	deploy("v2", "other-key")
	deploy("v3")
	c.expectResult("team", denied, "other-key", c.getService("team-web").MakeAbort())
	c.expectResult("team", codeApplied, "", c.getService("team-web").MakePromotion())
}

func TestWorkloadControlsAreRejectedBelowLevel5(t *testing.T) {
	c := newClusterAtLevel(t, 4)
	c.applyOperations(buildDeploy("web", 1))
	for _, operation := range []*api.Operation{
		c.getService("web").MakePromotion(), c.getService("web").MakeAbort(), buildUpdateGrant("web", "priority:high", ""),
		buildEditedDeploy("web", 1, func(spec *api.ServiceSpec) { spec.Update = &api.UpdatePolicy{Canaries: 1} }),
	} {
		c.expectResult("root", codeInvalid, "unknown", operation)
	}
}
