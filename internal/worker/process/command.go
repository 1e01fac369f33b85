package process

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	defaultSearchPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
	tokenVariable     = "QUORATE_TASK_TOKEN"
	secretsVariable   = "QUORATE_SECRETS_DIR"
)

// sleepCommand runs for 68 years. Not every sleep accepts "infinity".
var sleepCommand = []string{"sleep", "2147483647"}

// command is a process to start.
type command struct {
	arguments        []string
	environment      []string
	workingDirectory string
	// output receives stdout and stderr. If it is nil, they are discarded.
	output *os.File
}

// startProcess writes the secrets of t and starts its main process.
func (d *Driver) startProcess(t *task, secrets [][]byte) error {
	if _, err := parseStopSignal(t.spec.StopSignal); err != nil {
		return err
	}
	if err := writeSecrets(t.SecretsPath, t.spec.Secrets, secrets); err != nil {
		return err
	}
	main := command{arguments: sleepCommand, environment: d.createEnvironment(t, t.Token)}
	if t.RunsCommand {
		output, err := d.createLog(d.getLogPath(t.Service, t.ID))
		if err != nil {
			return err
		}
		defer output.Close()
		main.arguments, main.workingDirectory, main.output = t.spec.Command, t.spec.WorkingDirectory, output
	}
	started, err := main.start(t.RunsCommand, func(outcome exit) { d.receiveExit(t, outcome) })
	if err != nil {
		return err
	}
	t.process = started
	// If the process has already been reaped, receiveExit is waiting for the mutex, and the PID is not needed.
	if stat, err := readProcessStat(started.pid); err == nil {
		t.PID, t.StartTicks = started.pid, stat.startTicks
	}
	return nil
}

// createEnvironment takes nothing from the agent's own environment.
func (d *Driver) createEnvironment(t *task, token string) []string {
	environment := []string{"PATH=" + defaultSearchPath}
	// A variable such as LD_PRELOAD would make even the sleeping process run arbitrary code.
	if d.config.AllowCommands {
		environment = slices.DeleteFunc(setVariables(environment, t.spec.Env...), func(variable string) bool {
			return strings.HasPrefix(variable, secretsVariable+"=")
		})
	}
	environment = setVariables(environment, append(t.getRecord().ListVariables(), tokenVariable+"="+token)...)
	if t.SecretsPath != "" {
		environment = setVariables(environment, secretsVariable+"="+t.SecretsPath)
	}
	return environment
}

// setVariables adds KEY=VALUE entries to environment. For each key, the last entry wins.
func setVariables(environment []string, entries ...string) []string {
	return (&exec.Cmd{Env: slices.Concat(environment, entries)}).Environ()
}

// start starts the process. With usesOwnPath, the executable is found through the PATH of its own environment.
func (c *command) start(usesOwnPath bool, onExit func(exit)) (*child, error) {
	searchPath := defaultSearchPath
	for _, variable := range c.environment {
		if value, found := strings.CutPrefix(variable, "PATH="); found && usesOwnPath {
			searchPath = value
		}
	}
	executable, err := findExecutable(c.arguments[0], searchPath)
	if err != nil {
		return nil, err
	}
	null, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer null.Close()
	output, directory := cmp.Or(c.output, null), cmp.Or(c.workingDirectory, "/")
	pid, err := syscall.ForkExec(executable, c.arguments, &syscall.ProcAttr{
		Dir: directory, Env: c.environment, Files: []uintptr{null.Fd(), output.Fd(), output.Fd()},
		Sys: &syscall.SysProcAttr{Setsid: true},
	})
	if err != nil {
		return nil, fmt.Errorf("execute %q in directory %q: %w", executable, directory, err)
	}
	return children.watchChild(pid, onExit), nil
}

// findExecutable differs from exec.LookPath in that it does not search the agent's PATH.
func findExecutable(name, searchPath string) (string, error) {
	if strings.Contains(name, "/") {
		return name, nil
	}
	for _, directory := range filepath.SplitList(searchPath) {
		if path, err := exec.LookPath(filepath.Join(directory, name)); err == nil && filepath.IsAbs(directory) {
			return path, nil
		}
	}
	return "", fmt.Errorf("executable %q is not in PATH %q", name, searchPath)
}

// parseStopSignal accepts a name with or without SIG, in either case, or a number. The default is SIGTERM.
func parseStopSignal(name string) (syscall.Signal, error) {
	if number, err := strconv.Atoi(name); err == nil && number >= 1 && number <= 64 {
		return syscall.Signal(number), nil
	}
	if signal := unix.SignalNum("SIG" + strings.TrimPrefix(strings.ToUpper(cmp.Or(name, "TERM")), "SIG")); signal != 0 {
		return signal, nil
	}
	return syscall.SIGTERM, fmt.Errorf("stop signal %q is unknown", name)
}
