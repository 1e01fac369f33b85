package containers

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/moby/moby/client"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/cluster/devcluster"
	"github.com/quorate/quorate/internal/verify/dockertest"
)

// All tests share one engine and one executable, which are set only if the process is isolated.
var (
	engine         *dockertest.Engine
	executablePath = "/run/quorate"
)

func TestMain(m *testing.M) {
	os.Exit(dockertest.RunIsolated(func() int {
		if !dockertest.IsIsolated() {
			return m.Run()
		}
		executable := lo.Must(dockertest.BuildExecutable("github.com/quorate/quorate/cmd/quorate"))
		engine = lo.Must(dockertest.NewEngine(dockertest.EngineOptions{}))
		lo.Must(0, errors.Join(os.WriteFile(executablePath, executable, 0o700), os.Setenv(client.EnvOverrideHost, engine.Host)))
		return lo.Must(m.Run(), engine.Close())
	}))
}

// certificateFileName is the file in the operator's directory with further certificate authorities.
const certificateFileName = "authorities.pem"

// fixture is a development cluster with the docker driver, a registry, and an operator's directory.
type fixture struct {
	*devcluster.Cluster
	t          testing.TB
	configPath string
	registry   *dockertest.Registry
	directory  string
}

func newFixture(t *testing.T, workerCount int) *fixture {
	dockertest.RequireIsolation(t)
	t.Parallel()
	return startFixture(t, workerCount)
}

// startFixture gives a test that has called newFixture another cluster on the same engine.
func startFixture(t *testing.T, workerCount int) *fixture {
	f := &fixture{t: t, registry: dockertest.StartRegistry(t), directory: t.TempDir()}
	var err error
	f.Cluster, err = devcluster.Start(t.Context(), devcluster.Config{
		Directory: f.directory, Executable: executablePath, Workers: workerCount, Driver: bootstrap.DockerDriver, Notify: func(message string) { t.Log(message) },
	})
	require.NoError(t, err)
	f.configPath = f.AdminConfigPath
	t.Cleanup(func() { require.NoError(t, f.Stop()) })
	t.Cleanup(f.logWarnings)
	return f
}

var warningPattern = regexp.MustCompile(`.* level=(WARN|ERROR) .*`)

// logWarnings copies the nodes' warnings to the test's log. It does not check Failed, which is still false during a panic.
func (f *fixture) logWarnings() {
	for _, path := range lo.Must(filepath.Glob(filepath.Join(f.directory, "*", "*log"))) {
		content, _ := os.ReadFile(path)
		if warnings := warningPattern.FindAllString(string(content), -1); len(warnings) > 0 {
			f.t.Logf("%s:\n%s", path, strings.Join(warnings, "\n"))
		}
	}
}

// pushImage returns the digest of a new image whose containers print version, and respond with it on port 80.
func (f *fixture) pushImage(nameAndTag, version string) string {
	image, err := f.registry.PushProgram(nameAndTag, v1.Config{
		Cmd: []string{"serve=80", "print=$RESPONSE", "wait"}, Env: []string{"RESPONSE=" + version}, Labels: map[string]string{"test": f.directory},
	})
	require.NoError(f.t, err)
	return image[strings.Index(image, "@")+1:]
}

func (f *fixture) writeFile(name, content string) {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, name), []byte(f.insertRegistry(content)), 0o600))
}

func (f *fixture) insertRegistry(text string) string {
	return strings.ReplaceAll(text, "REGISTRY", f.registry.Address)
}

func (f *fixture) runCommand(arguments string) (output string, err error) {
	command := exec.CommandContext(f.t.Context(), executablePath, strings.Fields(f.insertRegistry(arguments))...)
	command.Dir, command.Env = f.directory, append(os.Environ(), "QUORATE_CONFIG="+f.configPath, "REGISTRY="+f.registry.Address, "DOCKER_CONFIG="+f.directory)
	command.Env = append(command.Env, "SSL_CERT_FILE="+filepath.Join(f.directory, certificateFileName))
	combined, err := command.CombinedOutput()
	return string(combined), err
}

func (f *fixture) expectOutcome(arguments string, succeeds bool, pattern string) {
	f.t.Helper()
	if output, err := f.runCommand(arguments); (err == nil) != succeeds || !regexp.MustCompile(pattern).MatchString(output) {
		f.t.Fatalf("quorate %s: error %v, expected success=%t and %q in:\n%s", arguments, err, succeeds, pattern, output)
	}
}

func (f *fixture) expectSuccess(arguments, pattern string) {
	f.t.Helper()
	f.expectOutcome(arguments, true, pattern)
}

func (f *fixture) expectFailure(arguments, pattern string) {
	f.t.Helper()
	f.expectOutcome(arguments, false, pattern)
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	if wait.Until(ctx, 100*time.Millisecond, condition) != nil {
		tasks, _ := f.runCommand("service ps")
		nodes, _ := f.runCommand("node ls")
		tasks += nodes
		f.t.Fatalf("timeout while waiting for %s; the tasks are:\n%s", description, tasks)
	}
}

func (f *fixture) waitForOutput(arguments, pattern string) {
	f.t.Helper()
	f.waitUntil(pattern+" from "+arguments, func() bool {
		output, _ := f.runCommand(arguments)
		return regexp.MustCompile(pattern).MatchString(output)
	})
}

// listContainerIDs returns the sorted IDs of the running containers of this test's images.
func (f *fixture) listContainerIDs() (ids []string) {
	options := client.ContainerListOptions{Filters: client.Filters{}.Add("label", "test="+f.directory)}
	for _, running := range lo.Must(engine.ContainerList(f.t.Context(), options)).Items {
		ids = append(ids, running.ID)
	}
	slices.Sort(ids)
	return ids
}

func (f *fixture) expectContainers(expected []string) {
	f.t.Helper()
	if actual := f.listContainerIDs(); len(expected) == 0 || !slices.Equal(actual, expected) {
		f.t.Fatalf("the containers are %.12s, expected %.12s", actual, expected)
	}
}
