package concentrator_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/inprocess"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func deployService(c *testcluster.Cluster, replicas uint32, task *api.TaskSpec) {
	task.Image = "shell"
	spec := &api.ServiceSpec{Name: "web", Replicas: &replicas, Task: task}
	c.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}})
	c.WaitForService("web", replicas)
}

// waitForWorkers waits until owner has workerCount streams, all of them through its concentrators.
func waitForWorkers(c *testcluster.Cluster, owner *testcluster.Manager, workerCount int) {
	c.WaitUntil(func(context.Context) error {
		heldCount := lo.SumBy(owner.Concentrators, func(owned *inprocess.Concentrator) int { return owned.CountWorkers() })
		connectedCount := int(owner.GetStatus().ConnectedWorkers)
		return lo.Validate(heldCount == workerCount && connectedCount == workerCount,
			"%s has %d workers and its concentrators %d, expected %d", owner.Identity.Name, connectedCount, heldCount, workerCount)
	})
}

// addWorker returns the height at which key was enrolled.
func addWorker(c *testcluster.Cluster, name string, key *certificate.PrivateKey) uint64 {
	public := key.Public()
	spec := &api.WorkerSpec{Name: name, Key: public[:], Region: "region1", CpuMillis: 1000, MemoryMib: 1000}
	return c.Apply(&api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: spec}}}).Result.Height
}

// enrolWorker returns the key of a new worker without an agent, once every manager knows it.
func enrolWorker(c *testcluster.Cluster, name string) *certificate.PrivateKey {
	key := certificate.GenerateKey()
	height := addWorker(c, name, key)
	for _, member := range c.Managers {
		c.WaitUntil(func(context.Context) error {
			return lo.Validate(member.GetStatus().Height >= height, "%s lacks height %d", member.Identity.Name, height)
		})
	}
	return key
}

// maintainStreams connects with key as an agent does, until ctx ends.
func maintainStreams(ctx context.Context, c *testcluster.Cluster, key *certificate.PrivateKey, config link.Config) (waitForEnd func()) {
	config.Network = c.NewNetwork()
	config.Channel, config.Trust, config.GetKey = transport.ChannelWorker, c.Trust, func() *certificate.PrivateKey { return key }
	var maintainer sync.WaitGroup
	maintainer.Go(func() { link.Maintain(ctx, config) })
	return maintainer.Wait
}

// countLeases sends heartbeats on stream, and counts the replies by their epoch.
func countLeases(ctx context.Context, stream transport.Stream, leaseCounts *[3]atomic.Int64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for ; ctx.Err() == nil; _ = wait.Sleep(ctx, 20*time.Millisecond) {
			stream.Send(&workerpb.WorkerRequest{Heartbeat: &workerpb.Heartbeat{Number: 1}})
		}
	}()
	for response := (&workerpb.WorkerResponse{}); stream.Receive(response) == nil; response.Reset() {
		leaseCounts[response.Heartbeat.GetEpoch()].Add(1)
	}
}

func waitForLease(c *testcluster.Cluster, leaseCount *atomic.Int64) {
	before := leaseCount.Load()
	c.WaitUntil(func(context.Context) error {
		return lo.Validate(leaseCount.Load() > before, "no heartbeat has a reply")
	})
}

func TestTasksSecretsAndLogsPassThroughConcentrators(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Workers: 2, Concentrators: 2, ProcessDriver: true, AllowCommands: true})
	value := bytes.Repeat([]byte("0123456789abcde\n"), api.MaxSecretBytes/16)
	require.NoError(t, c.Client.PutSecret(t.Context(), "key", value, api.WriteMode_WRITE_MODE_CREATE, nil).Err)
	deployService(c, 2, &api.TaskSpec{
		Command: []string{"sh", "-c", "tail -n 2000 $QUORATE_SECRETS_DIR/key; exec sleep 1000", strings.Repeat("x", 20_000)},
		Secrets: []*api.SecretReference{{Name: "key", Target: "key"}},
	})
	c.WaitUntil(func(ctx context.Context) error {
		lineCount := 0
		err := c.Client.ReadLogs(ctx, "web", client.LogOptions{}, func(line client.LogLine) error {
			lineCount += lo.Ternary(line.Text == "0123456789abcde", 1, 0)
			return line.Err
		})
		return lo.CoalesceOrEmpty(err, lo.Validate(lineCount == 4000, "the logs have %d lines of the secret", lineCount))
	})
	for _, member := range c.Managers {
		waitForWorkers(c, member, 2)
	}
}

