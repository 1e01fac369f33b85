package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A client's wait would otherwise give up during the grace period of the earlier writer.
func TestPendingWriterSaysThatItAwaitsAStoppingOne(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployTogether(makeMountingSpec("db", 1, namedText))
	s.runUntilSettled()
	s.removeNamedService("db")
	require.NoError(t, s.tryDeploy(makeMountingSpec("postgres", 1, namedText)))
	s.requirePendingReason("postgres", "has not stopped yet")
	require.True(t, s.getService("postgres").AwaitsStoppingTasks)
	s.runUntilSettled()
	require.False(t, s.getService("postgres").AwaitsStoppingTasks)
}
