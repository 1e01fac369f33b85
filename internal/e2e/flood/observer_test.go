package flood

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

const (
	// baseLatencyLimit applies on referenceCoreCount cores or more, which is one for each manager.
	baseLatencyLimit   = 2 * time.Second
	referenceCoreCount = certificate.ManagerCount
	// operationTimeout ends an operation that gets no response.
	operationTimeout = 30 * time.Second
	probeInterval    = 20 * time.Millisecond
	// pagePause exceeds the time for which a manager keeps a state without a pin.
	pagePause = 2500 * time.Millisecond
	// maxLiveHeapBytes is for the four managers and the floods together.
	maxLiveHeapBytes = 3 << 30
)

// latencyLimit bounds each honest operation. It is longer on a machine with fewer than referenceCoreCount cores, but never
// follows the delay of timers, because a flood that exhausts the CPU time of the process delays them too.
var latencyLimit = baseLatencyLimit * referenceCoreCount / time.Duration(min(runtime.GOMAXPROCS(0), referenceCoreCount))

// observer runs the honest traffic, and fails the test if that suffers.
type observer struct {
	*fixture
	// episode names the flood that is running.
	episode atomic.Pointer[string]

	mutex          sync.Mutex
	worstLatencies map[string]time.Duration
	reported       map[string]bool
}

// startObserver runs until the test ends.
func startObserver(f *fixture) *observer {
	o := &observer{fixture: f, worstLatencies: map[string]time.Duration{}, reported: map[string]bool{}}
	o.episode.Store(new("no flood"))
	var loops sync.WaitGroup
	f.t.Cleanup(loops.Wait)
	loops.Go(func() { o.repeatOperation("command", o.executeCommand) })
	loops.Go(func() { o.repeatOperation("effect", o.changeTasks) })
	loops.Go(func() { o.repeatOperation("read", o.readCluster) })
	loops.Go(func() { o.repeatOperation("log request", o.relayLogRequest) })
	loops.Go(func() { o.repeatOperation("lease", func(context.Context) error { return f.Workers[0].CheckReady() }) })
	loops.Go(func() { o.repeatOperation("memory", checkLiveHeap) })
	loops.Go(func() { o.repeatOperation("worker's connection", o.pollAsWorker) })
	loops.Go(o.repeatPagedReads)
	return o
}

// reportViolation reports each kind once for each episode.
func (o *observer) reportViolation(kind, format string, arguments ...any) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if subject := *o.episode.Load() + ": " + kind; !o.reported[subject] {
		o.reported[subject] = true
		o.t.Errorf("%s: %.200s", subject, fmt.Sprintf(format, arguments...))
	}
}

// takeWorstLatencies returns the longest time of each operation since the last call.
func (o *observer) takeWorstLatencies() (worst map[string]time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	worst, o.worstLatencies = o.worstLatencies, map[string]time.Duration{}
	return worst
}

func (o *observer) repeatOperation(name string, operation func(context.Context) error) {
	for wait.Sleep(o.t.Context(), probeInterval) == nil {
		ctx, cancel := context.WithTimeout(o.t.Context(), operationTimeout)
		startedAt := time.Now()
		err := operation(ctx)
		latency := time.Since(startedAt).Round(time.Millisecond)
		cancel()
		if o.t.Context().Err() != nil {
			return
		}
		o.mutex.Lock()
		o.worstLatencies[name] = max(o.worstLatencies[name], latency)
		o.mutex.Unlock()
		if latency > latencyLimit || err != nil {
			o.reportViolation(name, "took %v, limit %v, with error %v", latency, latencyLimit, err)
		}
	}
}

func (o *observer) executeCommand(ctx context.Context) error {
	return o.Client.Execute(ctx, newDeployOperation("empty", 0)).Err
}

