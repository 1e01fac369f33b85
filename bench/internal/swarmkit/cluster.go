package swarmkit

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/moby/swarmkit/v2/api"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/quorate/quorate/bench/internal/load"
	"github.com/quorate/quorate/bench/internal/process"
	"github.com/quorate/quorate/bench/internal/workload"
)

type cluster struct {
	group   *process.Group
	layout  process.Layout
	tracker workload.Tracker
	// control is connected to the first manager, which is the leader unless it fails.
	control           api.ControlClient
	managerProcessIDs []int
	managers          []api.Peer
	workerToken       string
}

// startManagers returns when all managers are Raft members. The control connection lasts until lifetime ends.
func (c *cluster) startManagers(ctx, lifetime context.Context) error {
	addresses, err := process.FindFreeAddresses(managerCount)
	if err != nil {
		return err
	}
	var config ManagerConfig
	for index, address := range addresses {
		name := fmt.Sprintf("manager-%d", index)
		config.Directory, config.Address = filepath.Join(c.group.Directory, name), address
		id, err := c.group.StartRole(name, c.layout.Servers[index], nil, ManagerRole, config)
		if err != nil {
			return err
		}
		c.managerProcessIDs = append(c.managerProcessIDs, id)
		if index == 0 {
			if err := c.dialControlSocket(lifetime, config.getSocketPath()); err != nil {
				return err
			}
			var tokens api.JoinTokens
			if err := load.RetryUntilSuccess(ctx, func() (err error) { tokens, err = c.tuneCluster(ctx); return err }); err != nil {
				return err
			}
			config.JoinAddress, config.JoinToken, c.workerToken = address, tokens.Manager, tokens.Worker
		}
		if err := c.waitForNodes(ctx, index+1, index+1); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) dialControlSocket(lifetime context.Context, path string) error {
	// File permissions authenticate the control socket, so SwarmKit's own client skips the verification too.
	connection, err := grpc.NewClient("unix://"+path, grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{InsecureSkipVerify: true})),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	if err != nil {
		return err
	}
	context.AfterFunc(lifetime, func() { connection.Close() })
	c.control = api.NewControlClient(connection)
	return nil
}

// tuneCluster applies the settings that README.md explains, and returns the join tokens.
func (c *cluster) tuneCluster(ctx context.Context) (api.JoinTokens, error) {
	listed, err := c.control.ListClusters(ctx, &api.ListClustersRequest{})
	if err != nil {
		return api.JoinTokens{}, err
	}
	if len(listed.Clusters) != 1 {
		return api.JoinTokens{}, fmt.Errorf("the manager lists %d clusters", len(listed.Clusters))
	}
	current := listed.Clusters[0]
	current.Spec.Orchestration.TaskHistoryRetentionLimit = 0
	current.Spec.Raft.SnapshotInterval = 100_000
	_, err = c.control.UpdateCluster(ctx, &api.UpdateClusterRequest{ClusterID: current.ID, ClusterVersion: &current.Meta.Version, Spec: &current.Spec})
	return current.RootCA.JoinTokens, err
}

// waitForNodes waits for nodeCount nodes with an agent session, of which memberCount are Raft members.
func (c *cluster) waitForNodes(ctx context.Context, nodeCount, memberCount int) error {
	return load.RetryUntilSuccess(ctx, func() error {
		listed, err := c.control.ListNodes(ctx, &api.ListNodesRequest{})
		if err != nil {
			return err
		}
		readyCount := 0
		c.managers = nil
		for _, node := range listed.Nodes {
			if node.Status.State == api.NodeStatus_READY && node.Description != nil {
				readyCount++
			}
			if node.ManagerStatus != nil {
				c.managers = append(c.managers, api.Peer{NodeID: node.ID, Addr: node.ManagerStatus.Addr})
			}
		}
		if readyCount == nodeCount && len(c.managers) == memberCount {
			return nil
		}
		time.Sleep(listInterval)
		return fmt.Errorf("%d of %d nodes are ready, with %d of %d Raft members", readyCount, nodeCount, len(c.managers), memberCount)
	})
}

// startAgents returns when all agents have a session. Their task changes reach the tracker until lifetime ends.
func (c *cluster) startAgents(ctx, lifetime context.Context, workers []workload.Worker) error {
	for index, chunk := range slices.Collect(slices.Chunk(workers, agentsPerProcess)) {
		name := fmt.Sprintf("agents-%d", index)
		reader, writer := io.Pipe()
		context.AfterFunc(lifetime, func() { reader.Close() })
		go c.readTaskChanges(reader)
		config := AgentsConfig{Directory: filepath.Join(c.group.Directory, name), JoinToken: c.workerToken, Managers: c.managers, Workers: chunk}
		if _, err := c.group.StartRole(name, c.layout.Others, writer, AgentsRole, config); err != nil {
			return err
		}
	}
	return c.waitForNodes(ctx, managerCount+len(workers), managerCount)
}

func (c *cluster) readTaskChanges(reader io.Reader) {
	for lines := bufio.NewScanner(reader); lines.Scan(); {
		var delta int
		var service string
		if _, err := fmt.Sscan(lines.Text(), &delta, &service); err == nil {
			c.tracker.RecordTaskChange(service, delta, time.Now())
		}
	}
}

func (c *cluster) measureManagerCores(ctx context.Context) (total float64, err error) {
	usages, err := process.MeasureUsage(ctx, c.managerProcessIDs, cpuSampleDuration)
	for _, usage := range usages {
		total += usage.CPUCores
	}
	return total, err
}

// waitUntilSettled waits until the managers have stored the status of all tasks, and their CPU use has fallen.
func (c *cluster) waitUntilSettled(ctx context.Context, taskCount int, idleCores float64) error {
	return load.RetryUntilSuccess(ctx, func() error {
		cores, err := c.measureManagerCores(ctx)
		if err != nil {
			return err
		}
		if cores > idleCores+settledCPUCores {
			return fmt.Errorf("the managers use %.1f cores, and %.1f when idle", cores, idleCores)
		}
		listed, err := c.control.ListTasks(ctx, &api.ListTasksRequest{})
		if err != nil {
			return err
		}
		running := slices.DeleteFunc(listed.Tasks, func(task *api.Task) bool { return task.Status.State != api.TaskStateRunning })
		if len(running) != taskCount {
			return fmt.Errorf("%d of %d tasks are reported running", len(running), taskCount)
		}
		return nil
	})
}
