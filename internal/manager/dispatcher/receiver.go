package dispatcher

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/coroutine"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// workerReceiver decodes the requests of one stream as coroutine jobs, so that the stream's goroutine allocates nothing.
type workerReceiver struct {
	*workerpb.WorkerRequest
	stream transport.Stream
	// unchargedTime is the cost of the messages since the last takeCost, invalid ones included.
	unchargedTime time.Duration
	// size is that of the last message.
	size int
	// storeKey is the verified key in the last status of the worker's store.
	storeKey []byte

	// decode is the job. It reads encoded, and sets WorkerRequest and err.
	decode  func()
	encoded []byte
	err     error
}

func newWorkerReceiver(stream transport.Stream) *workerReceiver {
	r := &workerReceiver{stream: stream}
	r.decode = func() {
		r.WorkerRequest = &workerpb.WorkerRequest{}
		r.err, r.encoded = api.DecodeBounded(r.encoded, r.WorkerRequest), nil
	}
	return r
}

func (r *workerReceiver) receiveRequest() (*workerpb.WorkerRequest, error) {
	err := r.stream.Receive(r)
	request := r.WorkerRequest
	r.WorkerRequest = nil
	return request, err
}

// UnmarshalVT implements api.Message.
func (r *workerReceiver) UnmarshalVT(encoded []byte) error {
	r.encoded = encoded
	coroutine.RunJob(r.decode)
	r.size = len(encoded)
	r.unchargedTime += estimateRequestTime(r.WorkerRequest, r.size)
	return r.err
}

// takeCost returns the cost of the messages since the last call.
func (r *workerReceiver) takeCost() (cost time.Duration) {
	cost, r.unchargedTime = r.unchargedTime, 0
	return cost
}
