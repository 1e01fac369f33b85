package containers

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/prerequisite"
)

// pushBusybox pushes REGISTRY/busybox, which has the machine's static busybox with its programs, and returns its reference.
func (f *fixture) pushBusybox() string {
	prerequisite.RequireProgram(f.t, "busybox")
	files := fstest.MapFS{
		"bin/busybox": {Data: lo.Must(os.ReadFile(lo.Must(exec.LookPath("busybox")))), Mode: 0o755}, "tmp": {Mode: fs.ModeDir | fs.ModeSticky | 0o777},
	}
	for name := range strings.FieldsSeq("sh tar cp mv rm ls httpd ps sleep cat nc stty sha256sum id") {
		files["bin/"+name] = &fstest.MapFile{Data: []byte("busybox"), Mode: fs.ModeSymlink | 0o777}
	}
	image := lo.Must(dockertest.BuildImage(files, v1.Config{Env: []string{"PATH=/bin"}, Labels: map[string]string{"test": f.directory}}))
	return lo.Must(f.registry.PushImage("busybox:latest", image))
}

// newShellCommand returns a command line that finds quorate in its PATH.
func (f *fixture) newShellCommand(line string) *exec.Cmd {
	command := exec.CommandContext(f.t.Context(), "sh", "-c", f.insertRegistry(line))
	command.Dir = f.directory
	command.Env = append(os.Environ(), "QUORATE_CONFIG="+f.configPath, "DOCKER_CONFIG="+f.directory, "PATH="+filepath.Dir(executablePath)+":"+os.Getenv("PATH"))
	return command
}

func (f *fixture) expectExitCode(line string, expectedCode int, pattern string) {
	f.t.Helper()
	command := f.newShellCommand(line)
	output, _ := command.CombinedOutput()
	require.Equal(f.t, expectedCode, command.ProcessState.ExitCode(), "exit code of %s, with the output:\n%s", line, output)
	require.Regexp(f.t, pattern, string(output), line)
}

// startInBackground returns the first line of the command's output. The command is killed at the end of the test.
func (f *fixture) startInBackground(line string) (_ *exec.Cmd, firstLine string) {
	command := f.newShellCommand("exec " + line)
	output := lo.Must(command.StdoutPipe())
	require.NoError(f.t, command.Start())
	f.t.Cleanup(func() { _ = command.Wait() })
	firstLine, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(f.t, err, line)
	return command, firstLine
}

func TestDebuggingPageRunsAsWritten(t *testing.T) {
	prerequisite.RequireProgram(t, "curl")
	f := newFixture(t, 1)
	f.pushBusybox()
	blocks := blockPattern.FindAllStringSubmatch(string(lo.Must(os.ReadFile("../../../docs/debugging.md"))), -1)
	require.NotEmpty(t, blocks)
	for _, block := range blocks {
		for _, step := range strings.Split("\n"+block[2], "\n$ ")[1:] {
			line, expected, _ := strings.Cut(strings.Replace(step, " busybox ", " REGISTRY/busybox ", 1), "\n")
			output := f.runPageCommand(line, expected)
			for expectedLine := range strings.Lines(expected) {
				pattern := strings.NewReplacer(" … ", " .*", "… ", ".*").Replace(regexp.QuoteMeta(strings.TrimSpace(expectedLine)))
				// The shell asks the terminal for the cursor's position after each prompt, and redraws the first one if the terminal's size arrives later.
				require.Regexp(t, pattern, strings.ReplaceAll(strings.ReplaceAll(output, "\x1b[6n", ""), "\r/ # \x1b[J", ""), line)
			}
		}
	}
}

