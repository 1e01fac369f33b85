package gate

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/prerequisite"
)

// runGate runs the gate in an empty root with a static busybox as /bin/sh. It returns the result of Release.
func runGate(t *testing.T, prepareErr error, arguments ...string) (output string, status int, _ error) {
	return runGateWithFallback(t, false, prepareErr, arguments...)
}

func runGateWithFallback(t *testing.T, hasShellFallback bool, prepareErr error, arguments ...string) (output string, status int, _ error) {
	prerequisite.RequireProgram(t, "busybox")
	if os.Geteuid() != 0 {
		prerequisite.SkipMissing(t, "chroot needs root")
	}
	root := lo.Must(os.MkdirTemp("", "gate"))
	defer os.RemoveAll(root)
	shell := lo.Must(os.ReadFile(lo.Must(exec.LookPath("busybox"))))
	require.NoError(t, errors.Join(
		Install(filepath.Join(root, MountPath)),
		os.Mkdir(filepath.Join(root, "bin"), 0o755),
		os.WriteFile(
			filepath.Join(root, "bin/sh"),
			shell,
			0o755,
		),
		os.WriteFile(filepath.Join(root, "bin/data"), nil, 0o644),
		os.WriteFile(filepath.Join(root, "bin/job"), []byte(`echo "$0|$1|$#|$GOMEMLIMIT"; exit 7`), 0o755),
	))
	listener := lo.Must(Listen(filepath.Join(root, MountPath)))
	listener.HasShellFallback = hasShellFallback
	var written strings.Builder
	command := &exec.Cmd{
		Path: ProgramPath, Args: append([]string{ProgramPath}, arguments...), Env: []string{"GOMEMLIMIT=1G"}, Dir: "/",
		Stdout: &written, Stderr: &written, SysProcAttr: &syscall.SysProcAttr{Chroot: root},
	}
	require.NoError(t, command.Start())
	err := listener.Release(t.Context(), arguments[0], "/missing:/bin/data:/bin", func(pid int) error {
		require.Equal(t, command.Process.Pid, pid)
		return prepareErr
	})
	_ = command.Wait()
	require.NoFileExists(t, filepath.Join(root, MountPath, socketName))
	return written.String(), command.ProcessState.ExitCode(), err
}

func TestCommandGetsItsArgumentsAndEnvironmentAndNoDescriptor(t *testing.T) {
	output, status, err := runGate(t, nil, "sh", "-c", `echo "$0|$1|$GOMEMLIMIT"; echo >&3; exit 7`, "a b", "")
	require.NoError(t, err)
	require.Regexp(t, `^a b\|\|1G\n.*Bad file descriptor`, output)
	require.Equal(t, 7, status)
}

func TestCommandNeverRunsAfterAFailure(t *testing.T) {
	for _, test := range []struct {
		name       string
		prepareErr error
		expected   string
	}{
		{"sh", errors.New("no interface"), "no interface"},
		{"absent", nil, `exec: "absent": executable file not found in $PATH`},
		{"data", nil, `exec: "data": permission denied`},
		{"job", nil, `exec: "job": exec format error`},
		{"/absent", nil, `exec: "/absent": no such file or directory`},
		{"/" + strings.Repeat("a", maxPathBytes), nil, "file name too long"},
	} {
		output, status, err := runGate(t, test.prepareErr, test.name, "-c", "echo ran")
		require.ErrorContains(t, err, test.expected)
		require.Empty(t, output)
		require.Equal(t, exitCode, status)
	}
}

func TestShellFallbackRunsAScriptWithoutAnInterpreterLine(t *testing.T) {
	for _, name := range []string{"job", "/bin/job"} {
		output, status, err := runGateWithFallback(t, true, nil, name, "a b", "")
		require.NoError(t, err)
		require.Equal(t, "/bin/job|a b|2|1G\n", output)
		require.Equal(t, 7, status)
	}
}
