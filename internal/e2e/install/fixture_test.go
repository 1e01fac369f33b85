package install

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/worker"
	"github.com/quorate/quorate/internal/worker/driver/process"
)

const (
	secretValue  = "value of the fixture's secret"
	expectedFile = "expected.json"
	backupFile   = "cluster.backup"
)

// readDesiredState returns what only commands change.
func readDesiredState(t *testing.T, reader *client.Client) *api.QueryResult {
	t.Helper()
	read := func(kind api.QueryKind) *api.QueryResult {
		result, _, err := reader.Read(t.Context(), &api.Query{Kind: kind})
		require.NoError(t, err)
		return result
	}
	state := &api.QueryResult{Operators: read(api.QueryKind_QUERY_KIND_OPERATORS).Operators}
	for _, service := range read(api.QueryKind_QUERY_KIND_SERVICES).Services {
		state.Services = append(state.Services, &api.ServiceInfo{Spec: service.Spec, Version: service.Version, Revision: service.Revision})
	}
	for _, member := range read(api.QueryKind_QUERY_KIND_WORKERS).Workers {
		state.Workers = append(state.Workers, &api.WorkerInfo{Spec: member.Spec, Availability: member.Availability})
	}
	for _, secret := range read(api.QueryKind_QUERY_KIND_SECRETS).Secrets {
		state.Secrets = append(state.Secrets, &api.SecretInfo{Name: secret.Name, UpdatedAtMs: secret.UpdatedAtMs})
	}
	return state
}

func newPaddedDeployOperation(revision int) *api.Operation {
	return newDeployOperation(&api.ServiceSpec{Name: "padded", Replicas: new(uint32(0)), Task: &api.TaskSpec{
		Image: fmt.Sprint("padded:", revision), Env: []string{"PADDING=" + strings.Repeat("x", 100_000)},
	}})
}

func findPaths(t *testing.T, elements ...string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(elements...))
	if len(paths) == 0 {
		t.Fatalf("no file matches %s: %v", filepath.Join(elements...), err)
	}
	return paths
}

func TestFilesOfEveryReleaseOpen(t *testing.T) {
	t.Parallel()
	for _, archivePath := range findPaths(t, "testdata", "*.tar.gz") {
		t.Run(filepath.Base(archivePath), func(t *testing.T) {
			directory := t.TempDir()
			shell{t: t}.runProgram("tar", "--extract", "--no-same-owner", "--file", archivePath, "--directory", directory)
			checkFixture(t, directory)
		})
	}
}

func checkFixture(t *testing.T, directory string) {
	configPath := filepath.Join(directory, bootstrap.AdminConfigFile)
	runQuorate(t, "--config", configPath, "backup", "verify", filepath.Join(directory, backupFile))
	runQuorate(t, "--config", configPath, "receipt", "verify", findPaths(t, directory, "*.receipt")[0])
	config, err := client.LoadConfig(configPath)
	require.NoError(t, err)
	_, err = bootstrap.LoadRecoveryKey(filepath.Join(directory, bootstrap.RecoveryKeyFile), config.Trust)
	require.NoError(t, err)

	log := createLog(t)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(log.readText())
		}
	})
	logger := slog.New(slog.NewTextHandler(log, nil))
	managers, dial := startRecordedManagers(t, directory, config, logger)
	admin, err := client.Dial(t.Context(), config, client.WithDialer(dial), client.WithReadyTimeout(testcluster.Timeout))
	require.NoError(t, err)
	defer admin.Close()
	for _, instance := range managers {
		testcluster.WaitUntil(t, instance.CheckReady)
	}
	content, err := os.ReadFile(filepath.Join(directory, expectedFile))
	require.NoError(t, err)
	expected := &api.QueryResult{}
	require.NoError(t, protojson.Unmarshal(content, expected))
	if actual := readDesiredState(t, admin); !actual.EqualVT(expected) {
		t.Fatalf("the state is %.2000s, expected %.2000s", actual, expected)
	}

	// The recorded task has died. Its replacement needs the ledger, a commit, and the managers' shares of the secret.
	recordedTasks, err := admin.ListTasks(t.Context(), "reader")
	require.NoError(t, err)
	startRecordedWorker(t, findPaths(t, directory, "workers", "*")[0], dial, logger)
	testcluster.WaitUntil(t, func() error {
		err := errors.New("no new task has printed the secret")
		readErr := admin.ReadLogs(t.Context(), "reader", client.LogOptions{}, func(line client.LogLine) error {
			if line.TaskID != recordedTasks[0].Id && line.Text == secretValue {
				err = nil
			}
			return nil
		})
		return errors.Join(err, readErr)
	})
}

// startRecordedManagers starts the managers on new ports, and returns a dialer that maps the recorded addresses to them.
func startRecordedManagers(t *testing.T, directory string, config client.Config, logger *slog.Logger) ([]*manager.Manager, transport.DialFunc) {
	members := config.Trust.Current().Set().Managers
	listeners := map[string]net.Listener{}
	for _, member := range members {
		listener, err := bootstrap.ListenOnLoopback()
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		listeners[member.Address] = listener
	}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		if listeners[address] == nil {
			return nil, fmt.Errorf("no current manager has the address %s", address)
		}
		return new(net.Dialer).DialContext(ctx, "tcp", listeners[address].Addr().String())
	}
	var managers []*manager.Manager
	for _, member := range members {
		instance, err := manager.New(manager.Config{
			KeyDirectory: filepath.Join(directory, member.Name, "keys"), DataDirectory: filepath.Join(directory, member.Name, "data"),
			Listener: listeners[member.Address], Network: transport.NewNetwork(dial), Logger: logger.With("manager", member.Name),
		})
		require.NoError(t, err)
		runInBackground(t, instance.Run)
		managers = append(managers, instance)
	}
	return managers, dial
}

func startRecordedWorker(t *testing.T, directory string, dial transport.DialFunc, logger *slog.Logger) {
	secretsDirectory, err := os.MkdirTemp("/dev/shm", "quorate-test-")
	require.NoError(t, err)
	tasks, err := process.Open(process.Config{
		Directory: bootstrap.GetTaskDirectory(directory), AllowCommands: true, SecretsDirectory: secretsDirectory, Logger: logger,
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, errors.Join(tasks.StopAll(context.Background()), tasks.Close(), os.RemoveAll(secretsDirectory)))
	})
	identity, err := bootstrap.LoadWorker(directory)
	require.NoError(t, err)
	agent, err := worker.New(worker.Config{
		Key: identity.Key, Trust: identity.Trust, DataDirectory: directory, Driver: tasks, Network: transport.NewNetwork(dial), Logger: logger,
	})
	require.NoError(t, err)
	runInBackground(t, agent.Run)
}