// runPageCommand runs line. If the page shows prompts after it, it gets a terminal, into which their commands are typed.
func (f *fixture) runPageCommand(line, expected string) string {
	const prompt = "/ # "
	if foreground, isBackground := strings.CutSuffix(line, " &"); isBackground {
		_, output := f.startInBackground(foreground)
		return output
	}
	if !strings.HasPrefix(expected, prompt) {
		output, err := f.newShellCommand(line).CombinedOutput()
		require.NoError(f.t, err, "%s: %s", line, output)
		return string(output)
	}
	command := f.newShellCommand("exec script --quiet --return --command " + strconv.Quote(line) + " /dev/null")
	input, reader, output := lo.Must(command.StdinPipe()), bufio.NewReader(lo.Must(command.StdoutPipe())), ""
	require.NoError(f.t, command.Start())
	for index, typed := range strings.Split(expected, "\n") {
		for strings.Count("\n"+output, "\n"+prompt) <= index {
			character, err := reader.ReadByte()
			require.NoError(f.t, err, "output so far: %q", output)
			output += string(character)
		}
		lo.Must(io.WriteString(input, strings.TrimPrefix(typed, prompt)+"\n"))
	}
	output += string(lo.Must(io.ReadAll(reader)))
	require.NoError(f.t, command.Wait(), output)
	return output
}

func TestTaskAccess(t *testing.T) {
	f := newFixture(t, 1)
	f.pushBusybox()
	f.expectSuccess("service create --name shop-web REGISTRY/busybox nc -ll -p 9000 -e sha256sum", "")
	f.expectExitCode("quorate trust export > trust.json", 0, "")
	for name, flags := range map[string]string{
		"viewer": "--role viewer", "ci": "--role deployer --no-exec", "bank": "--role deployer --prefix bank", "shop": "--role deployer --prefix shop",
	} {
		f.expectExitCode(fmt.Sprintf("quorate operator add %[1]s %[2]s --key=$(quorate operator keygen %[1]s --trust trust.json -o %[1]s.json)", name, flags), 0, "")
	}
	f.checkExitCodes()
	waitForReaders := f.startStalledReaders()
	f.checkCopies()
	f.checkHalfClosedConnection()
	require.NoError(t, waitForReaders())
	f.checkEndsOfSessions()
}

func (f *fixture) checkExitCodes() {
	const command = " task exec shop-web.1 -- sh -c 'exit 7'"
	f.expectExitCode("quorate --config shop.json"+command, 7, "^$")
	f.expectExitCode("quorate --config viewer.json"+command, 125, "needs the role deployer")
	f.expectExitCode("quorate --config bank.json"+command, 125, "limited to names")
	f.expectExitCode("quorate --config ci.json"+command, 125, "no access to tasks")
	f.expectExitCode("quorate operator ls", 0, `ci .* no-exec`)
	f.expectExitCode("quorate operator update ci --no-exec=false && quorate --config ci.json"+command, 7, "")
	f.expectExitCode("quorate task exec shop-web.1 missing-program", 125, "did not start.*missing-program")
	f.expectExitCode("quorate task exec --unknown shop-web.1 sh", 125, "unknown flag")
	f.expectExitCode(`echo input | B=2 quorate task exec -i -u 12:34 -w /tmp -e A=1 -e B shop-web.1 sh -c 'echo $A $B $PWD $(id -u) $# $(cat) >&2' name '' 2>&1 >/dev/null`,
		0, "^1 2 /tmp 12 1 input\n$")
	// The size may reach the terminal after the start of the process.
	f.expectExitCode(`quorate task exec -t shop-web.1 sh -c 'until [ "$(stty size)" = "24 80" ]; do sleep 0.1; [ $((count += 1)) -lt 600 ] || exit; done'`, 0, "")
	// The process exits with unread input.
	f.expectExitCode("quorate task exec -i shop-web.1 sh -c 'echo done' </dev/zero", 0, "^done\n$")
}

