package concentrator

import (
	"context"
	"iter"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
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
}

func newPollResources(monitor *fairshare.Monitor) *pollResources {
	return &pollResources{
		pollTime:       fairshare.NewRate[certificate.PublicKey](monitor.NewResource("worker_time"), pollTimeLimits),
		directoryBytes: fairshare.NewRate[certificate.PublicKey](monitor.NewResource("directory_bytes"), directoryByteLimits),
		sentBytes: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "quorate_concentrator_directory_bytes_total", Help: "Bytes of the directory updates sent to workers.",
		}),
		droppedPolls: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "quorate_concentrator_dropped_directory_requests_total",
			Help: "Directory requests without a response, because their worker was above its rate or the queue was full.",
		}),
	}
}

// directoryReader is the state of one worker's stream at a replica. A newer poll replaces one that waits.
type directoryReader struct {
	stream         *link.ServerStream
	waitingRequest atomic.Pointer[workerpb.DirectoryRequest]
	largePoll      atomic.Pointer[poll]
	// These belong to the goroutine of the rounds.
	networks       workerNetworks
	networksDigest uint64
}

// poll is a request with the networks that the manager has stated after its arrival.
type poll struct {
	reader   *directoryReader
	request  *workerpb.DirectoryRequest
	networks workerNetworks
}

// workerNetworks is the directory.Fleet of one worker, for requests that name no task. It is immutable.
type workerNetworks []string

func (n workerNetworks) ListWorkerNetworks(uint32) iter.Seq[string] { return slices.Values(n) }

func (workerNetworks) FindTaskOwner(directory.Query) (_ directory.Query, found bool) {
	return directory.Query{}, false
}

// takePoll reports whether encoded is a poll to which the replica responds. It blocks while the worker is above its share.
func (r *directoryReplica) takePoll(ctx context.Context, reader *directoryReader, encoded []byte) (isTaken bool) {
	if r.version.Load() == nil {
		return false
	}
	request := decodePoll(encoded)
	if request == nil {
		return false
	}
	if reader.waitingRequest.Swap(request) == nil {
		r.mutex.Lock()
		r.waitingReaders = append(r.waitingReaders, reader)
		r.mutex.Unlock()
		r.pollSignal.Notify()
	}
	cost := pollTime + link.EstimateMaxDecodeTime(len(encoded)) + time.Duration(len(request.Queries))*queryTime
	_ = r.pollTime.ChargeAndWait(ctx, reader.stream.PeerKey(), float64(cost))
	return true
}

// decodePoll returns nil unless encoded is a workerpb.WorkerRequest with only a valid poll, which needs nothing but the
// directory. Only the manager knows the owners of tasks.
func decodePoll(encoded []byte) *workerpb.DirectoryRequest {
	number, wireType, tagLength := protowire.ConsumeTag(encoded)
	if number != directoryFieldNumber || wireType != protowire.BytesType || len(encoded) > maxPollBytes {
		return nil
	}
	body, length := protowire.ConsumeBytes(encoded[tagLength:])
	request := &workerpb.DirectoryRequest{}
	if tagLength+length != len(encoded) || api.DecodeBounded(body, request) != nil || len(request.Queries) > directory.MaxQueries {
		return nil
	}
	for _, query := range request.Queries {
		if _, isTaskName := directory.ParseTaskName(query.Name); isTaskName {
			return nil
		}
	}
	return request
}

// takeWaitingPolls returns the polls of the next round, and the request that lists their workers.
func (r *directoryReplica) takeWaitingPolls() ([]poll, *workerpb.ReplicaRequest) {
	r.mutex.Lock()
	count := min(len(r.waitingReaders), maxRoundPolls)
	readers := r.waitingReaders[:count]
	if r.waitingReaders = slices.Clone(r.waitingReaders[count:]); len(r.waitingReaders) > 0 {
		r.pollSignal.Notify()
	}
	r.mutex.Unlock()
	polls, request := make([]poll, count), &workerpb.ReplicaRequest{Readers: make([]*workerpb.ReplicaReader, count)}
	for index, reader := range readers {
		key := reader.stream.PeerKey()
		polls[index] = poll{reader: reader, request: reader.waitingRequest.Swap(nil)}
		request.Readers[index] = &workerpb.ReplicaReader{WorkerKey: key[:], NetworksDigest: reader.networksDigest}
	}
	return polls, request
}

// dispatchPolls passes the polls that the manager permits to the builders. It blocks while those are behind.
func (r *directoryReplica) dispatchPolls(ctx context.Context, polls []poll, permissions []*workerpb.ReplicaReader) {
	for index, permission := range permissions {
		reader := polls[index].reader
		if permission.NetworksDigest != reader.networksDigest {
			reader.networks, reader.networksDigest = permission.Networks, permission.NetworksDigest
		}
		if polls[index].networks = reader.networks; permission.NetworksDigest == 0 {
			continue
		}
		select {
		case r.smallPolls <- &polls[index]:
		case <-ctx.Done():
			return
		}
	}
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

func (r *directoryReplica) serveSmallPoll(p *poll) {
	if r.sendUpdate(p, maxSmallProofBytes) || p.reader.largePoll.Swap(new(*p)) != nil {
		return
	}
	select {
	case r.largePolls <- p.reader:
	default:
		r.droppedPolls.Inc()
		p.reader.largePoll.Store(nil)
	}
}

func (r *directoryReplica) serveLargePoll(reader *directoryReader) {
	r.sendUpdate(reader.largePoll.Swap(nil), math.MaxInt)
}

// sendUpdate reports false, and sends nothing, if the proofs exceed maxProofBytes.
func (r *directoryReplica) sendUpdate(p *poll, maxProofBytes int) (isFinished bool) {
	version, key := r.version.Load(), p.reader.stream.PeerKey()
	if version == nil || r.directoryBytes.GetDelay(key, time.Now()) > 0 {
		r.droppedPolls.Inc()
		return true
	}
	response := directory.NewResponse(directory.Source{Root: version.root, Fleet: p.networks, WorkerKey: key}, p.request)
	defer response.Release()
	proofs, isSmall := response.BuildSmallProofs(maxProofBytes)
	if len(proofs) > 0 {
		header := version.header
		update := &workerpb.DirectoryUpdate{Certificate: header.Certificate, Root: header.Root, Path: header.Path, Proofs: proofs}
		size := float64(update.SizeVT())
		p.reader.stream.Send(&workerpb.WorkerResponse{Directory: update})
		r.directoryBytes.Charge(key, size, time.Now())
		r.sentBytes.Add(size)
	}
	return isSmall
}