func TestTasksStayWhileAllManagersRestart(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := start(testcluster.Options{Workers: 2, Concentrators: 1})
		deployService(c, 4, &api.TaskSpec{})
		before := c.Workers[0].Driver.ListRunning()
		for _, member := range c.Managers {
			member.Stop()
		}
		for _, member := range c.Managers {
			member.Start()
		}
		deployService(c, 6, &api.TaskSpec{})
		require.Subset(t, c.Workers[0].Driver.ListRunning(), before)
	})
}

func TestConnectionOutlivesARestartAndFollowsAReconfiguration(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := start(testcluster.Options{Concentrators: 1})
		var leaseCounts [certificate.ManagerCount][3]atomic.Int64
		var streamCount atomic.Int64
		var firstBinding atomic.Value
		maintainStreams(t.Context(), c, enrolWorker(c, "probe"), link.Config{
			OnError: func(index int, err error) { t.Logf("manager index %d: %v", index, err) },
			Serve: func(ctx context.Context, managers *certificate.Managers, index int, stream transport.Stream) {
				// The worker dials again if another manager tells it of the next epoch long before the concentrator.
				if index == 0 && managers.Epoch() == 1 {
					binding := string(lo.Must(stream.ExportChannelBinding()))
					if previous := firstBinding.Swap(binding); previous != nil && previous != binding {
						t.Error("the worker has opened another connection")
					}
					streamCount.Add(1)
				}
				countLeases(ctx, stream, &leaseCounts[index])
			},
		})
		waitForLease(c, &leaseCounts[0][1])
		c.Managers[0].Start()
		c.WaitUntil(func(context.Context) error {
			return lo.Validate(streamCount.Load() == 2, "the stream has not restarted")
		})
		waitForLease(c, &leaseCounts[0][1])

		options := client.ReplaceOptions{OldName: c.Managers[3].Identity.Name, Newcomer: c.AddLearner().Identity}
		require.NoError(t, c.Client.ReplaceManager(t.Context(), options))
		for index := range leaseCounts {
			waitForLease(c, &leaseCounts[index][2])
		}
		waitForWorkers(c, c.Managers[0], 1)
	})
}

func TestOnlyTheOwnerAcceptsAndInstructsAConcentrator(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := start(testcluster.Options{Concentrators: 1})
		key, network := c.Managers[0].Concentrators[0].Key, c.NewNetwork()
		_, err := link.Dial(t.Context(), network, transport.ChannelTrunk, key, c.Trust, c.Managers[1].Identity)
		require.ErrorContains(t, err, "not that of one of this manager's concentrators")
		for _, channel := range []transport.Channel{transport.ChannelPeer, transport.ChannelSync, transport.ChannelWorker, transport.ChannelClient} {
			_, err = link.Dial(t.Context(), network, channel, key, c.Trust, c.Managers[0].Identity)
			require.ErrorContains(t, err, "refused the connection", channel)
			_, err = network.Dial(t.Context(), c.Managers[0].Concentrators[0].Address, channel, key)
			require.ErrorContains(t, err, "TLS handshake", channel)
		}
	})
}

