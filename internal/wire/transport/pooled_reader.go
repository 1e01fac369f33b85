package transport

import (
	"crypto/tls"
	"errors"
	"syscall"

	"github.com/quorate/quorate/internal/async/coroutine"
)

// errNoInput is a temporary net.Error, after which TLS can read on.
var errNoInput error = syscall.EAGAIN

// pooledReader reads a TLS connection without an allocation on the calling goroutine, if the record fits in input.
// That goroutine only waits for the socket. TLS, which allocates in each read, runs as a coroutine job.
type pooledReader struct {
	connection recordReader
	socket     *socket
	input      [prefetchBytes]byte

	// decrypt is the job. It reads into output, and sets count and err.
	decrypt func()
	output  []byte
	count   int
	err     error
}

func newPooledReader(connection *tls.Conn, raw *socket) *pooledReader {
	r := &pooledReader{connection: recordReader{connection}, socket: raw}
	r.decrypt = func() {
		raw.isNonBlocking = true
		r.count, r.err = r.connection.Read(r.output)
		raw.isNonBlocking, r.output = false, nil
	}
	return r
}

func (r *pooledReader) Read(output []byte) (int, error) {
	for inputCount := 0; ; {
		r.output = output
		switch coroutine.RunJob(r.decrypt); {
		case !errors.Is(r.err, errNoInput):
			return r.count, r.err
		case r.count > 0:
			return r.count, nil
		case inputCount == len(r.input):
			return r.connection.Read(output)
		}
		var err error
		if inputCount, err = r.socket.Read(r.input[:]); inputCount == 0 {
			return 0, err
		}
		r.socket.prefetched = r.input[:inputCount]
	}
}
