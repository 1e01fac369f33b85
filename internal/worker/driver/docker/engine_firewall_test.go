package docker

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

func TestFirewallOfARestoredEngineFollowsItsSettings(t *testing.T) {
	for name, test := range map[string]struct {
		arguments, config            string
		isBridgeNew, isConfigChanged bool
		expectedError                string
	}{
		"defaults":              {arguments: "-H fd:// --live-restore"},
		"flag":                  {arguments: "--live-restore --iptables=false -D", config: "{}", expectedError: "--iptables=false"},
		"file":                  {config: `{"live-restore": true, "iptables": false}`, expectedError: "--iptables=false"},
		"file with a firewall":  {arguments: "--config-file /other.json", config: `{"iptables": true}`},
		"absent file":           {arguments: "--config-file=/other.json", expectedError: "no such file"},
		"changed file":          {config: "{}", isConfigChanged: true, expectedError: "has changed"},
		"bridge of this engine": {config: `{"iptables": false}`, isConfigChanged: true, isBridgeNew: true},
	} {
		t.Run(name, func(t *testing.T) {
			d := &Driver{config: Config{procDirectory: t.TempDir()}}
			directory := filepath.Join(d.config.procDirectory, strconv.Itoa(os.Getpid()))
			configPath := filepath.Join(directory, "root", lo.Ternary(strings.Contains(test.arguments, "other"), "other.json", defaultEngineConfigPath))
			require.NoError(t, os.MkdirAll(filepath.Dir(configPath), 0o700))
			require.NoError(t, os.Symlink("/proc/self/stat", filepath.Join(directory, "stat")))
			require.NoError(t, os.WriteFile(filepath.Join(directory, "cmdline"), []byte(strings.ReplaceAll("dockerd "+test.arguments+" ", " ", "\x00")), 0o600))
			getTime := func(isAfterStart bool) time.Time {
				return lo.Must(d.readStartTime(os.Getpid())).Add(lo.Ternary(isAfterStart, time.Minute, -time.Minute))
			}
			if test.config != "" {
				require.NoError(t, os.WriteFile(configPath, []byte(test.config), 0o600))
				require.NoError(t, os.Chtimes(configPath, time.Time{}, getTime(test.isConfigChanged)))
			}
			if err := d.checkRestoredEngine(os.Getpid(), getTime(test.isBridgeNew)); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

func TestStartTimeOfAProcessIsWithinOneTick(t *testing.T) {
	command, earliest := exec.CommandContext(t.Context(), "true"), time.Now()
	require.NoError(t, command.Start())
	latest := time.Now()
	startedAt := lo.Must((&Driver{config: Config{procDirectory: "/proc"}}).readStartTime(command.Process.Pid))
	readDuration := time.Since(latest)
	require.NoError(t, command.Wait())
	require.WithinRange(t, startedAt, earliest, latest.Add(10*time.Millisecond+readDuration))
}

func TestFirewallOfAnEngineInstanceIsCheckedOnce(t *testing.T) {
	t.Cleanup(func() { firewallInstance.Store("") })
	e := newFakeEngine(t)
	require.NoError(t, e.checkEngineFirewall(t.Context(), "1/1"))
	e.configure(func() { e.info.LiveRestoreEnabled = true })
	require.NoError(t, e.checkEngineFirewall(t.Context(), "1/1"))
	require.ErrorContains(t, e.checkEngineFirewall(t.Context(), "1/2"), "does not see its process")
}
