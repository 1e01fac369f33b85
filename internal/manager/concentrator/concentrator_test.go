package concentrator_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"regexp"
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
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/manager/concentrator"
	"github.com/quorate/quorate/internal/verify/inprocess"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/streampb"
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

// maintainStreams connects with key as an agent does, until the test ends.
func maintainStreams(t *testing.T, c *testcluster.Cluster, key *certificate.PrivateKey, config link.Config) {
	config.Network = c.NewNetwork()
	config.Channel, config.Trust, config.GetKey = transport.ChannelWorker, c.Trust, func() *certificate.PrivateKey { return key }
	var maintainer sync.WaitGroup
	maintainer.Go(func() { link.Maintain(t.Context(), config) })
	t.Cleanup(maintainer.Wait)
}

// countLeases sends heartbeats on stream, and counts the replies by their epoch.
func countLeases(ctx context.Context, stream transport.Stream, leaseCounts *[3]atomic.Int64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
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
	c := testcluster.Start(t, testcluster.Options{Workers: 2, Concentrators: 1})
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
}

func TestConnectionOutlivesARestartAndFollowsAReconfiguration(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Concentrators: 1})
	var leaseCounts [certificate.ManagerCount][3]atomic.Int64
	var streamCount atomic.Int64
	var firstBinding atomic.Value
	maintainStreams(t, c, enrolWorker(c, "probe"), link.Config{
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
}

func TestGreetingWaitsForAnEnrolmentThatTheManagerLacks(t *testing.T) {
	t.Parallel()
	const maxGreetingDelay = 4 * time.Second
	c := testcluster.Start(t, testcluster.Options{Concentrators: 1})
	owner, key := c.Managers[0], certificate.GenerateKey()
	owner.Stop()
	addWorker(c, "probe", key)
	// The owner cannot catch up before its peers are back.
	for _, peer := range c.Managers[1:] {
		peer.Stop()
	}
	owner.Start()
	owned := owner.Concentrators[0]
	c.WaitUntil(func(context.Context) error { return owned.CheckReady() })

	var dialers sync.WaitGroup
	defer dialers.Wait()
	dialServer := func(ctx context.Context, server *api.Manager) {
		startedAt := time.Now()
		stream, err := link.Dial(ctx, c.NewNetwork(), transport.ChannelWorker, key, c.Trust, server)
		if err == nil {
			stream.Close()
		} else if elapsed := time.Since(startedAt); elapsed < maxGreetingDelay {
			t.Errorf("the dial of %s failed after %s: %v", server.Name, elapsed, err)
		}
	}
	ownedKey := owned.Key.Public()
	dialers.Go(func() { dialServer(t.Context(), owner.Identity) })
	dialers.Go(func() {
		server := &api.Manager{Name: "the concentrator", Address: owned.Address, SigningKey: ownedKey[:]}
		dialServer(transport.WithConcentrator(t.Context(), 0), server)
	})
	for _, peer := range c.Managers[1:] {
		peer.Start()
	}
}

func TestWorkersLeaveADeadConcentrator(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Workers: 4, Concentrators: 2})
	owner := c.Managers[0]
	for _, owned := range owner.Concentrators {
		waitForWorkers(c, owner, 4)
		owned.Stop()
		waitForWorkers(c, owner, 4)
		require.NoError(t, owned.Start())
	}
	for _, owned := range owner.Concentrators {
		owned.Stop()
	}
	deployService(c, 8, &api.TaskSpec{})
}

func TestOnlyTheOwnerAcceptsAndInstructsAConcentrator(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Concentrators: 1})
	key, network := c.Managers[0].Concentrators[0].Key, c.NewNetwork()
	_, err := link.Dial(t.Context(), network, transport.ChannelTrunk, key, c.Trust, c.Managers[1].Identity)
	require.ErrorContains(t, err, "not that of one of this manager's concentrators")
	for _, channel := range []transport.Channel{transport.ChannelPeer, transport.ChannelSync, transport.ChannelWorker, transport.ChannelClient} {
		_, err = link.Dial(t.Context(), network, channel, key, c.Trust, c.Managers[0].Identity)
		require.ErrorContains(t, err, "refused the connection", channel)
		_, err = network.Dial(t.Context(), c.Managers[0].Concentrators[0].Address, channel, key)
		require.ErrorContains(t, err, "TLS handshake", channel)
	}

	// The owner's address leads to another manager, which lists the key.
	misdirected := lo.Must(concentrator.New(concentrator.Config{
		Key: key, Trust: c.Trust, ManagerName: c.Managers[1].Identity.Name, Listener: lo.Must(net.Listen("tcp", "127.0.0.1:0")),
		Network: transport.NewNetwork(func(ctx context.Context, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", c.Managers[0].Identity.Address)
		}),
	}))
	var running sync.WaitGroup
	running.Go(func() { _ = misdirected.Run(t.Context()) })
	t.Cleanup(running.Wait)
	c.WaitUntil(func(context.Context) error {
		err := misdirected.CheckReady()
		return lo.Validate(strings.Contains(fmt.Sprint(err), "which is not this manager's key"), "the concentrator reports %v", err)
	})
}

