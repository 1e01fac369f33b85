package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

var dryRunOperation = &api.Operation{Kind: &api.Operation_DryRun{DryRun: &api.DryRun{}}}

func newClusterWithDeployer(t *testing.T, level uint32) *cluster {
	c := newClusterAtLevel(t, level)
	c.applyOperations(buildAddContainerWorker("w0"), buildAddContainerWorker("w1"), buildAddOperator("shop", roleDeployer, "shop"))
	return c
}

func buildDeployWithVolumes(replicas uint32, volumeCount int, volumeSuffix string) *api.Operation {
	container := &api.ContainerSpec{}
	for index := range volumeCount {
		container.Mounts = append(container.Mounts, &api.Mount{Source: fmt.Sprint("shop_", index, volumeSuffix), Target: fmt.Sprint("/data", index)})
	}
	return buildContainerDeploy("shop_web", replicas, container)
}

func buildLargeDeploy(secretNames ...string) *api.Operation {
	deploy := buildDeploy("shop_web", 0, secretNames...)
	task := deploy.GetDeployService().Spec.Task
	task.Image = pinnedImage
	for index := range 30 {
		task.Env = append(task.Env, fmt.Sprintf("V%d=%s", index, strings.Repeat("v", 2000)))
	}
	return deploy
}

// putLabeledSecrets stores 40 secrets with 512 KiB of labels each, and returns the preconditions on them.
func (c *cluster) putLabeledSecrets() *api.Preconditions {
	preconditions := &api.Preconditions{}
	for secretIndex := range 40 {
		name := fmt.Sprint("shop_", secretIndex)
		put := c.buildPutSecret(name, "value")
		for index := range 128 {
			put.GetPutSecret().Labels = append(put.GetPutSecret().Labels, &api.Label{Key: fmt.Sprint("k", index), Value: strings.Repeat("v", 4096)})
		}
		c.applyOperations(put)
		c.jumpTime(1000)
		info := c.getSecretInfo(name)
		preconditions.Secrets = append(preconditions.Secrets, &api.ObjectDigest{Name: name, Digest: api.HashSecret(info.Versions[0].Digest, info.Labels)})
	}
	return preconditions
}

// No size of a command shows its work on stored state, and one that does not apply can be repeated without end.
func TestWorkOnStoredStateIsLimitedInABlockAndChargedToItsKey(t *testing.T) {
	rollback := &api.Operation{Kind: &api.Operation_RollbackService{RollbackService: &api.RollbackService{Name: "shop_web", Revision: 1}}}
	for name, prepareState := range map[string]func(*cluster) (*api.Operation, *api.Preconditions){
		"move": func(c *cluster) (*api.Operation, *api.Preconditions) {
			c.applyOperations(buildDeployWithVolumes(1, 64, ""))
			return &api.Operation{Kind: &api.Operation_MoveTask{MoveTask: &api.MoveTask{Service: "shop_web", Slot: 1}}}, nil
		},
		"rollback to a large spec": func(c *cluster) (*api.Operation, *api.Preconditions) {
			c.applyOperations(buildLargeDeploy(), buildContainerDeploy("shop_web", 0, nil))
			return rollback, nil
		},
		"rollback to many volumes": func(c *cluster) (*api.Operation, *api.Preconditions) {
			c.applyOperations(buildDeployWithVolumes(100, 4, "-{{.Task.Slot}}"), buildDeployWithVolumes(100, 0, ""))
			return rollback, nil
		},
		"write of a secret of a large spec": func(c *cluster) (*api.Operation, *api.Preconditions) {
			c.applyOperations(c.buildPutSecret("shop_key", "first"), buildLargeDeploy("shop_key"))
			return c.buildPutSecret("shop_key", "second"), nil
		},
		"quota check of a secret beside many labels": func(c *cluster) (*api.Operation, *api.Preconditions) {
			c.putLabeledSecrets()
			return c.buildPutSecret("shop_key", "value"), nil
		},
		"release of a secret": func(c *cluster) (*api.Operation, *api.Preconditions) {
			c.putLabeledSecrets()
			return buildReleaseSecret("shop_0"), nil
		},
		"preconditions on secrets": func(c *cluster) (*api.Operation, *api.Preconditions) {
			preconditions := c.putLabeledSecrets()
			preconditions.Secrets = preconditions.Secrets[:10]
			return buildContainerDeploy("shop_web", 0, nil), preconditions
		},
	} {
		t.Run(name, func(t *testing.T) {
			level := uint32(FeatureLevel)
			if name == "move" || name == "rollback to many volumes" {
				// These operations read the claims of feature level 4.
				level = 4
			}
			c := newClusterWithDeployer(t, level)
			operation, preconditions := prepareState(c)
			for code, last := range map[api.ResultCode]*api.Operation{
				api.ResultCode_RESULT_CODE_DRY_RUN: dryRunOperation, api.ResultCode_RESULT_CODE_NOT_FOUND: buildScale("shop_missing", 1),
			} {
				if code != api.ResultCode_RESULT_CODE_DRY_RUN && strings.HasPrefix(name, "quota check") {
					// A command with a rejected operation does not reach that check.
					continue
				}
				client, block := c.openSession("shop"), Block{Height: c.state.Height() + 1}
				for range 1000 {
					body := client.buildCommand(operation, last).Body
					body.Preconditions = preconditions
					command, err := DecodeCommand(c.state.ClusterID(), &api.SignedCommand{Command: api.Encode(body)})
					require.NoError(t, err)
					block.Commands = append(block.Commands, command)
				}
				next, effects := c.state.Execute(block)
				require.Equal(t, code, effects.Results[0].Code, effects.Results[0].Message)
				require.Less(t, len(effects.Results), 300)
				postponed := block.Commands[len(effects.Results)]
				require.Equal(t, Executable, next.Classify(postponed))
				require.Positive(t, next.GetChargedBytes(postponed), "the command must wait for an empty budget")
				require.Greater(t, c.state.GetByteBudget(postponed.Signer)-next.GetByteBudget(postponed.Signer), MinByteRate)
			}
		})
	}
}

func TestCommandWithTooManyMovesIsRejected(t *testing.T) {
	c := newClusterWithDeployer(t, 4)
	c.applyOperations(buildDeployWithVolumes(1, 64, ""))
	moves := slices.Repeat([]*api.Operation{{Kind: &api.Operation_MoveTask{MoveTask: &api.MoveTask{Service: "shop_web", Slot: 1}}}}, 4000)
	c.expectResult("shop", api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "in separate commands", moves...)
	c.expectResult("shop", codeApplied, "", moves[:100]...)
}
