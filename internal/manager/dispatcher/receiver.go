package dispatcher

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/coroutine"
)

// workerReceiver passes the messages of a worker's own connection to its session. They are decoded as coroutine jobs, so
// that the connection's goroutine allocates nothing.
type workerReceiver struct {
	// Message is nil. A stream calls only UnmarshalVT of what it receives into.
	api.Message

	// decode is the job. It reads encoded, and sets err.
	decode  func()
	encoded []byte
	err     error
}

func newWorkerReceiver(served *session) *workerReceiver {
	r := &workerReceiver{}
	r.decode = func() { r.err, r.encoded = served.decodeRequest(r.encoded), nil }
	return r
}

// UnmarshalVT implements api.Message.
func (r *workerReceiver) UnmarshalVT(encoded []byte) error {
	r.encoded = encoded
	coroutine.RunJob(r.decode)
	return r.err
}
