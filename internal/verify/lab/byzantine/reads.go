package byzantine

import (
	"cmp"
	"math"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// staleReader keeps the manager's first response to each query, and from then on sends that response at once, ahead of
// the honest managers. It alternates between the old certificate, which is valid, and the newest one, which makes the
// old result look current. Its read heights are ancient or unreachable.
type staleReader struct {
	omissionFault

	mutex sync.Mutex
	// pending holds the encoded query of each read that the manager is serving.
	pending    map[requestKey]string
	replies    map[string]*api.ReadReply
	replyBytes int
	replyCount int
}

type requestKey struct {
	stream *stream
	id     uint64
}

func newStaleReader(base omissionFault) strategy {
	return &staleReader{omissionFault: base, pending: map[requestKey]string{}, replies: map[string]*api.ReadReply{}}
}

func (r *staleReader) editClientRequest(s *stream, request *api.ClientRequest) bool {
	if request.ReadHeight {
		s.Stream.Send(&api.ClientResponse{Id: request.Id, ReadHeight: [...]uint64{1, math.MaxInt64, 1}[request.Id%3]})
		request.ReadHeight = false
		return true
	}
	read := request.Read
	if read == nil {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	kept := r.replies[string(read.Query)]
	if kept == nil {
		r.pending[requestKey{s, request.Id}] = string(read.Query)
		read.DigestOnly = false
		return true
	}
	reply := &api.ReadReply{Digest: kept.Digest}
	if !read.DigestOnly {
		reply.Result = kept.Result
	}
	if read.PinnedHeight == 0 || read.WaitForChange {
		r.replyCount++
		if reply.Certificate = r.epoch.getCommit(); r.replyCount%2 == 0 || reply.Certificate == nil {
			reply.Certificate = kept.Certificate
		}
	}
	s.Stream.Send(&api.ClientResponse{Id: request.Id, Read: reply})
	r.faulty.countAction(StaleReads, 1)
	request.Read = nil
	return true
}

func (r *staleReader) sendClientResponse(s *stream, response *api.ClientResponse) {
	r.mutex.Lock()
	query, isPending := r.pending[requestKey{s, response.Id}]
	delete(r.pending, requestKey{s, response.Id})
	if isPending && response.Read.GetDigest() != nil && r.replies[query] == nil && r.replyBytes < maxStaleReplyBytes {
		r.replies[query] = &api.ReadReply{Certificate: cmp.Or(response.Read.Certificate, r.epoch.getCommit()), Digest: response.Read.Digest, Result: response.Read.Result}
		r.replyBytes += len(query) + response.Read.SizeVT()
	}
	r.mutex.Unlock()
	r.omissionFault.sendClientResponse(s, response)
}

// receiptForger responds to each command at once with a receipt that says it was rejected, and claims that it has
// already been executed.
type receiptForger struct{ omissionFault }

func (f *receiptForger) editClientRequest(s *stream, request *api.ClientRequest) bool {
	genuine := f.epoch.getCommit()
	checkpoint, err := certificate.DecodeCheckpoint(genuine.GetCheckpoint())
	if err != nil || len(request.Commands) == 0 {
		return false
	}
	checkpoint.Height++
	response := &api.ClientResponse{Receipts: &api.ReceiptBatch{}}
	var results [][]byte
	for index, signed := range request.Commands {
		id := certificate.HashCommand(signed.Command)
		response.ExecutedCommands = append(response.ExecutedCommands, id[:])
		results = append(results, api.Encode(&api.Result{
			CommandId: id[:], Code: api.ResultCode_RESULT_CODE_PERMISSION_DENIED, Height: checkpoint.Height, Index: uint32(index),
		}))
	}
	tree := certificate.NewMerkleTree(results)
	for index, result := range results {
		response.Receipts.Receipts = append(response.Receipts.Receipts, &api.Receipt{Result: result, Path: tree.Prove(index)})
	}
	checkpoint.ResultsRoot = tree.Root()
	response.Receipts.Checkpoint = &api.CheckpointProof{Certificate: f.forgeCommit(checkpoint, genuine, checkpoint.Height)}
	s.Stream.Send(response)
	f.faulty.countAction(ForgedReceipts, len(results))
	return false
}
