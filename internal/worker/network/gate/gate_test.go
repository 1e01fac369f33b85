package gate

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/prerequisite"
)

// testGate is a gate that runs as PID 1 in an empty root, with a static busybox as /bin/sh.
type testGate struct {
	*exec.Cmd
	t          *testing.T
	output     *bufio.Reader
	recordPath string
	// releaseErr is the result of Release.
	releaseErr error
}

func startGate(t *testing.T, command Command, prepareErr error, arguments ...string) *testGate {
	prerequisite.RequireProgram(t, "busybox")
	if os.Geteuid() != 0 {
		prerequisite.SkipMissing(t, "chroot needs root")
	}
	// The path of the socket exceeds the size of a socket address.
	root := filepath.Join(t.TempDir(), strings.Repeat("a", 108))
	g := &testGate{t: t, recordPath: filepath.Join(t.TempDir(), "record")}
	command.Name, command.SearchPath, command.RecordPath = arguments[0], "/missing:/bin/data:/bin", g.recordPath
	require.NoError(t, errors.Join(
		Install(filepath.Join(root, MountPath)), CreateRecord(g.recordPath),
		os.Mkdir(filepath.Join(root, "bin"), 0o755), os.Mkdir(filepath.Join(root, "dev"), 0o755),
		copyProgram("busybox", filepath.Join(root, "bin/sh")),
		os.WriteFile(filepath.Join(root, "dev/null"), nil, 0o644), os.WriteFile(filepath.Join(root, "bin/data"), nil, 0o644),
		os.WriteFile(filepath.Join(root, "bin/job"), []byte(`echo "$0|$1|$#|$GOMEMLIMIT"; exit 7`), 0o755),
	))
	g.Cmd = &exec.Cmd{
		Path: ProgramPath, Args: append([]string{ProgramPath}, arguments...), Env: []string{"GOMEMLIMIT=1G"}, Dir: "/",
		SysProcAttr: &syscall.SysProcAttr{Chroot: root, Cloneflags: syscall.CLONE_NEWPID},
	}
	if directory := os.Getenv(arm64DirectoryVariable); directory != "" {
		require.NoError(t, errors.Join(
			copyProgram(emulator, filepath.Join(root, "emulator")), copyProgram(filepath.Join(directory, "gate"), filepath.Join(root, ProgramPath)),
		))
		g.Path, g.Args = "/emulator", append([]string{"/emulator"}, g.Args...)
	}
	// With this pipe, the command's `read` blocks.
	lo.Must(g.StdinPipe())
	g.output = bufio.NewReader(lo.Must(g.StdoutPipe()))
	g.Stderr = g.Stdout
	listener := lo.Must(Listen(filepath.Join(root, MountPath)))
	require.NoError(t, g.Start())
	t.Cleanup(func() { _ = g.Process.Kill() })
	g.releaseErr = listener.Release(t.Context(), func(pid int) (Command, error) {
		require.Equal(t, g.Process.Pid, pid)
		return command, prepareErr
	})
	require.NoFileExists(t, filepath.Join(root, MountPath, socketName))
	return g
}

func copyProgram(name, path string) error {
	return os.WriteFile(path, lo.Must(os.ReadFile(lo.Must(exec.LookPath(name)))), 0o755)
}

func (g *testGate) readLine() string { return strings.TrimSpace(lo.Must(g.output.ReadString('\n'))) }

func (g *testGate) readRecord() Record { return lo.Must(ReadRecord(g.recordPath)) }

// waitForExit returns the remaining output.
func (g *testGate) waitForExit(expectedCode int) string {
	output := string(lo.Must(io.ReadAll(g.output)))
	_ = g.Wait()
	require.Equal(g.t, expectedCode, g.ProcessState.ExitCode(), output)
	return output
}

func TestCommandGetsItsArgumentsAndEnvironmentAndNoDescriptor(t *testing.T) {
	for _, remainsInit := range []bool{false, true} {
		g := startGate(t, Command{RemainsInit: remainsInit}, nil, "sh", "-c", `echo "$0|$1|$GOMEMLIMIT|$(($$ == 1))"; echo >&3; echo >&4; exit 7`, "a b", "")
		require.NoError(t, g.releaseErr)
		require.Regexp(t, `^a b\|\|1G\|`+lo.Ternary(remainsInit, "0", "1")+`(\n.*Bad file descriptor){2}`, g.waitForExit(7))
		require.Equal(t, Record{HasStarted: true, HasExited: remainsInit, ExitCode: lo.Ternary(remainsInit, 7, 0)}, g.readRecord())
	}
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
		for _, remainsInit := range []bool{false, true} {
			g := startGate(t, Command{RemainsInit: remainsInit}, test.prepareErr, test.name, "-c", "echo ran")
			require.ErrorContains(t, g.releaseErr, test.expected)
			require.Empty(t, g.waitForExit(exitCode))
			require.False(t, g.readRecord().HasStarted)
		}
	}
}

