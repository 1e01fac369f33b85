package install

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/verify/release"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestRollingUpgradeLosesNoCommandAndRestartsNoTask(t *testing.T) {
	t.Parallel()
	c := startRelease(t, release.Level5Commit)
	load, signals := c.startLoad(c.createThroughCLI, c.createThroughClient), []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}
	for index, name := range slices.Concat(managerNames, workerNames[:1]) {
		c.upgradeProcess(name, signals[index%2])
		c.waitUntilAllVote()
		load.waitForProgress()
		c.deployProbe([]string{c.oldBinary, c.newBinary}[index%2])
	}
	// The last worker shows that the previous release keeps working at the new level.
	c.raiseFeatureLevel()
	load.waitForProgress()
	c.deployProbe(c.oldBinary)
	c.deployProbe(c.newBinary)
	c.upgradeProcess(workerNames[1], syscall.SIGKILL)
	// This manager replays a log in which the level rises.
	c.upgradeProcess(managerNames[0], syscall.SIGKILL)
	c.waitUntilAllVote()
	c.deployProbe(c.newBinary)
	load.waitForProgress()
	load.stop()
	requireServices(t, c.admin, load.listAcknowledged())

	c.runProgram(c.newBinary, "service", "scale", "--detach", "--receipt-dir", "receipts", load.listAcknowledged()[0][0]+"=0")
	for _, binary := range []string{c.oldBinary, c.newBinary} {
		c.runProgram(binary, append([]string{"receipt", "verify"}, findPaths(t, c.directory, "receipts", "*")...)...)
	}
	require.NoError(t, c.checkTasks())
}

// One manager of each release loses its data while its three peers run the other release.
func TestManagersOfBothReleasesCatchUpFromEachOther(t *testing.T) {
	t.Parallel()
	c := startRelease(t, release.Level5Commit)
	load := c.startLoad(c.createThroughClient)
	// The logs no longer reach back to the genesis after four snapshots.
	for revision := range 60 {
		require.NoError(t, c.admin.Execute(t.Context(), newPaddedDeployOperation(revision)).Err)
	}
	wipeManager := func(name, binary string) {
		c.stopProcess(name, syscall.SIGKILL)
		replicaDirectory := filepath.Join(c.directory, name, "data", "replica")
		require.DirExists(t, replicaDirectory)
		require.NoError(t, os.RemoveAll(replicaDirectory))
		load.waitForProgress()
		require.NoError(t, c.nodes.RestartNode(name, binary))
		c.waitUntilAllVote()
	}
	wipeManager(managerNames[0], c.newBinary)
	for _, name := range managerNames[1:3] {
		c.upgradeProcess(name, syscall.SIGTERM)
		c.waitUntilAllVote()
	}
	wipeManager(managerNames[3], c.oldBinary)
	// Until the level is raised, a manager can return to the previous release with its files.
	c.stopProcess(managerNames[1], syscall.SIGKILL)
	require.NoError(t, c.nodes.RestartNode(managerNames[1], c.oldBinary))
	c.waitUntilAllVote()
	// Every quorum now has the two managers that were wiped.
	c.stopProcess(managerNames[2], syscall.SIGKILL)
	load.waitForProgress()
	load.stop()
	requireServices(t, c.admin, load.listAcknowledged())
}

func TestDrainWaitsForTheTasksOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	c := startRelease(t, release.Level5Commit)
	c.deployProbe(c.oldBinary)
	c.runProgram(c.newBinary, append([]string{"node", "drain"}, workerNames...)...)
	for _, name := range workerNames {
		result, _, err := c.admin.Read(t.Context(), &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Worker: name})
		if err != nil || len(result.Tasks) > 0 {
			t.Errorf("after the drain, worker %s has the tasks %v (error %v), expected none", name, result.GetTasks(), err)
		}
	}
}

func (c *processCluster) raiseFeatureLevel() {
	level := fmt.Sprint(state.FeatureLevel)
	advice := "quorate feature-level " + level
	if output := c.runProgram(c.newBinary, "status"); !strings.Contains(output, advice) {
		c.t.Errorf("the status of an upgraded cluster lacks %q:\n%s", advice, output)
	}
	// The command is rejected until a report of each upgraded manager has committed.
	testcluster.WaitUntil(c.t, func() error { return c.newCommand(c.newBinary, "feature-level", level).Run() })
	if output := c.runProgram(c.newBinary, "status"); strings.Contains(output, advice) {
		c.t.Errorf("the status at level %s has %q:\n%s", level, advice, output)
	}
}

