package state

import (
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/stretchr/testify/require"
)

func buildCancelCommand(commandID []byte) *api.Operation {
	return &api.Operation{Kind: &api.Operation_CancelCommand{CancelCommand: &api.CancelCommand{CommandId: commandID}}}
}

func TestOnlyTheSignerOrAnAdministratorCancelsACommand(t *testing.T) {
	const canceled = api.ResultCode_RESULT_CODE_CANCELED
	for keyName, expected := range map[string]api.ResultCode{"alice": canceled, "root": canceled, "bob": codeApplied} {
		c := newCluster(t)
		c.applyOperations(buildDeploy("web", 0), buildAddOperator("alice", api.Role_ROLE_SCALER, "web"), buildAddOperator("bob", api.Role_ROLE_DEPLOYER, ""))
		client := c.openSession("alice")
		command := client.buildCommand(buildScale("web", 5))
		c.expectResult(keyName, codeApplied, "", buildCancelCommand(command.ID[:]))
		c.state = reloadState(t, c.state)
		c.jumpTime(hourMs/2 - 1000)
		results := c.executeBlock(nil, command, client.buildCommand(buildScale("web", 6))).Results
		require.Equal(t, expected, results[0].Code, "code after a cancellation by "+keyName)
		require.Equal(t, codeApplied, results[1].Code, "code of the session's next command")
		c.jumpTime(2 * hourMs)
		require.Zero(t, c.state.cancellations.Len(), "cancellation count after the expiry")
	}
}

func TestCancellationOfAnAppliedCommandIsAConflict(t *testing.T) {
	c := newCluster(t)
	command := c.openSession("root").buildCommand(buildDeploy("web", 0))
	results := c.executeBlock(nil, command, c.openSession("root").buildCommand(buildCancelCommand(command.ID[:]))).Results
	require.Equal(t, codeConflict, results[1].Code, "code in the command's block")
	c.expectResult("root", codeConflict, "has already applied", buildCancelCommand(command.ID[:]))
	c.applyOperations(buildAddOperator("bob", api.Role_ROLE_DEPLOYER, ""))
	c.expectResult("bob", codeDenied, "another key signed", buildCancelCommand(command.ID[:]))
}

func TestCancellationsAreValidatedAndLimited(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("alice", api.Role_ROLE_SCALER, ""))
	c.expectResult("alice", codeInvalid, "command_id has 1 bytes", buildCancelCommand([]byte{1}))
	for index := range maxSignerCancellations {
		c.expectResult("alice", codeApplied, "", buildCancelCommand(fmt.Appendf(nil, "%032d", index)))
	}
	c.expectResult("alice", codeQuota, "limit of 256", buildCancelCommand(make([]byte, 32)))
	c.applyOperations(buildCancelCommand(make([]byte, 32)))
}

func TestAdministratorCannotCancelAnothersVote(t *testing.T) {
	const canceled = api.ResultCode_RESULT_CODE_CANCELED
	for keyName, expected := range map[string]api.ResultCode{"bob": canceled, "carol": codeApplied} {
		c := newThresholdCluster(t)
		id := c.proposeAs("root", buildRemoveOperator("carol"))
		for _, operation := range []*api.Operation{buildPropose(buildRemoveOperator("ci")), buildApprove(id)} {
			vote := c.openSession("bob").buildCommand(operation)
			c.expectResult(keyName, codeApplied, "", buildCancelCommand(vote.ID[:]))
			require.Equal(t, expected, c.executeBlock(nil, vote).Results[0].Code, "code after a cancellation by "+keyName)
		}
		deploy := c.openSession("bob").buildCommand(buildDeploy("web", 1))
		c.applyOperations(buildCancelCommand(deploy.ID[:]))
		require.Equal(t, canceled, c.executeBlock(nil, deploy).Results[0].Code, "code of a deploy")
	}
}
