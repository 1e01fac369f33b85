package worker_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/verify/inprocess"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/tasklog"
	"github.com/quorate/quorate/internal/wire/transport"
)

// The tests of this file run real managers, workers and processes.

func deployScript(c *testcluster.Cluster, name string, replicas uint32, script string, task *api.TaskSpec) {
	task.Image, task.Command = "shell", []string{"sh", "-c", script}
	spec := &api.ServiceSpec{Name: name, Replicas: &replicas, Task: task}
	c.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}})
}

func readLogs(ctx context.Context, reader *client.Client, service string) ([]string, error) {
	var lines []string
	err := reader.ReadLogs(ctx, service, client.LogOptions{}, func(line client.LogLine) error {
		lines = append(lines, line.Text)
		return line.Err
	})
	return lines, err
}

// waitForLines returns the output of service once it has lineCount lines.
func waitForLines(c *testcluster.Cluster, service string, lineCount int) (lines []string) {
	c.WaitUntil(func(ctx context.Context) (err error) {
		if lines, err = readLogs(ctx, c.Client, service); err == nil && len(lines) != lineCount {
			return fmt.Errorf("service %s has written %d lines, expected %d", service, len(lines), lineCount)
		}
		return err
	})
	return lines
}

// pendingLogDriver has one line of output for each task, after it has returned tasklog.ErrPending pendingCount times.
type pendingLogDriver struct {
	inprocess.Driver
	pendingCount atomic.Int32
}

func (d *pendingLogDriver) ReadLog(string, uint64, int64, int) ([]byte, int64, error) {
	if d.pendingCount.Add(-1) >= 0 {
		return nil, 0, tasklog.ErrPending
	}
	return []byte("collected\n"), 0, nil
}

func TestReadLogsWaitsForPendingOutput(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Workers: 1})
	source := &pendingLogDriver{Driver: c.Workers[0].Driver}
	c.Workers[0].Driver = source
	c.Workers[0].Start()
	deployScript(c, "web", 1, "", &api.TaskSpec{})
	waitForLines(c, "web", 1)
	source.pendingCount.Store(3)
	if lines, err := readLogs(t.Context(), c.Client, "web"); err != nil || len(lines) != 1 || lines[0] != "collected" {
		t.Errorf("ReadLogs gave %q and %v, expected the line", lines, err)
	}
}

func TestSecretReachesOnlyItsTasksAndNoDisk(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Workers: 2, ProcessDriver: true, AllowCommands: true})
	value := bytes.Repeat([]byte("plaintext!"), api.MaxSecretBytes/10)
	require.NoError(t, c.Client.PutSecret(t.Context(), "key", value, api.WriteMode_WRITE_MODE_CREATE, nil).Err)
	c.Managers[1].Stop()
	references := []*api.SecretReference{{Name: "key", Target: "key.pem"}}
	deployScript(c, "user", 2, `cd $QUORATE_SECRETS_DIR; echo $PWD $(grep -o 't!' key.pem | wc -l); exec sleep 1000`, &api.TaskSpec{Secrets: references})
	deployScript(c, "other", 1, `echo "[$QUORATE_SECRETS_DIR]"; exec sleep 1000`, &api.TaskSpec{})

	var directories []string
	for _, line := range waitForLines(c, "user", 2) {
		directory, count, _ := strings.Cut(line, " ")
		if directories = append(directories, directory); count != fmt.Sprint(len(value)/10) {
			t.Errorf("a task wrote %q, expected the whole value", line)
		}
	}
	if lines := waitForLines(c, "other", 1); lines[0] != "[]" || directories[0] == directories[1] {
		t.Errorf("the tasks were given %q and %q", directories, lines)
	}
	for _, root := range []string{c.Workers[0].DataDirectory, c.Workers[1].DataDirectory, c.Managers[1].DataDirectory} {
		require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, value[:20]) {
				t.Errorf("%s holds the secret", path)
			}
			return err
		}))
	}

	require.NoError(t, c.Client.RemoveService(t.Context(), "user").Err)
	c.WaitUntil(func(context.Context) error {
		for _, directory := range directories {
			if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s still exists", directory)
			}
		}
		return nil
	})
}

func TestUnhealthyTaskIsReportedAsFailedAndReplaced(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Workers: 1, ProcessDriver: true, AllowCommands: true})
	directory := t.TempDir()
	probe := &api.HealthCheck{Command: []string{"sh", "-c", "[ -e $QUORATE_TASK_ID ]"}, IntervalMs: 20, StartPeriodMs: 600_000}
	deployScript(c, "web", 1, "touch $QUORATE_TASK_ID; exec sleep 1000", &api.TaskSpec{HealthCheck: probe, WorkingDirectory: directory})
	c.WaitForService("web", 1)
	taskID := c.Workers[0].Driver.ListRunning()[0]
	require.NoError(t, os.Remove(filepath.Join(directory, fmt.Sprint(taskID))))
	c.WaitUntil(func(ctx context.Context) error {
		tasks, err := c.Client.ListTasks(ctx, "web")
		if !slices.ContainsFunc(tasks, func(task *api.TaskInfo) bool {
			return task.Id == taskID && task.State == api.TaskState_TASK_STATE_FAILED && strings.Contains(task.Message, "unhealthy")
		}) {
			return errors.Join(err, fmt.Errorf("the tasks are %v", tasks))
		}
		return nil
	})
	c.WaitForService("web", 1)
}