func TestFalseAddressOpensNoStream(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var namedAddress atomic.Pointer[string]
		c := start(testcluster.Options{Concentrators: 1, ConfigureManager: func(index int, config *manager.Config) {
			if named := namedAddress.Load(); index == 2 && named != nil {
				config.Concentrators[0].Address = *named
			}
		}})
		key := enrolWorker(c, "probe")
		for _, address := range []string{c.Managers[0].Identity.Address, c.Managers[0].Concentrators[0].Address} {
			namedAddress.Store(&address)
			c.Managers[2].Start()
			ctx, cancel := context.WithCancel(t.Context())
			var failedHandshakeCount, servedCount atomic.Int64
			waitForEnd := maintainStreams(ctx, c, key, link.Config{
				Serve: func(ctx context.Context, managers *certificate.Managers, index int, stream transport.Stream) {
					if peerKey := stream.PeerKey(); index == 2 && bytes.Equal(peerKey[:], managers.Set().Managers[2].SigningKey) {
						servedCount.Add(1)
					}
					<-ctx.Done()
				},
				OnError: func(index int, err error) {
					if index == 2 && strings.Contains(err.Error(), address) && strings.Contains(err.Error(), "TLS handshake") {
						failedHandshakeCount.Add(1)
					}
				},
			})
			c.WaitUntil(func(context.Context) error {
				return lo.Validate(servedCount.Load() > 0, "the worker has not reached the manager itself")
			})
			require.Positive(t, failedHandshakeCount.Load())
			cancel()
			waitForEnd()
		}
	})
}

func TestConcentratorRelaysARefusal(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := start(testcluster.Options{Concentrators: 1})
		owned := c.Managers[0].Concentrators[0]
		c.WaitUntil(func(context.Context) error { return owned.CheckReady() })
		ctx := transport.WithConcentratorDial(t.Context(), 0)
		_, err := link.Dial(ctx, c.NewNetwork(), transport.ChannelWorker, certificate.GenerateKey(), c.Trust, &api.Manager{Address: owned.Address, SigningKey: c.Managers[0].Identity.SigningKey})
		require.ErrorContains(t, err, link.UnknownWorkerReason)
	})
}

func TestWorkerAboveItsShareDelaysOnlyItself(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		// The burst of worker_time covers two statuses, and its rate one in 6 s.
		const statusUpdateCount, maxBurstStatuses, secondsPerStatus = 1 << 15, 2, 6
		c := start(testcluster.Options{Concentrators: 1})
		status := &workerpb.WorkerStatus{Complete: true, StatusUpdates: slices.Repeat([]*statepb.TaskStatusUpdate{{TaskId: 1 << 40}}, statusUpdateCount)}
		var handledCount atomic.Int64
		var leaseCounts [3]atomic.Int64
		serveFirstManager := func(serve func(context.Context, transport.Stream)) link.Config {
			return link.Config{Serve: func(ctx context.Context, _ *certificate.Managers, index int, stream transport.Stream) {
				if index == 0 {
					serve(ctx, stream)
				}
				<-ctx.Done()
			}}
		}
		floodingKey, honestKey, startedAt := enrolWorker(c, "flooding"), enrolWorker(c, "honest"), time.Now()
		maintainStreams(t.Context(), c, floodingKey, serveFirstManager(func(_ context.Context, stream transport.Stream) {
			for range 20 {
				// The refusal of the request for a secret shows that the status has been handled.
				stream.Send(&workerpb.WorkerRequest{Status: status, Secret: &workerpb.SecretRequest{Name: strings.Repeat("x", 2000)}})
			}
			for stream.Receive(&workerpb.WorkerResponse{}) == nil {
				handledCount.Add(1)
			}
		}))
		c.WaitUntil(func(context.Context) error { return lo.Validate(handledCount.Load() > 0, "no status has been handled") })
		maintainStreams(t.Context(), c, honestKey, serveFirstManager(func(ctx context.Context, stream transport.Stream) { countLeases(ctx, stream, &leaseCounts) }))
		for range 50 {
			waitForLease(c, &leaseCounts[1])
		}
		require.LessOrEqual(t, int(handledCount.Load()), maxBurstStatuses+1+int(time.Since(startedAt).Seconds()/secondsPerStatus))
	})
}
