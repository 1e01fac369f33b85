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

// restoreBackup restores the file cluster.backup onto new managers, from firstPort on, and moves the machines and the operator to them.
func (d *database) restoreBackup(firstPort int) {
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
	for _, m := range d.machines {
		m.killAgent()
		m.startAgent("--trust", trustPath)
	}
}

func TestPostgresLosesNoAcknowledgedRowInARestoreFromBeforeItsMove(t *testing.T) {
	d, previous := startLedger(t)
	d.expectSuccess("backup create cluster.backup", "")

	// The move gives up the rows so far.
	d.expectSuccess("volume move ledger_data/1 --without-data", "")
	m := lo.Without(d.machines, previous)[0]
	d.waitUntil("the new table", func() bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.acknowledgedIDs = nil
		_, err := d.runStatement(m, "create table entries (id int primary key)")
		return err == nil
	})
	require.Equal(t, m, d.expectOneVolume("ledger", "the move"))
	copyID := d.getCopyID("ledger_data/1")

	d.restoreBackup(7700)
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
