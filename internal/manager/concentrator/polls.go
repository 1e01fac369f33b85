package concentrator

import (
	"context"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/async/panics"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// directoryFieldNumber is that of workerpb.WorkerRequest.Directory.
const directoryFieldNumber = 12

// pollResources bounds and counts what the workers' polls cost, across trunks.
type pollResources struct {
	pollTime, directoryBytes *fairshare.Rate[certificate.PublicKey]
	sentBytes, droppedPolls  prometheus.Counter
	forwardedPolls           *rate.Limiter
}

func newPollResources(monitor *fairshare.Monitor) *pollResources {
	return &pollResources{
		forwardedPolls: rate.NewLimiter(maxForwardedPollRate, maxForwardedPollRate/5),
		pollTime:       fairshare.NewRate[certificate.PublicKey](monitor.NewResource("worker_time"), pollTimeLimits),
		directoryBytes: fairshare.NewRate[certificate.PublicKey](monitor.NewResource("directory_bytes"), directoryByteLimits),
		sentBytes: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "quorate_concentrator_directory_bytes_total", Help: "Bytes of the directory updates sent to workers.",
		}),
		droppedPolls: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "quorate_concentrator_dropped_directory_requests_total",
			Help: "Directory requests without a response, because their worker was above its rate or the concentrator was overloaded.",
		}),
	}
}

// poll is a request whose turn has come.
type poll struct {
	reader  *directoryReader
	request *workerpb.DirectoryRequest
}

// takePoll reports whether encoded is a poll that the manager must not get. It blocks while the worker is above its share.
func (r *directoryReplica) takePoll(ctx context.Context, reader *directoryReader, encoded []byte) (isTaken bool) {
	if r.isLagging.Load() && findPoll(encoded) != nil && r.laggingPollCount.Add(1)%laggingPollDivisor != 0 {
		r.droppedPolls.Inc()
		return true
	}
	if r.version.Load() == nil {
		return findPoll(encoded) != nil && !r.admitForwardedPoll()
	}
	request := decodePoll(encoded)
	if request == nil {
		return false
	}
	cost := pollTime + link.EstimateMaxDecodeTime(len(encoded)) + time.Duration(len(request.Queries))*queryTime
	if !r.tryStartPoll(poll{reader, request}) && reader.waitingRequest.Swap(request) == nil {
		r.mutex.Lock()
		r.waitingReaders = append(r.waitingReaders, reader)
		r.mutex.Unlock()
		r.pollSignal.Notify()
	}
	_ = r.pollTime.ChargeAndWait(ctx, reader.sender.stream.PeerKey(), float64(cost))
	return true
}

// admitForwardedPoll reports whether the manager gets a poll for which the replica has no directory, and starts a round.
func (r *directoryReplica) admitForwardedPoll() (isAdmitted bool) {
	r.pollSignal.Notify()
	if isAdmitted = r.forwardedPolls.Allow(); !isAdmitted {
		r.droppedPolls.Inc()
	}
	return isAdmitted
}

// tryStartPoll passes p to the builders if it needs no further round.
func (r *directoryReplica) tryStartPoll(p poll) (isStarted bool) {
	version, minHeight := r.version.Load(), p.request.MinHeight
	if version == nil || !p.reader.isTracked.Load() || minHeight == 0 || minHeight > version.height || time.Since(version.receivedAt) > maxVersionAge {
		return false
	}
	r.queuePoll(p, &p.reader.smallRequest, r.smallPolls)
	return true
}

// queuePoll stores the request of p in slot, and adds its reader to queue unless it is there. It does not block.
func (r *directoryReplica) queuePoll(p poll, slot *atomic.Pointer[workerpb.DirectoryRequest], queue chan<- *directoryReader) {
	if slot.Swap(p.request) != nil {
		return
	}
	select {
	case queue <- p.reader:
	default:
		r.droppedPolls.Inc()
		slot.Store(nil)
	}
}

// findPoll returns the encoded poll of a workerpb.WorkerRequest that has nothing else, or nil.
func findPoll(encoded []byte) []byte {
	number, wireType, tagLength := protowire.ConsumeTag(encoded)
	if number != directoryFieldNumber || wireType != protowire.BytesType || len(encoded) > maxPollBytes {
		return nil
	}
	if body, length := protowire.ConsumeBytes(encoded[tagLength:]); tagLength+length == len(encoded) {
		return body
	}
	return nil
}