func (f *fixture) checkCopies() {
	// BenchmarkTaskCopy copies 100 MiB, which takes 25 s at the rate limit. This is twice the window.
	content := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, "large"), content, 0o600))
	f.expectExitCode("mkdir -p tree/sub && cp large tree/sub/-large && ln -s /etc/hostname tree/link && quorate task cp tree shop-web.1:/tmp", 0, "^$")
	f.expectExitCode("quorate task cp shop-web.1:/tmp/tree returned && cmp large returned/sub/-large && test ! -h returned/link", 0, `skipped "tree/link"`)
	f.expectExitCode("quorate task cp shop-web.1:/tmp/missing .", 1, "No such file")
	f.expectExitCode("quorate task cp large shop-web.1:/missing/", 1, "No such file")
}

// hasProcess reports whether the command line of a process in the test's only container contains text.
func (f *fixture) hasProcess(text string) bool {
	top := lo.Must(engine.ContainerTop(f.t.Context(), f.listContainerIDs()[0], client.ContainerTopOptions{}))
	return strings.Contains(fmt.Sprint(top.Processes), text)
}

// startStalledReaders lets processes exit while all buffers before the reader are full, which takes about 3.4 MiB. The engine
// discards the output that it cannot deliver within 2 s of an exit.
func (f *fixture) startStalledReaders() (wait func() error) {
	var readers errgroup.Group
	for size := 3200 << 10; size < 3750<<10; size += 48 << 10 {
		readers.Go(func() error {
			command := f.newShellCommand(fmt.Sprintf("quorate task exec shop-web.1 busybox head -c %d /dev/zero", size))
			output := lo.Must(command.StdoutPipe())
			lo.Must0(command.Start())
			byteCount, _ := io.CopyN(io.Discard, output, 1)
			time.Sleep(7 * time.Second)
			byteCount += lo.Must(io.Copy(io.Discard, output))
			return errors.Join(command.Wait(), lo.Validate(byteCount == int64(size), "the output has %d bytes, expected %d", byteCount, size))
		})
	}
	return readers.Wait
}

func (f *fixture) checkHalfClosedConnection() {
	_, notice := f.startInBackground("quorate task port-forward shop-web.1 0:9000")
	for range 2 {
		connection := lo.Must(net.Dial("tcp", strings.Fields(notice)[1])).(*net.TCPConn)
		lo.Must(io.WriteString(connection, "abc"))
		require.NoError(f.t, connection.CloseWrite())
		require.Contains(f.t, string(lo.Must(io.ReadAll(connection))), "ba7816bf8f01cfea", "SHA-256 of the input")
		require.NoError(f.t, connection.Close())
	}
}

func (f *fixture) signalNode(name string, signal syscall.Signal) {
	pid := lo.Must(strconv.Atoi(strings.TrimSpace(string(lo.Must(os.ReadFile(filepath.Join(f.directory, name, "pid")))))))
	require.NoError(f.t, syscall.Kill(pid, signal))
}

func (f *fixture) checkEndsOfSessions() {
	killNode := func(name string) {
		f.signalNode(name, syscall.SIGKILL)
		f.waitUntil("the restart of "+name, func() bool { return len(lo.Must(f.RestartExited())) > 0 })
	}
	containerIDs, relay := f.listContainerIDs(), f.Trust.Current().Set().Managers[3].Name
	for _, test := range []struct {
		config string
		end    func()
	}{
		{"shop.json", func() { f.expectSuccess("operator suspend shop", "") }},
		{"", func() { killNode("worker1") }},
		{"", func() { killNode(relay) }},
	} {
		line := fmt.Sprintf("quorate --config %s task exec --manager %s shop-web.1 ", cmp.Or(test.config, f.configPath), relay)
		f.waitUntil("access to the task", func() bool { return f.newShellCommand(line+"id").Run() == nil })
		command, _ := f.startInBackground(line + "sh -c 'sleep 600 & echo started; sleep 600'")
		require.True(f.t, f.hasProcess("sleep"))
		test.end()
		_ = command.Wait()
		require.Equal(f.t, 125, command.ProcessState.ExitCode())
		f.waitUntil("the end of the processes", func() bool { return !f.hasProcess("sleep") })
	}
	f.expectContainers(containerIDs)
}
