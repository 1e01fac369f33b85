package process

import (
	"cmp"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/spec/taskspec"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/driver/process/supervisor"
)

const (
	defaultSearchPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
	tokenVariable     = "QUORATE_TASK_TOKEN"
	secretsVariable   = "QUORATE_SECRETS_DIR"
)

// sleepCommand runs for 68 years. Not every sleep accepts "infinity".
var sleepCommand = []string{"sleep", "2147483647"}

// startProcess writes the secrets of t and starts its supervisor or its sleeping process. With an error, it may return a
// process that exits by itself. It reads only the immutable fields of t, and initial, the task's first entry.
func (d *Driver) startProcess(t *task, initial entry, request driver.Task) (pid int, err error) {
	stopSignal, err := getStopSignal(t.spec)
	if err != nil {
		return 0, err
	}
	if err := writeSecrets(t.SecretsPath, t.spec.Secrets, request.Secrets); err != nil {
		return 0, err
	}
	record, environment := processRecord{Entry: initial}, d.createEnvironment(t, t.Token)
	if t.IsSupervised {
		if record.Command, err = resolveCommand(t.spec.Command, environment, t.spec.WorkingDirectory); err != nil {
			return 0, err
		}
		record.Command.StopSignal, record.Command.SecretsPath = stopSignal, t.SecretsPath
		record.Command.LogPath, record.Command.ExitPath = d.getLogPath(t.Service, t.ID), d.getExitPath(t.Token)
		record.Command.ContinuesLog = request.IsRestart
	}
	recordFile, err := d.createRecordFile(record)
	if err != nil {
		return 0, err
	}
	defer recordFile.Close()
	if t.IsSupervised {
		return startSupervisor(&initial, recordFile)
	}
	// The task's PATH must not select the sleeping process.
	sleep, err := resolveCommand(sleepCommand, nil, "")
	if err != nil {
		return 0, err
	}
	sleep.Environment = environment
	return sleep.Start(0, recordFile, nil, nil)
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

// resolveCommand finds the executable through the PATH in environment.
func resolveCommand(arguments, environment []string, workingDirectory string) (*supervisor.Command, error) {
	searchPath := defaultSearchPath
	for _, variable := range environment {
		if value, found := strings.CutPrefix(variable, "PATH="); found {
			searchPath = value
		}
	}
	executable, err := findExecutable(arguments[0], searchPath)
	return &supervisor.Command{
		Executable: executable, Arguments: arguments, Environment: environment, WorkingDirectory: cmp.Or(workingDirectory, "/"),
	}, err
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

// getStopSignal returns SIGTERM with an error.
func getStopSignal(spec *api.TaskSpec) (syscall.Signal, error) {
	signal, err := taskspec.ParseSignal(spec.StopSignal)
	return cmp.Or(syscall.Signal(signal), syscall.SIGTERM), err
}