// decodePoll returns nil unless encoded is a workerpb.WorkerRequest with only a valid poll, which needs nothing but the
// directory. Only the manager knows the owners of tasks.
func decodePoll(encoded []byte) *workerpb.DirectoryRequest {
	body := findPoll(encoded)
	if body == nil {
		return nil
	}
	request := &workerpb.DirectoryRequest{}
	if api.DecodeBounded(body, request) != nil || len(request.Queries) > directory.MaxQueries {
		return nil
	}
	for _, query := range request.Queries {
		if _, isTaskName := directory.ParseTaskName(query.Name); isTaskName {
			return nil
		}
	}
	return request
}

// takeWaitingPolls starts the waiting polls that the last round has satisfied, and returns those of the next round.
func (r *directoryReplica) takeWaitingPolls() (polls []poll) {
	r.mutex.Lock()
	count := min(len(r.waitingReaders), maxRoundPolls)
	readers := r.waitingReaders[:count]
	if r.waitingReaders = slices.Clone(r.waitingReaders[count:]); len(r.waitingReaders) > 0 {
		r.pollSignal.Notify()
	}
	r.mutex.Unlock()
	for _, reader := range readers {
		if p := (poll{reader, reader.waitingRequest.Swap(nil)}); !r.tryStartPoll(p) {
			polls = append(polls, p)
		}
	}
	return polls
}

// startBuilders responds to small polls on up to half of the processors, and to large ones on as many, until ctx ends.
func (r *directoryReplica) startBuilders(ctx context.Context, group *sync.WaitGroup) {
	for range max(1, runtime.GOMAXPROCS(0)/2) {
		group.Go(func() { consumeQueue(ctx, r.smallPolls, r.serveSmallPoll) })
		group.Go(func() { consumeQueue(ctx, r.largePolls, r.serveLargePoll) })
	}
}

func consumeQueue[T any](ctx context.Context, queue <-chan T, handle func(T)) {
	for {
		select {
		case <-ctx.Done():
			return
		case item := <-queue:
			_ = panics.Call(func() error {
				handle(item)
				return nil
			})
		}
	}
}

func (r *directoryReplica) serveSmallPoll(reader *directoryReader) {
	p := poll{reader, reader.smallRequest.Swap(nil)}
	if r.scopes.deleteCurrentQueries(p.request); len(p.request.Queries) == 0 {
		return
	}
	if !r.sendUpdate(p, maxSmallProofBytes) {
		r.queuePoll(p, &reader.largeRequest, r.largePolls)
	}
}

func (r *directoryReplica) serveLargePoll(reader *directoryReader) {
	r.sendUpdate(poll{reader, reader.largeRequest.Swap(nil)}, math.MaxInt)
}

// sendUpdate reports false, and sends nothing, if the proofs exceed maxProofBytes.
func (r *directoryReplica) sendUpdate(p poll, maxProofBytes int) (isFinished bool) {
	// In this order, the networks of a tracked reader are at least as new as the version.
	version := r.version.Load()
	networks, key := p.reader.networks.Load(), p.reader.sender.stream.PeerKey()
	if version == nil || networks == nil || r.directoryBytes.GetDelay(key, time.Now()) > 0 {
		r.droppedPolls.Inc()
		return true
	}
	response := directory.NewResponse(directory.Source{Root: version.root, Fleet: networks, WorkerKey: key}, p.request)
	proofs, isSmall := response.BuildSmallProofs(maxProofBytes)
	if len(proofs) == 0 {
		response.Release()
		return isSmall
	}
	header := version.header
	update := &workerpb.DirectoryUpdate{Certificate: header.Certificate, Root: header.Root, Path: header.Path, Proofs: proofs}
	size := update.SizeVT()
	r.directoryBytes.Charge(key, float64(size), time.Now())
	r.sentBytes.Add(float64(size))
	p.reader.sender.sendUpdate(&builtUpdate{WorkerResponse: &workerpb.WorkerResponse{Directory: update}, response: response}, size)
	return true
}