func TestLogsPassFaultyRelayAndAgentRestart(t *testing.T) {
	t.Parallel()
	var tamperedCount atomic.Int32
	c := testcluster.Start(t, testcluster.Options{
		Workers: 1, ProcessDriver: true, AllowCommands: true,
		WrapNetwork: func(index int, network transport.Network) transport.Network {
			return testcluster.EditClientResponses(network, func(response *api.ClientResponse) {
				body := response.Relay.GetBody()
				if bytes.Contains(body, []byte("12345\n")) {
					t.Error("a manager can read the output")
				}
				if index == 0 && len(body) > 0 {
					body[len(body)/2] ^= 1
					tamperedCount.Add(1)
				}
			})
		},
	})
	const lineCount = 100_000
	directory := t.TempDir()
	script := fmt.Sprintf("seq %d; until [ -e gate ]; do sleep 0.02; done; echo after; exec sleep 1000", lineCount)
	deployScript(c, "web", 1, script, &api.TaskSpec{WorkingDirectory: directory})
	for index, line := range waitForLines(c, "web", lineCount) {
		if line != fmt.Sprint(index+1) {
			t.Fatalf("line %d is %q", index+1, line)
		}
	}
	if tamperedCount.Load() == 0 {
		t.Error("the faulty manager relayed nothing")
	}

	// The follower sees the tail, what is written while the agent is down, and then a new task.
	lines, done := make(chan string), make(chan error, 1)
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	go func() {
		done <- c.Client.ReadLogs(ctx, "web", client.LogOptions{Follow: true, TailLines: 2}, func(line client.LogLine) error {
			if line.Err == nil {
				select {
				case lines <- line.Text:
				case <-ctx.Done():
				}
			}
			return nil
		})
	}()
	expectLines := func(expected ...string) {
		t.Helper()
		for _, text := range expected {
			select {
			case line := <-lines:
				if line != text {
					t.Fatalf("the follower got %q, expected %q", line, text)
				}
			case err := <-done:
				t.Fatalf("ReadLogs returned %v before the line %q", err, text)
			}
		}
	}
	expectLines("99999", "100000")
	c.Workers[0].Stop()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "gate"), nil, 0o600))
	c.Workers[0].Start()
	expectLines("after")
	deployScript(c, "web", 1, "echo second; exec sleep 1000", &api.TaskSpec{})
	expectLines("second")
	cancel()
	if err := <-done; !errors.Is(err, context.Canceled) {
		t.Errorf("ReadLogs returned %v, expected the cancellation", err)
	}
}

func TestLogsFollowTheOperatorsPrefix(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Workers: 1, ProcessDriver: true, AllowCommands: true})
	for _, service := range []string{"shop-web", "bank-web"} {
		deployScript(c, service, 1, "printf $QUORATE_SERVICE; exec sleep 1000", &api.TaskSpec{})
		waitForLines(c, service, 1)
	}
	key := certificate.GenerateKey()
	publicKey := key.Public()
	operator := &api.Operator{Name: "shop", Key: publicKey[:], Role: api.Role_ROLE_DEPLOYER, ServicePrefix: "shop-"}
	c.Apply(&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: operator}})
	limited := c.Dial(client.Config{Name: "shop", Key: key, Trust: c.Trust})
	if lines, err := readLogs(t.Context(), limited, "shop-web"); err != nil || !slices.Equal(lines, []string{"shop-web"}) {
		t.Errorf("the operator's own service gives %q and error %v", lines, err)
	}
	if _, err := readLogs(t.Context(), limited, "bank-web"); client.GetResultCode(err) != api.ResultCode_RESULT_CODE_PERMISSION_DENIED {
		t.Errorf("another service gives %v, expected a denial", err)
	}
	if _, err := readLogs(t.Context(), limited, "shop-none"); client.GetResultCode(err) != api.ResultCode_RESULT_CODE_NOT_FOUND {
		t.Errorf("a missing service gives %v, expected not found", err)
	}
}

func TestTasksSecretsAndLogsSurviveManagerReplacement(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Workers: 2, ProcessDriver: true, AllowCommands: true})
	require.NoError(t, c.Client.PutSecret(t.Context(), "key", []byte("value\n"), api.WriteMode_WRITE_MODE_CREATE, nil).Err)
	deployScript(c, "web", 2, "cat $QUORATE_SECRETS_DIR/key; exec sleep 1000", &api.TaskSpec{Secrets: []*api.SecretReference{{Name: "key"}}})
	c.WaitForService("web", 2)
	taskIDs := slices.Concat(c.Workers[0].Driver.ListRunning(), c.Workers[1].Driver.ListRunning())

	// One worker is connected during the reconfiguration, and the other misses it.
	recoveryKey, err := bootstrap.LoadRecoveryKey(c.RecoveryKeyPath, c.Trust)
	require.NoError(t, err)
	options := client.ReplaceOptions{OldName: c.Managers[0].Identity.Name, Newcomer: c.AddLearner().Identity, RecoveryKey: recoveryKey}
	c.Workers[1].Stop()
	replaced := make(chan error, 1)
	go func() { replaced <- c.Client.ReplaceManager(t.Context(), options) }()
	c.WaitUntil(func(context.Context) error {
		if len(replaced) == 0 && c.Client.Trust().Current().Epoch() == 1 {
			return errors.New("the epoch has not ended")
		}
		return nil
	})
	c.Workers[1].Start()
	require.NoError(t, <-replaced)

	require.NoError(t, c.Client.ScaleService(t.Context(), "web", 4).Err)
	c.WaitForService("web", 4)
	if lines := waitForLines(c, "web", 4); !slices.Equal(lines, slices.Repeat([]string{"value"}, 4)) {
		t.Errorf("the tasks have written %q", lines)
	}
	running := slices.Concat(c.Workers[0].Driver.ListRunning(), c.Workers[1].Driver.ListRunning())
	for _, taskID := range taskIDs {
		if !slices.Contains(running, taskID) {
			t.Errorf("task %d has stopped; tasks %v run", taskID, running)
		}
	}
}
