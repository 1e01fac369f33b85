package cli

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestStatusOfAProposedCommandIsThatOfItsChanges(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		_, bob := addOperator(t, cluster, "bob", api.Role_ROLE_ADMIN, "")
		addOperator(t, cluster, "leaver", api.Role_ROLE_DEPLOYER, "")
		cluster.Apply(&api.Operation{Kind: &api.Operation_SetApprovalThreshold{SetApprovalThreshold: &api.SetApprovalThreshold{Threshold: 2}}})
		receiptDirectory := t.TempDir()
		proposeRemoval := func() certificate.Hash {
			var document struct {
				CommandID certificate.Hash `json:"command_id"`
			}
			output := runCommand(t, cluster, app.ExitProposed, "--format", "json", "--receipt-dir", receiptDirectory, "operator", "rm", "leaver")
			require.NoError(t, json.Unmarshal([]byte(output), &document))
			runCommand(t, cluster, app.ExitProposed, "command", "status", document.CommandID.String())
			return document.CommandID
		}
		withdrawn, approved := proposeRemoval(), proposeRemoval()
		require.Contains(t, runCommand(t, cluster, 0, "receipt", "verify", filepath.Join(receiptDirectory, approved.String()+".receipt")), "was proposed")
		require.NoError(t, cluster.Client.WithdrawProposal(t.Context(), withdrawn).Err)
		require.NoError(t, bob.ApproveProposal(t.Context(), approved).Err)
		runCommand(t, cluster, app.ExitRejected, "command", "status", withdrawn.String())
		runCommand(t, cluster, 0, "command", "status", approved.String())
	})
}

func TestWaitCountsTheCompletionsOfTheCurrentReplicas(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Workers: 1, ProcessDriver: true, AllowCommands: true})
	runCommand(t, cluster, 0, "service", "create", "--name", "once", "--replicas", "11", "--restart-condition", "none", "app", "true")
	runCommand(t, cluster, 0, "service", "scale", "once=0")
	runCommand(t, cluster, 0, "node", "update", "--availability", "pause", "--filter", "role=worker")
	runCommand(t, cluster, app.ExitNotConverged, "service", "scale", "--progress-timeout", "200ms", "once=1")
}