func TestShellFallbackRunsAScriptWithoutAnInterpreterLine(t *testing.T) {
	for _, name := range []string{"job", "/bin/job"} {
		g := startGate(t, Command{HasShellFallback: true}, nil, name, "a b", "")
		require.NoError(t, g.releaseErr)
		require.Equal(t, "/bin/job|a b|2|1G\n", g.waitForExit(7))
	}
}

func TestInitForwardsAndRecordsSignals(t *testing.T) {
	g := startGate(t, Command{RemainsInit: true}, nil, "sh", "-c", `trap 'echo reload' USR1; trap 'exit 0' TERM; echo ready; while :; do :; done`)
	require.Equal(t, "ready", g.readLine())
	require.Equal(t, Record{IsLocked: true, HasStarted: true}, g.readRecord())
	require.NoError(t, g.Process.Signal(syscall.SIGUSR1))
	require.Equal(t, "reload", g.readLine())
	require.NoError(t, g.Process.Signal(syscall.SIGTERM))
	g.waitForExit(0)
	require.Equal(t, Record{HasStarted: true, HasExited: true, SignalMask: 1<<(syscall.SIGUSR1-1) | 1<<(syscall.SIGTERM-1)}, g.readRecord())
}

func TestInitDoesNotRecordSignalsOfItsOwnContainer(t *testing.T) {
	for _, target := range []string{"1", "0"} {
		g := startGate(t, Command{RemainsInit: true}, nil, "sh", "-c", `trap 'exit 0' TERM; kill `+target+`; while :; do :; done`)
		g.waitForExit(0)
		require.Equal(t, Record{HasStarted: true, HasExited: true}, g.readRecord())
	}
}

func TestInitReportsTheSignalThatHasKilledTheCommand(t *testing.T) {
	g := startGate(t, Command{RemainsInit: true}, nil, "sh", "-c", "kill -KILL $$")
	g.waitForExit(137)
	require.Equal(t, Record{HasStarted: true, HasExited: true, ExitCode: 137}, g.readRecord())
}

func TestInitReapsOrphansAndIgnoresTheirStatus(t *testing.T) {
	// Signal 0 succeeds for a zombie.
	g := startGate(t, Command{RemainsInit: true}, nil, "sh", "-c", `orphan=$( (exit 9) & echo $!); while kill -0 $orphan; do :; done; exit 3`)
	g.waitForExit(3)
	require.Equal(t, 3, g.readRecord().ExitCode)
}

func TestKilledInitLeavesAnUnlockedRecordWithoutAnExit(t *testing.T) {
	g := startGate(t, Command{RemainsInit: true}, nil, "sh", "-c", "echo ready; read line")
	require.Equal(t, "ready", g.readLine())
	require.NoError(t, g.Process.Kill())
	g.waitForExit(-1)
	require.Equal(t, Record{HasStarted: true}, g.readRecord())
}

func TestDamagedRecordIsNoCompletion(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	require.NoError(t, os.WriteFile(path, []byte{1, 0, 0, 0, 1, 0, 0, 0}, 0o600))
	_, err := ReadRecord(path)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.NoError(t, os.WriteFile(path, bytes.Repeat([]byte{0xff}, 1<<20), 0o600))
	require.False(t, lo.Must(ReadRecord(path)).HasExited)
}

const (
	emulator = "qemu-aarch64-static"
	// arm64DirectoryVariable names a directory with the gate for arm64, which the tests then run in the emulator.
	arm64DirectoryVariable = "QUORATE_TEST_ARM64_GATE"
)

// TestGateOnARM64 runs a test binary for arm64 only to install that gate, because the emulator cannot create namespaces.
func TestGateOnARM64(t *testing.T) {
	if runtime.GOARCH == "arm64" {
		require.NoError(t, Install(cmp.Or(os.Getenv(arm64DirectoryVariable), t.TempDir())))
		return
	}
	prerequisite.RequireProgram(t, emulator)
	t.Setenv(arm64DirectoryVariable, t.TempDir())
	install := exec.Command("go", "test", "-count=1", "-vet=off", "-exec", emulator, "-run", t.Name(), ".")
	install.Env = append(os.Environ(), "GOARCH=arm64", "CGO_ENABLED=0")
	for _, command := range []*exec.Cmd{install, exec.Command(lo.Must(os.Executable()), "-test.timeout=1m", "-test.skip", t.Name())} {
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
}
