package install

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/cluster/child"
	"github.com/quorate/quorate/internal/frontend/cli"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

const repositoryRoot = "../../.."

// shell runs programs in directory, with environment added to the test's.
type shell struct {
	t           *testing.T
	directory   string
	environment []string
}

func (s shell) newCommand(name string, arguments ...string) *exec.Cmd {
	command := exec.Command(name, arguments...)
	command.Dir = s.directory
	command.Env = append(command.Environ(), s.environment...)
	return command
}

// runProgram requires success, and returns both outputs.
func (s shell) runProgram(name string, arguments ...string) string {
	s.t.Helper()
	output, err := s.newCommand(name, arguments...).CombinedOutput()
	if err != nil {
		s.t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
	return string(output)
}

// startProgram returns the program's log, and an idempotent function that sends it SIGTERM and requires success.
func (s shell) startProgram(name string, arguments ...string) (log *logFile, stop func()) {
	s.t.Helper()
	log = createLog(s.t)
	process, err := child.Start(s.newCommand(name, arguments...), child.Config{
		LogPath: log.Name(), StopTimeout: testcluster.Timeout, ParentDeathSignal: syscall.SIGTERM,
	})
	require.NoError(s.t, err)
	stop = sync.OnceFunc(func() {
		_ = process.Stop() // Wait also reports an earlier exit.
		assert.NoError(s.t, process.Wait())
	})
	s.t.Cleanup(stop)
	return log, stop
}

type logFile struct {
	*os.File
	t *testing.T
}

func createLog(t *testing.T) *logFile {
	file, err := os.Create(filepath.Join(t.TempDir(), "output.log"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return &logFile{file, t}
}

func (l *logFile) readText() string {
	content, err := os.ReadFile(l.Name())
	require.NoError(l.t, err)
	return string(content)
}

// waitForMatch returns the last group of the first match of pattern.
func (l *logFile) waitForMatch(pattern string) string {
	l.t.Helper()
	expression := regexp.MustCompile(pattern)
	var match []string
	testcluster.WaitUntil(l.t, func() error {
		if match = expression.FindStringSubmatch(l.readText()); match == nil {
			return fmt.Errorf("the log does not match %q:\n%s", pattern, l.readText())
		}
		return nil
	})
	return match[len(match)-1]
}

// runQuorate runs a command line in this process, requires success, and returns its standard output.
func runQuorate(t *testing.T, arguments ...string) []byte {
	t.Helper()
	var stdout, stderr bytes.Buffer
	if code := cli.Run(t.Context(), arguments, nil, &stdout, &stderr); code != 0 {
		t.Fatalf("quorate %q has the exit code %d:\n%s%s", arguments, code, &stdout, &stderr)
	}
	return stdout.Bytes()
}

// startQuorate runs a command line in this process until the test ends.
func startQuorate(t *testing.T, arguments ...string) *logFile {
	log := createLog(t)
	runInBackground(t, func(ctx context.Context) error {
		if code := cli.Run(ctx, arguments, nil, log, log); code != 0 {
			return fmt.Errorf("quorate %q has the exit code %d:\n%s", arguments, code, log.readText())
		}
		return nil
	})
	return log
}

func runInBackground(t *testing.T, run func(context.Context) error) {
	var group sync.WaitGroup
	group.Go(func() {
		if err := run(t.Context()); err != nil && t.Context().Err() == nil {
			t.Error(err)
		}
	})
	t.Cleanup(group.Wait)
}

func newDeployOperation(spec *api.ServiceSpec) *api.Operation {
	return &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}
}
