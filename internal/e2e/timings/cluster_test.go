package timings

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/frontend/cli"
	"github.com/quorate/quorate/internal/frontend/gateway"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
)

// size is the content of a cluster, and the size of the stacks that are deployed to it.
type size struct{ workers, services, secrets, stackServices int }

const (
	serviceReplicas = 15
	// setupOperations is the number of operations in one command of the setup.
	setupOperations = 500
)

// cluster is four real managers with stub workers, and a gateway.
type cluster struct {
	*testcluster.Cluster
	size
	gateway   *httptest.Server
	directory string
	nameCount int
}

func startCluster(tb testing.TB, content size) *cluster {
	var networks []*stubNetwork
	c := &cluster{size: content, directory: tb.TempDir()}
	c.Cluster = testcluster.Start(tb, testcluster.Options{WrapNetwork: func(_ int, network transport.Network) transport.Network {
		networks = append(networks, &stubNetwork{Network: network, connections: make(chan *stubStream)})
		return networks[len(networks)-1]
	}})
	c.gateway = httptest.NewServer(gateway.New(gateway.Config{Client: c.Client}))
	tb.Cleanup(c.gateway.Close)

	c.applyInBatches(content.workers, func(index int) *api.Operation {
		return &api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: newWorkerSpec(fmt.Sprintf("worker-%d", index), index)}}}
	}, func(batch []*api.Operation, height uint64) {
		for index, network := range networks {
			c.waitForHeight(index, height)
			for _, operation := range batch {
				network.connections <- newStubStream(certificate.PublicKey(operation.GetAddWorker().Spec.Key), c.Trust.ClusterID())
			}
		}
	})
	c.applyInBatches(content.secrets, func(index int) *api.Operation {
		operation, err := c.Client.SealSecret(fmt.Sprintf("secret-%d", index), make([]byte, 1024), api.WriteMode_WRITE_MODE_CREATE, nil)
		require.NoError(tb, err)
		return operation
	}, nil)
	c.applyInBatches(content.services, func(index int) *api.Operation {
		return &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: newServiceSpec(fmt.Sprintf("service-%d", index))}}}
	}, func([]*api.Operation, uint64) { c.waitUntilSettled() })
	return c
}

func newWorkerSpec(name string, index int) *api.WorkerSpec {
	key := certificate.GenerateKey().Public()
	return &api.WorkerSpec{
		Name: name, Key: key[:], Region: fmt.Sprintf("region-%d", index%4), Address: name + ".test", CpuMillis: 32_000, MemoryMib: 131_072,
	}
}

func newServiceSpec(name string) *api.ServiceSpec {
	return &api.ServiceSpec{
		Name: name, Replicas: new(uint32(serviceReplicas)),
		Task: &api.TaskSpec{Image: "registry.test/" + name + ":1", CpuMillis: 100, MemoryMib: 128, Env: []string{"SERVICE=" + name}},
	}
}

// applyInBatches applies count operations, and calls afterBatch, if it is set, with each command's operations and height.
func (c *cluster) applyInBatches(count int, newOperation func(index int) *api.Operation, afterBatch func([]*api.Operation, uint64)) {
	operations := make([]*api.Operation, count)
	for index := range operations {
		operations[index] = newOperation(index)
	}
	for batch := range slices.Chunk(operations, setupOperations) {
		if height := c.Apply(batch...).Result.Height; afterBatch != nil {
			afterBatch(batch, height)
		}
	}
}

func (c *cluster) waitForHeight(managerIndex int, height uint64) {
	c.WaitUntil(func(context.Context) error {
		if current := c.Managers[managerIndex].GetStatus().Height; current <= height {
			return fmt.Errorf("manager %d is at height %d, expected more than %d", managerIndex, current, height)
		}
		return nil
	})
}

func (c *cluster) waitUntilSettled() {
	c.WaitUntil(func(ctx context.Context) error {
		info, err := c.Client.GetCluster(ctx)
		if fleet := info.GetFleet(); err == nil && fleet.UnfinishedWork+fleet.StartingTasks+fleet.PendingTasks+fleet.DownWorkers > 0 {
			return fmt.Errorf("the fleet has not settled: %v", fleet)
		}
		return err
	})
}

// newName returns a name that no earlier call has returned.
func (c *cluster) newName(prefix string) string {
	c.nameCount++
	return fmt.Sprintf("%s-%d", prefix, c.nameCount)
}

func (c *cluster) writeFile(tb testing.TB, content string) (path string) {
	path = filepath.Join(c.directory, c.newName("file"))
	require.NoError(tb, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// lineCounter discards its input.
type lineCounter struct{ lineCount int }

func (l *lineCounter) Write(content []byte) (int, error) {
	l.lineCount += bytes.Count(content, []byte{'\n'})
	return len(content), nil
}

// runCLI runs a command line, which opens its own connections, and returns the number of lines that it printed.
func (c *cluster) runCLI(tb testing.TB, arguments ...string) (lineCount int) {
	tb.Helper()
	var output lineCounter
	var errors strings.Builder
	if code := cli.Run(tb.Context(), append([]string{"--config", c.AdminConfigPath}, arguments...), strings.NewReader(""), &output, &errors); code != 0 {
		tb.Fatalf("%.100q exited with code %d: %s", arguments, code, errors.String())
	}
	return output.lineCount
}

func (c *cluster) callGateway(tb testing.TB, method, path, body string) {
	tb.Helper()
	request, err := http.NewRequestWithContext(tb.Context(), method, c.gateway.URL+path, strings.NewReader(body))
	require.NoError(tb, err)
	response, err := c.gateway.Client().Do(request)
	require.NoError(tb, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body)
		tb.Fatalf("%s %s has status %d: %s", method, path, response.StatusCode, message)
	}
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(tb, err)
}