// No manager of the old release is left to catch up from, so each data directory must open by itself.
func TestDataBackupAndReceiptsOfEveryKilledReleaseOpen(t *testing.T) {
	t.Parallel()
	for name, commit := range map[string]string{
		"0.1.0": release.Level1Commit, "0.2.0": release.Level2Commit, "0.3.0": release.Level3Commit, "0.4.0": release.Level4Commit, "0.5.0": release.Level5Commit,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startRelease(t, commit)
			load := c.startLoad(slices.Repeat([]serviceCreator{c.createThroughCLI}, 4)...)
			// Over 1 MiB of blocks causes a snapshot.
			for revision := range 12 {
				c.runProgram(c.oldBinary, "service", "create", "--detach", "--name", fmt.Sprint("padded", revision),
					"--replicas", "0", "--env", "PADDING="+strings.Repeat("x", 100_000), "nginx")
			}
			namesInBackup := load.listAcknowledged()
			c.runProgram(c.oldBinary, "backup", "create", backupFile)
			c.killManagersInTurn(load)
			c.upgradeTogether(load)
			c.runProgram(c.newBinary, append([]string{"receipt", "verify"}, findPaths(t, c.directory, "receipts", "*")...)...)
			c.restoreBackup(namesInBackup)
		})
	}
}

// killManagersInTurn leaves one manager behind the others, and two with votes and blocks that have not committed.
func (c *processCluster) killManagersInTurn(load *mixedLoad) {
	for index, name := range managerNames {
		require.True(c.t, c.nodes.GetProcess(name).IsRunning(), "%s has exited", name)
		c.stopProcess(name, syscall.SIGKILL)
		switch index {
		case 0:
			load.waitForProgress()
		case 1:
			time.Sleep(200 * time.Millisecond)
		}
	}
}

// upgradeTogether restarts all nodes with this release, and raises the feature level.
func (c *processCluster) upgradeTogether(load *mixedLoad) {
	for _, name := range slices.Concat(managerNames, workerNames) {
		c.upgradeProcess(name, syscall.SIGKILL)
	}
	c.cliBinary.Store(&c.newBinary)
	c.waitUntilAllVote()
	load.waitForProgress()
	c.deployProbe(c.newBinary)
	// The raise is refused while a join token has no known creator.
	tokenNames := strings.Fields(string(c.readOutput(c.newBinary, "join-token", "ls", "--quiet")))
	c.runProgram(c.newBinary, append([]string{"join-token", "revoke"}, tokenNames...)...)
	c.raiseFeatureLevel()
	load.waitForProgress()
	load.stop()
	requireServices(c.t, c.admin, load.listAcknowledged())
	c.deployProbe(c.newBinary)
	for _, name := range managerNames {
		discarded, _ := filepath.Glob(filepath.Join(c.directory, name, "data", "replica.discarded.*"))
		require.Empty(c.t, discarded, "data that %s has set aside", name)
	}
}

// restoreBackup replaces the managers with a cluster that starts from backupFile.
func (c *processCluster) restoreBackup(namesInBackup [][]string) {
	t := c.t
	restoredNames := []string{"r0", "r1", "r2", "r3"}
	restore := []string{"backup", "restore", backupFile, "--manager", c.generateIdentities(c.newBinary, restoredNames),
		"--recovery-key", bootstrap.RecoveryKeyFile, "--output-dir", "restored"}
	for _, name := range managerNames {
		c.stopProcess(name, syscall.SIGKILL)
	}
	c.runProgram(c.newBinary, append(restore, "--detach")...)
	for _, name := range restoredNames {
		c.runProgram(c.newBinary, append([]string{"manager", "init", "restored/" + bootstrap.TrustFile, "--backup", backupFile}, c.nodes.ListDirectoryFlags(name)...)...)
		require.NoError(t, c.nodes.StartProgram(name, c.newBinary, append([]string{"manager"}, c.nodes.ListDirectoryFlags(name)...)...))
	}
	c.runProgram(c.newBinary, restore...)
	requireServices(t, c.dialCluster(filepath.Join(c.directory, "restored", bootstrap.AdminConfigFile)), namesInBackup)
}
