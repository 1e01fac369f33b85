package client

import (
	"crypto/sha256"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/transport"
)

const (
	fakeCredits   = 100
	fakePageSize  = 2
	fakeChunkSize = 5
)

// fakeCluster is four scripted managers that share one ledger. Its state is the list of applied scale operations,
// which queries return as services. Managers are honest unless a test gives them a filter.
type fakeCluster struct {
	// reportsReadHeights is false for managers that respond to reads only with certificates.
	reportsReadHeights bool
	// ignoresSignsResult is set for managers of release 0.4.0.
	ignoresSignsResult bool
	featureLevel       uint32
	t                  testing.TB
	network            *linktest.Network

	mutex sync.Mutex
	epoch *linktest.Epoch
	// states holds the state at each height.
	states [][]*api.ServiceInfo
	// held stops execution, and frozenTimeMs, if not 0, cluster time.
	held         bool
	frozenTimeMs int64
	pool         []*api.SignedCommand
	sequences    map[string]uint64
	receipts     map[certificate.Hash]*api.ReceiptBatch
	executed     []*api.Command
	subscribers  map[certificate.Hash][]func(*api.ClientResponse)

	// filters change a manager's response in place, and return false to drop it. request is empty for a receipt or
	// a Readiness. They run under mutex.
	filters [4]responseFilter
	// lag is how many heights a manager's unpinned reads are behind.
	lag [4]int
	// requests holds what each manager has received, and streams its newest stream.
	requests [4][]*api.ClientRequest
	streams  [4]transport.Stream
}

type responseFilter func(request *api.ClientRequest, response *api.ClientResponse) bool

// runFakeCluster calls test on a fake clock. It uses one thread, because the race detector of Go 1.26 can crash when two threads run
// timers of one bubble, so t must not be parallel.
func runFakeCluster(t *testing.T, test func(t *testing.T, f *fakeCluster)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) { test(t, newFakeCluster(t)) })
}

func newFakeCluster(t testing.TB) *fakeCluster {
	f := &fakeCluster{
		t: t, network: &linktest.Network{}, epoch: linktest.NewEpoch(t), states: make([][]*api.ServiceInfo, 2),
		sequences: map[string]uint64{}, receipts: map[certificate.Hash]*api.ReceiptBatch{},
		subscribers: map[certificate.Hash][]func(*api.ClientResponse){},
	}
	f.startManagers(0, 1, 2, 3)
	return f
}

func (f *fakeCluster) dial(options ...Option) *Client {
	return f.dialConfig(Config{Key: certificate.GenerateKey(), Trust: f.epoch.Trust}, options...)
}

func (f *fakeCluster) dialConfig(config Config, options ...Option) *Client {
	c, err := Dial(f.t.Context(), config, append(options, link.WithNetwork[Option](f.network))...)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { c.Close() })
	return c
}

// update calls change under mutex, and then executes what it can.
func (f *fakeCluster) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
	f.executePool()
}

func (f *fakeCluster) setFilter(filter responseFilter, indexes ...int) {
	f.update(func() {
		for _, index := range indexes {
			f.filters[index] = filter
		}
	})
}

func (f *fakeCluster) startManagers(indexes ...int) {
	epoch := f.epoch
	for _, index := range indexes {
		f.network.Listen(epoch.GetAddress(index), epoch.SigningKeys[index].Public(), func(stream transport.Stream) {
			if link.Accept(stream, epoch.Trust, func() error { return nil }) == nil {
				f.serveStream(index, stream)
			}
		})
	}
}

func (f *fakeCluster) stopManagers(indexes ...int) {
	for _, index := range indexes {
		f.network.Listen(f.epoch.GetAddress(index), certificate.PublicKey{}, nil)
	}
}

// replaceManager replaces manager index, and restarts the others with new keys.
func (f *fakeCluster) replaceManager(index int) {
	f.stopManagers(index)
	f.mutex.Lock()
	f.epoch = f.epoch.Replace(f.t, index, f.appendState())
	f.appendState()
	f.mutex.Unlock()
	f.startManagers(0, 1, 2, 3)
}

// appendState commits a block that adds the named services, and returns its height.
func (f *fakeCluster) appendState(names ...string) uint64 {
	state := slices.Clone(f.states[len(f.states)-1])
	for _, name := range names {
		state = append(state, &api.ServiceInfo{Spec: &api.ServiceSpec{Name: name}})
	}
	f.states = append(f.states, state)
	return uint64(len(f.states) - 1)
}

func (f *fakeCluster) getTimeMs() int64 {
	if f.frozenTimeMs != 0 {
		return f.frozenTimeMs
	}
	return time.Now().UnixMilli()
}

