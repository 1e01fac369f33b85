package containers

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/cluster/child"
	"github.com/quorate/quorate/internal/cluster/launcher"
)

// restoreBackup restores the file cluster.backup onto new managers, from firstPort on, and moves machines and the operator to them.
// It returns the path of the new trust file.
func (d *database) restoreBackup(firstPort int, machines ...*machine) string {
	getPath := func(kind string, index int) string { return filepath.Join(d.directory, fmt.Sprint(kind, index)) }
	var identityPaths []string
	for index := range certificate.ManagerCount {
		address := fmt.Sprint("127.0.0.1:", firstPort+index)
		keygen := exec.Command(executablePath, "manager", "keygen", "--name", fmt.Sprint("restored", index), "--address", address, "--key-dir", getPath("keys", index))
		identityPaths = append(identityPaths, getPath("identity", index))
		require.NoError(d.t, os.WriteFile(identityPaths[index], lo.Must(keygen.Output()), 0o600))
		for _, m := range d.machines {
			m.forwardPort(address)
		}
	}
	restored := make(chan error, 1)
	go func() {
		output, err := d.runCommand("backup restore cluster.backup --new-recovery-key --output-dir restored --manager " + strings.Join(identityPaths, ","))
		restored <- lo.Validate(err == nil, "%v: %s", err, output)
	}()
	trustPath, managers := filepath.Join(d.directory, "restored", "cluster.trust"), launcher.New(launcher.Config{Directory: d.directory})
	d.waitUntil("the trust file", func() bool { return len(restored) > 0 || len(lo.Must(filepath.Glob(trustPath))) == 1 })
	for index := range certificate.ManagerCount {
		name, flags := fmt.Sprint("restored", index), fmt.Sprintf("--key-dir %s --data-dir %s", getPath("keys", index), getPath("data", index))
		d.expectSuccess("manager init "+trustPath+" --backup cluster.backup "+flags, "")
		require.NoError(d.t, managers.StartProgram(name, executablePath, strings.Fields("manager "+flags)...))
		d.t.Cleanup(func() { child.Kill(managers.GetProcess(name)) })
	}
	require.NoError(d.t, <-restored)
	d.configPath = filepath.Join(d.directory, "restored", "admin.yaml")
	d.expectFailure("restore finish", "worker1")
	for _, m := range machines {
		m.killAgent()
		m.startAgent("--trust", trustPath)
	}
	return trustPath
}

// moveWithoutRows gives the server an empty copy on m, and creates its table there.
func (d *database) moveWithoutRows(m *machine) {
	d.expectSuccess("volume move ledger_data/1 --without-data --to "+m.name, "")
	d.waitUntil("the new table", func() bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.acknowledgedIDs = nil
		_, err := d.runStatement(m, "create table entries (id int primary key)")
		return err == nil
	})
	require.Equal(d.t, m, d.expectOneVolume("ledger", "the move"))
}

func TestPostgresLosesNoAcknowledgedRowInARestoreFromBeforeItsMove(t *testing.T) {
	d, previous := startLedger(t)
	d.expectSuccess("backup create cluster.backup", "")

	m := lo.Without(d.machines, previous)[0]
	d.moveWithoutRows(m)
	copyID := d.getCopyID("ledger_data/1")

	d.restoreBackup(7700, d.machines...)
	d.waitUntil("the markers of both stores", func() bool {
		_, err := d.runCommand("restore finish")
		return err == nil
	})
	d.waitForOutput("volume ps ledger_data", "ledger_data/1 +lost .*"+copyID)
	require.Empty(t, append(m.listContainers(d.service), previous.listContainers(d.service)...))
	d.expectSuccess("volume select ledger_data/1 --copy "+copyID, "")
	require.Equal(t, m, d.expectOneVolume("ledger", "the restore"))
	d.verifyRows()
}

func TestServerOnAnOlderCopyStopsWhenTheWorkerThatHasMissedTheRestoreReturns(t *testing.T) {
	d, previous := startLedger(t)
	d.expectSuccess("backup create cluster.backup", "")
	// The previous worker misses the move, so its marker stays active.
	previous.killAgent()
	require.NoError(t, previous.engine.Stop())
	m := lo.Without(d.machines, previous)[0]
	d.moveWithoutRows(m)
	copyID := d.getCopyID("ledger_data/1")
	d.stopWriters()
	m.killAgent()
	require.NoError(t, m.engine.Stop())

	require.NoError(t, previous.engine.Start())
	trustPath := d.restoreBackup(7710, previous)
	d.expectSuccess("restore finish --without "+m.name, "")
	d.waitUntil("the server on the older copy", func() bool { return len(previous.listContainers(d.service)) == 1 })
	d.expectSuccess("service create --name other --mount src=other,dst=/data --detach REGISTRY/tool:1 wait", "")
	d.waitForOutput("service ps other", m.name+" has missed the restore")

	require.NoError(t, m.engine.Start())
	m.startAgent("--trust", trustPath)
	d.waitForOutput("volume ps ledger_data", "ledger_data/1 +lost .*"+copyID)
	d.waitUntil("the stop of the server", func() bool { return len(previous.listContainers(d.service)) == 0 })
	d.waitForOutput("service ls", "other .* 1/1 ")
	d.expectSuccess("volume select ledger_data/1 --copy "+copyID, "")
	var rows string
	d.waitUntil("the server on the newer copy", func() (isRunning bool) {
		rows, _ = d.runStatement(m, "select id from entries")
		return rows != ""
	})
	require.Subset(t, strings.Fields(rows), d.acknowledgedIDs)
}
