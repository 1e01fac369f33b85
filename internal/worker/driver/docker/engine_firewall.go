package docker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/moby/moby/api/types/network"
	"github.com/moby/moby/client"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"
)

const defaultEngineConfigPath = "/etc/docker/daemon.json"

// firewallInstance holds the engine instance for which checkEngineFirewall has last succeeded.
var firewallInstance atomic.Value

// checkEngineFirewall fails unless the engine is known to manage firewall rules. Its API has no such field, but --iptables=false turns off the
// masquerading of the default bridge. The engine creates that bridge at each start, unless live restore has kept a container running.
func (d *Driver) checkEngineFirewall(ctx context.Context, engineInstance string) (err error) {
	// A reload does not change the setting, so a later edit of the configuration file does not matter.
	if engineInstance != "" && firewallInstance.Load() == engineInstance {
		return nil
	}
	defer func() {
		if err == nil {
			firewallInstance.Store(engineInstance)
		}
	}()
	bridge, err := d.getEngine().NetworkInspect(ctx, network.NetworkBridge, client.NetworkInspectOptions{})
	if ignoreNotFound(err) != nil {
		return err
	}
	if bridge.Network.Options[masqueradeOption] != "true" {
		return errors.New("no default bridge masquerades")
	}
	engine, err := d.getEngine().Info(ctx, client.InfoOptions{})
	if err != nil || !engine.Info.LiveRestoreEnabled {
		return err
	}
	if !d.seesEngine(engineInstance) {
		return errors.New("it has live restore, and the worker does not see its process")
	}
	return d.checkRestoredEngine(parseEngineProcessID(engineInstance), bridge.Network.Created)
}

// checkRestoredEngine reads the setting from the arguments and the configuration file of the engine with pid, if its default bridge is older.
func (d *Driver) checkRestoredEngine(pid int, bridgeCreatedAt time.Time) error {
	directory := filepath.Join(d.config.procDirectory, strconv.Itoa(pid))
	startedAt, err := d.readStartTime(pid)
	if err != nil || bridgeCreatedAt.After(startedAt) {
		return err
	}
	arguments, err := os.ReadFile(filepath.Join(directory, "cmdline"))
	if err != nil {
		return err
	}
	flags := pflag.NewFlagSet("dockerd", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	hasFirewall, configPath := flags.Bool("iptables", true, ""), flags.String("config-file", defaultEngineConfigPath, "")
	if err := flags.Parse(strings.Split(string(arguments), "\x00")); err != nil {
		return err
	}
	// Only a privileged agent can look through the engine's mount namespace.
	if _, err := os.Stat(filepath.Join(directory, "root") + "/"); err == nil {
		*configPath = filepath.Join(directory, "root", *configPath)
	}
	settings := struct{ Iptables *bool }{Iptables: hasFirewall}
	if err := readUnchangedJSON(*configPath, startedAt, &settings); err != nil && (flags.Changed("config-file") || !errors.Is(err, fs.ErrNotExist)) {
		return err
	}
	if !*hasFirewall {
		return errors.New("it runs with --iptables=false")
	}
	return nil
}

func (d *Driver) readStartTime(pid int) (time.Time, error) {
	stat, err := d.readProcessStat(pid)
	if err != nil {
		return time.Time{}, err
	}
	// The boot time in /proc/stat has only whole seconds, and the engine creates its bridge sooner than that.
	var uptime unix.Timespec
	err = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime)
	// The kernel rounds the start down to a tick.
	const tick = 10 * time.Millisecond
	return time.Now().Add(time.Duration(stat.Starttime+1)*tick - time.Duration(uptime.Nano())), err
}

func readUnchangedJSON(path string, startedAt time.Time, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if info, err := os.Stat(path); err != nil || info.ModTime().After(startedAt) {
		return fmt.Errorf("%s has changed since its start", path)
	}
	if len(strings.TrimSpace(string(content))) == 0 {
		return nil
	}
	return json.Unmarshal(content, value)
}
