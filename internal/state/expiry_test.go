package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

func TestManagerDetectsEachExpiryThatClusterTimeHasNotReached(t *testing.T) {
	const lifetimeMs = 10_000
	buildExpiringOperator := func(c *cluster, role api.Role) *api.Operation {
		operation := buildAddOperator("temporary", role, "")
		operation.GetAddOperator().ExpiresAtMs = c.clockMs + lifetimeMs
		return operation
	}
	join := buildJoinWorker(buildWorkerSpec("w1"))
	for name, prepare := range map[string]func(*testing.T) (c *cluster, command *Command, remainingMs int64){
		"operator": func(t *testing.T) (*cluster, *Command, int64) {
			c := newCluster(t)
			c.applyOperations(buildExpiringOperator(c, roleDeployer))
			require.True(t, c.state.IsKeyRecentlyExpired(certificate.PublicKey(derivePublicKey("temporary")), c.clockMs+lifetimeMs))
			return c, c.openSession("temporary").buildCommand(buildRemoveService("web")), lifetimeMs
		},
		"join token": func(t *testing.T) (*cluster, *Command, int64) {
			c := newCluster(t)
			c.applyOperations(c.buildCreateToken("token", 1))
			return c, c.openSession("token").buildCommand(join), 60_000
		},
		"creator of a join token": func(t *testing.T) (*cluster, *Command, int64) {
			c := newCluster(t)
			c.applyOperations(buildExpiringOperator(c, roleAdmin))
			c.expectResult("temporary", codeApplied, "", c.buildCreateToken("token", 1))
			return c, c.openSession("token").buildCommand(join), lifetimeMs
		},
		"proposal": func(t *testing.T) (*cluster, *Command, int64) {
			c := newThresholdCluster(t)
			id := c.proposeAs("root", buildAddOperator("scaler", roleScaler, ""))
			return c, c.openSession("bob").buildCommand(buildApprove(id)), proposalLifetimeMs
		},
		"approver": func(t *testing.T) (*cluster, *Command, int64) {
			c := newThresholdCluster(t)
			c.applyWithApproval(buildExpiringOperator(c, roleAdmin))
			id := c.proposeAs("temporary", buildAddOperator("scaler", roleScaler, ""))
			return c, c.openSession("root").buildCommand(buildApprove(id)), lifetimeMs
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, command, remainingMs := prepare(t)
			require.False(t, c.state.UsesRecentlyExpiredRight(command, c.clockMs+remainingMs-1))
			require.True(t, c.state.UsesRecentlyExpiredRight(command, c.clockMs+remainingMs))
			c.jumpTime(remainingMs)
			require.False(t, c.state.UsesRecentlyExpiredRight(command, c.clockMs), "execution refuses the command from now on")
		})
	}
}

func TestFirstManagerToResumeAfterAnOutageHasNoClockLead(t *testing.T) {
	c := newCluster(t)
	c.clockMs += 60_000
	c.advanceTime(250, 2)
	require.Zero(t, c.state.GetClockLeadMs(2))
}