func (f *fakeCluster) serveStream(index int, stream transport.Stream) {
	respond := func(request *api.ClientRequest, response *api.ClientResponse) {
		if filter := f.filters[index]; filter != nil {
			if response = response.CloneVT(); !filter(request, response) {
				return
			}
		}
		stream.Send(response)
	}
	notify := func(response *api.ClientResponse) { respond(&api.ClientRequest{}, response) }
	f.update(func() { f.streams[index] = stream })
	done := make(chan struct{})
	defer close(done)
	go func() {
		for {
			f.update(func() {
				notify(&api.ClientResponse{Readiness: &api.Readiness{Ready: true, ClockMs: time.Now().UnixMilli(), Credits: fakeCredits, ReadHeight: f.getReadHeight(index)}})
			})
			select {
			case <-time.After(api.ReadinessInterval):
			case <-done:
				return
			}
		}
	}()
	for {
		request := &api.ClientRequest{}
		if stream.Receive(request) != nil {
			return
		}
		f.update(func() {
			f.requests[index] = append(f.requests[index], request)
			for _, signed := range request.Commands {
				id := certificate.HashCommand(signed.Command)
				if batch := f.receipts[id]; batch != nil {
					notify(&api.ClientResponse{Receipts: batch})
					continue
				}
				if f.subscribers[id] == nil {
					f.pool = append(f.pool, signed)
				}
				f.subscribers[id] = append(f.subscribers[id], notify)
			}
			if request.Id != 0 {
				respond(request, f.buildResponse(index, request))
			}
		})
	}
}

// executePool executes one command a block. It prefers the newest, as a leader that tries to reorder them would.
func (f *fakeCluster) executePool() {
	for index := len(f.pool) - 1; index >= 0 && !f.held; index-- {
		signed, command := f.pool[index], &api.Command{}
		if command.UnmarshalVT(signed.Command) != nil ||
			!certificate.PublicKey(command.SignerKey).Verify(certificate.CommandScope(f.epoch.Trust.ClusterID()), signed.Command, signed.Signature) {
			f.t.Error("received an invalid command")
			return
		}
		if command.Sequence != f.sequences[string(command.SessionId)]+1 || command.SessionExpiresAtMs <= f.getTimeMs() {
			continue
		}
		f.sequences[string(command.SessionId)]++
		f.executed, f.pool = append(f.executed, command), slices.Delete(f.pool, index, index+1)
		id, operation := certificate.HashCommand(signed.Command), command.Operations[0]
		result := &api.Result{CommandId: id[:], Code: api.ResultCode_RESULT_CODE_APPLIED}
		switch put := operation.GetPutSecret(); {
		case put != nil && put.Shares.Epoch != f.epoch.Trust.Current().Epoch():
			result.Code, result.Height = api.ResultCode_RESULT_CODE_WRONG_EPOCH, f.appendState()
		case operation.GetRemoveService() != nil:
			result.Code, result.Height = api.ResultCode_RESULT_CODE_NOT_FOUND, f.appendState()
		default:
			result.Height = f.appendState(operation.GetScaleService().GetName())
		}
		f.receipts[id] = newReceiptBatch(f.epoch, result, 0, 1, 2)
		for _, notify := range f.subscribers[id] {
			notify(&api.ClientResponse{Receipts: f.receipts[id]})
		}
		index = len(f.pool)
	}
}

// newReceiptBatch returns the receipt of result, in a block that signers vote for.
func newReceiptBatch(epoch *linktest.Epoch, result *api.Result, signers ...int) *api.ReceiptBatch {
	tree := certificate.NewMerkleTree([][]byte{api.Encode(result), []byte("another result")})
	commit := epoch.Certify(certificate.Checkpoint{Height: result.Height, ResultsRoot: tree.Root()}, signers...)
	return &api.ReceiptBatch{
		Checkpoint: &api.CheckpointProof{Certificate: commit},
		Receipts:   []*api.Receipt{{Result: api.Encode(result), Path: tree.Prove(0)}},
	}
}

func (f *fakeCluster) buildResponse(index int, request *api.ClientRequest) *api.ClientResponse {
	response := &api.ClientResponse{Id: request.Id}
	switch {
	case request.Read.GetPinnedHeight() >= uint64(len(f.states)):
		response.Error = "the height has not committed"
	case request.Read != nil:
		response.Read = &api.ReadReply{}
		height := request.Read.PinnedHeight
		if height == 0 {
			height = uint64(len(f.states) - 1 - f.lag[index])
			response.Read.Certificate = f.epoch.Certify(certificate.Checkpoint{Height: height}, 1, 2, 3)
		}
		setResult(request, response, f.evaluateQuery(request.Read.Query, height))
		if result := f.evaluateQuery(request.Read.Query, height).CommandResult; request.Read.SignsResult && !f.ignoresSignsResult {
			response.ResultSignature = f.epoch.SigningKeys[index].Sign(f.epoch.Trust.Current().Scope(certificate.DomainResult), api.Encode(result))
		}
	case request.Backup != nil:
		snapshot := f.getSnapshot(request.Backup.Height)
		digest := sha256.Sum256(snapshot)
		response.Backup = &api.BackupReply{Digest: digest[:], Size: uint64(len(snapshot))}
		if rest := snapshot[request.Backup.Offset:]; !request.Backup.DigestOnly {
			response.Backup.Chunk = rest[:min(len(rest), fakeChunkSize)]
		}
	case request.ReadHeight:
		response.ReadHeight = f.getReadHeight(index)
	case request.Status:
		response.Status = &api.ManagerStatus{Phase: "voting"}
	}
	return response
}

