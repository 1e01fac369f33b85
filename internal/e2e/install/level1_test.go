package install

import (
	"context"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/release"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// requireStartFailure runs the stopped manager with name on binary, and requires an exit with an error that matches
// pattern.
func (c *processCluster) requireStartFailure(name, binary, pattern string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testcluster.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, binary, append([]string{"manager"}, c.nodes.ListDirectoryFlags(name)...)...)
	command.Dir, command.WaitDelay = c.directory, time.Second
	output, err := command.CombinedOutput()
	require.NoError(c.t, ctx.Err(), "%s has not exited:\n%s", name, output)
	require.Error(c.t, err, "%s has exited with status 0:\n%s", name, output)
	require.Regexp(c.t, pattern, string(output))
}

// The test follows the error's advice, from 0.1.0 through 0.2.0 at both of its levels.
func TestRollingUpgradeFromLevel1IsRefusedAndLosesNothing(t *testing.T) {
	t.Parallel()
	c := startRelease(t, release.Level1Commit)
	level2Binary := release.BuildProgram(t, release.ExtractCommit(t, release.Level2Commit), "./cmd/quorate")
	load := c.startLoad(c.createThroughCLI)
	requireRefusal := func(previousBinary string) {
		c.stopProcess(managerNames[0], syscall.SIGKILL)
		c.requireStartFailure(managerNames[0], c.newBinary, `cannot start from feature level 1, and the managers m\d and m\d run an earlier release`)
		c.restartManager(managerNames[0], previousBinary)
		// Every quorum now needs the manager that has refused.
		c.stopProcess(managerNames[1], syscall.SIGKILL)
		load.waitForProgress()
		c.restartManager(managerNames[1], previousBinary)
	}
	requireRefusal(c.oldBinary)
	for _, name := range managerNames {
		c.restartManager(name, level2Binary)
	}
	for _, name := range workerNames {
		c.stopProcess(name, syscall.SIGKILL)
		require.NoError(t, c.nodes.RestartNode(name, level2Binary))
	}
	c.cliBinary.Store(&level2Binary)
	requireRefusal(level2Binary)

	testcluster.WaitUntil(t, func() error { return c.newCommand(level2Binary, "feature-level", "2").Run() })
	load.waitForProgress()
	// Without its data, this manager starts from the genesis, which has level 1.
	c.stopProcess(managerNames[0], syscall.SIGKILL)
	c.removeReplicaData(managerNames[0])
	c.restartManager(managerNames[0], c.newBinary)
	c.stopProcess(managerNames[1], syscall.SIGKILL)
	load.waitForProgress()
	load.stop()
	requireServices(t, c.admin, load.listAcknowledged())
	require.NoError(t, c.checkTasks())
}

// Release 0.1.0 does not read the signing journal, so it would contradict the votes in it.
func TestLevel1ReleaseRefusesUpgradedFiles(t *testing.T) {
	t.Parallel()
	c, name := startRelease(t, release.Level1Commit), managerNames[0]
	c.upgradeAllNodes()
	const logRefusal, markRefusal = "unknown kind|header has 170 bytes", "high-water mark has format version 2"
	// The log is written lazily, so after SIGKILL it may hold no new record. SIGTERM flushes it.
	c.stopProcess(name, syscall.SIGKILL)
	c.requireStartFailure(name, c.oldBinary, logRefusal+"|"+markRefusal)
	c.restartManager(name, c.newBinary)
	c.deployProbe(c.newBinary)
	c.stopProcess(name, syscall.SIGTERM)
	c.requireStartFailure(name, c.oldBinary, logRefusal)
	c.removeReplicaData(name)
	c.requireStartFailure(name, c.oldBinary, markRefusal)

	c.restartManager(name, c.newBinary)
	c.stopProcess(managerNames[1], syscall.SIGKILL)
	c.deployProbe(c.newBinary)
}