func TestFalseReferralOpensNoStream(t *testing.T) {
	t.Parallel()
	referralFailure := regexp.MustCompile("^concentrator .*(TLS handshake|the manager has named)|^the referral .* is invalid")
	var referred atomic.Pointer[streampb.Concentrator]
	c := testcluster.Start(t, testcluster.Options{Concentrators: 1, ConfigureManager: func(index int, config *manager.Config) {
		if named := referred.Load(); index == 2 && named != nil {
			config.Concentrators = []*streampb.Concentrator{named}
		}
	}})
	honest, ownAddress := c.Managers[0], c.Managers[2].Concentrators[0].Address
	ownKey, otherKey := c.Managers[2].Concentrators[0].Key.Public(), honest.Concentrators[0].Key.Public()
	key := enrolWorker(c, "probe")
	for name, named := range map[string]*streampb.Concentrator{
		"another manager":                {Address: honest.Identity.Address, Key: honest.Identity.SigningKey},
		"another manager's concentrator": {Address: honest.Concentrators[0].Address, Key: otherKey[:]},
		"another key":                    {Address: ownAddress, Key: otherKey[:]},
		"a short key":                    {Address: ownAddress, Key: ownKey[:1]},
	} {
		referred.Store(named)
		c.Managers[2].Start()
		t.Run(name, func(t *testing.T) {
			var failureCount atomic.Int64
			maintainStreams(t, c, key, link.Config{
				Serve: func(ctx context.Context, _ *certificate.Managers, index int, _ transport.Stream) {
					if index == 2 {
						t.Error("the worker has followed the referral")
						failureCount.Add(2)
					}
					<-ctx.Done()
				},
				OnError: func(index int, err error) {
					if index == 2 && referralFailure.MatchString(err.Error()) {
						failureCount.Add(1)
					}
				},
			})
			testcluster.WaitUntil(t, func() error { return lo.Validate(failureCount.Load() >= 2, "the referral has not failed twice") })
		})
	}
}

func TestConcentratorRelaysARefusal(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Concentrators: 1})
	owned := c.Managers[0].Concentrators[0]
	key := owned.Key.Public()
	ctx := transport.WithConcentrator(t.Context(), 0)
	_, err := link.Dial(ctx, c.NewNetwork(), transport.ChannelWorker, certificate.GenerateKey(), c.Trust, &api.Manager{Address: owned.Address, SigningKey: key[:]})
	require.ErrorContains(t, err, link.UnknownWorkerReason)
}

func TestWorkerAboveItsShareDelaysOnlyItself(t *testing.T) {
	t.Parallel()
	// The burst of worker_time covers two statuses, and its rate one in 6 s.
	const statusUpdateCount, maxBurstStatuses, secondsPerStatus = 1 << 15, 2, 6
	c := testcluster.Start(t, testcluster.Options{Concentrators: 1})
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
	maintainStreams(t, c, floodingKey, serveFirstManager(func(_ context.Context, stream transport.Stream) {
		for range 20 {
			// The refusal of the request for a secret shows that the status has been handled.
			stream.Send(&workerpb.WorkerRequest{Status: status, Secret: &workerpb.SecretRequest{Name: strings.Repeat("x", 2000)}})
		}
		for stream.Receive(&workerpb.WorkerResponse{}) == nil {
			handledCount.Add(1)
		}
	}))
	c.WaitUntil(func(context.Context) error { return lo.Validate(handledCount.Load() > 0, "no status has been handled") })
	maintainStreams(t, c, honestKey, serveFirstManager(func(ctx context.Context, stream transport.Stream) { countLeases(ctx, stream, &leaseCounts) }))
	for range 50 {
		waitForLease(c, &leaseCounts[1])
	}
	require.LessOrEqual(t, int(handledCount.Load()), maxBurstStatuses+1+int(time.Since(startedAt).Seconds()/secondsPerStatus))
}