func (f *fakeCluster) getReadHeight(index int) uint64 {
	if !f.reportsReadHeights {
		return 0
	}
	return uint64(len(f.states) - 1 - f.lag[index])
}

func (f *fakeCluster) getSnapshot(height uint64) []byte {
	return api.Encode(&api.QueryResult{Services: f.states[height]})
}

// setResult makes result the response to a read.
func setResult(request *api.ClientRequest, response *api.ClientResponse, result *api.QueryResult) {
	digest := sha256.Sum256(api.Encode(result))
	if response.Read.Digest = digest[:]; !request.Read.DigestOnly {
		response.Read.Result = api.Encode(result)
	}
}

// fakeScheduledJob is the only service that a client may read by its name.
const fakeScheduledJob = "backup"

func (f *fakeCluster) evaluateQuery(encoded []byte, height uint64) *api.QueryResult {
	query, result := &api.Query{}, &api.QueryResult{Code: api.ResultCode_RESULT_CODE_APPLIED}
	if err := query.UnmarshalVT(encoded); err != nil {
		f.t.Error(err)
	}
	switch query.Kind {
	case api.QueryKind_QUERY_KIND_CLUSTER:
		result.Cluster = &api.ClusterInfo{Managers: f.epoch.Trust.Current().Set(), TimeMs: f.getTimeMs(), FeatureLevel: f.featureLevel}
	case api.QueryKind_QUERY_KIND_COMMAND:
		result.CommandResult = &api.Result{}
		if batch := f.receipts[certificate.Hash(query.CommandId)]; batch == nil || result.CommandResult.UnmarshalVT(batch.Receipts[0].Result) != nil {
			return &api.QueryResult{Code: api.ResultCode_RESULT_CODE_NOT_FOUND}
		}
	case api.QueryKind_QUERY_KIND_SERVICES:
		// A token's length is the index of the page's first service.
		services, count := f.states[height][len(query.PageToken):], fakePageSize
		if query.Limit > 0 {
			count = min(count, int(query.Limit))
		}
		if result.Services = services[:min(count, len(services))]; len(services) > count {
			result.NextPageToken = make([]byte, len(query.PageToken)+count)
		}
	case api.QueryKind_QUERY_KIND_SERVICE:
		if query.Service == fakeScheduledJob {
			result.Services = []*api.ServiceInfo{{Spec: &api.ServiceSpec{Name: query.Service, Schedule: &api.JobSchedule{}}}}
			break
		}
		fallthrough
	default:
		result.Code = api.ResultCode_RESULT_CODE_PERMISSION_DENIED
	}
	return result
}

// countRequests returns the number of requests to any manager for which matches holds.
func (f *fakeCluster) countRequests(matches func(*api.ClientRequest) bool) (count int) {
	synctest.Wait()
	f.update(func() {
		for _, request := range slices.Concat(f.requests[:]...) {
			if matches(request) {
				count++
			}
		}
	})
	return count
}

// sendFrom sends response on the newest stream of manager index, and waits until the client has handled it.
func (f *fakeCluster) sendFrom(index int, response *api.ClientResponse) {
	synctest.Wait()
	f.update(func() { f.streams[index].Send(response) })
	synctest.Wait()
}

// listApplied returns the names of the applied scale operations, in order.
func (f *fakeCluster) listApplied() (names []string) {
	f.update(func() { names = listNames(f.states[len(f.states)-1]) })
	return names
}

func listNames(services []*api.ServiceInfo) (names []string) {
	for _, service := range services {
		names = append(names, service.Spec.Name)
	}
	return names
}

func newScale(name string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: name}}}
}

func dropAllButReadiness(_ *api.ClientRequest, response *api.ClientResponse) bool {
	return response.Readiness != nil
}

func hasCommands(request *api.ClientRequest) bool { return len(request.Commands) > 0 }

func expectStatus(t *testing.T, outcome Outcome, expected Status) {
	t.Helper()
	if outcome.Status != expected || (outcome.Err == nil) != (expected == StatusApplied) {
		t.Fatalf("outcome is %s with error %v, expected %s", outcome.Status, outcome.Err, expected)
	}
}