// changeTasks starts or stops one task, and waits for the worker's driver.
func (o *observer) changeTasks(ctx context.Context) error {
	countTasks := func() int {
		return len(o.Workers[0].Driver.ListRunning()) + len(o.Workers[1].Driver.ListRunning()) - largeServiceReplicas
	}
	replicas := 1 - countTasks()
	err := o.Client.Execute(ctx, newDeployOperation("small", uint32(replicas))).Err
	if err != nil {
		return err
	}
	return wait.UntilNil(ctx, probeInterval, func() error {
		return lo.Validate(countTasks() == replicas, "the workers run %d tasks, expected %d", countTasks(), replicas)
	})
}

func (o *observer) readCluster(ctx context.Context) error {
	_, err := o.Client.GetCluster(ctx)
	return err
}

func (o *observer) relayLogRequest(ctx context.Context) error {
	_, err := o.Client.Relay(ctx, 0, o.Workers[0].Spec.Name, o.logRequest)
	return err
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func checkLiveHeap(context.Context) error {
	liveBytes := readMetric("/gc/heap/live:bytes")
	return lo.Validate(liveBytes <= maxLiveHeapBytes, "the heap holds %d MiB", liveBytes>>20)
}

// pollAsWorker connects to manager 1, and waits for a heartbeat reply and a directory update. Like an agent, it repeats
// the request that is missing. Unlike one, it repeats a directory request too late to pass by chance.
func (o *observer) pollAsWorker(ctx context.Context) error {
	const pollInterval = 500 * time.Millisecond
	err := wait.Sleep(ctx, pollInterval/2)
	if err != nil {
		return err
	}
	stream, err := o.dialManager(ctx, 1, transport.ChannelWorker, o.honestWorkerKey)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for number := 0; ctx.Err() == nil; number++ {
			request := &workerpb.WorkerRequest{Heartbeat: &workerpb.Heartbeat{Number: 1}}
			if number%4 == 0 {
				request.Directory = &workerpb.DirectoryRequest{Queries: []*workerpb.DirectoryQuery{{Scope: directory.RoutesScope}}}
			}
			stream.Send(request)
			_ = wait.Sleep(ctx, pollInterval)
		}
	}()
	for hasReply, hasUpdate := false, false; !hasReply || !hasUpdate; {
		response := &workerpb.WorkerResponse{}
		err = stream.Receive(response)
		if err != nil {
			return fmt.Errorf("heartbeat reply: %t, directory update: %t: %w", hasReply, hasUpdate, err)
		}
		hasReply, hasUpdate = hasReply || response.Heartbeat != nil, hasUpdate || response.Directory != nil
	}
	return nil
}

// readPage returns the height of a page from manager 2. With a pinnedHeight of 0, that is the latest one.
func (o *observer) readPage(pinnedHeight uint64) (height uint64, _ error) {
	stream, err := o.dialManager(o.t.Context(), 2, transport.ChannelClient, o.AdminConfig.Key)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	query := api.Encode(&api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Limit: 1})
	stream.Send(&api.ClientRequest{Id: 1, Read: &api.ReadRequest{Query: query, PinnedHeight: pinnedHeight}})
	response := &api.ClientResponse{}
	for response.Id == 0 && err == nil {
		err = stream.Receive(response)
	}
	if err != nil || response.Error != "" {
		return 0, errors.Join(err, errors.New(response.Error))
	}
	// A pinned read has no certificate.
	checkpoint, _ := certificate.DecodeCheckpoint(response.Read.GetCertificate().GetCheckpoint())
	return checkpoint.Height, nil
}

func (o *observer) repeatPagedReads() {
	// docs/internals/protocol-limits.md allows this time between pages.
	const maxPageInterval = 10 * time.Second
	for ctx := o.t.Context(); ctx.Err() == nil; {
		startedAt := time.Now()
		height, err := o.readPage(0)
		if wait.Sleep(ctx, pagePause) == nil && err == nil {
			_, err = o.readPage(height)
		}
		if err != nil && ctx.Err() == nil && (height == 0 || time.Since(startedAt) < maxPageInterval) {
			o.reportViolation("paged read", "%v", err)
		}
	}
}
