package dispatcher

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/coroutine"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// workerReceiver decodes the requests of one stream as coroutine jobs, so that the stream's goroutine allocates nothing.
type workerReceiver struct {
	*workerpb.WorkerRequest
	stream transport.Stream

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
	return r.err
}
