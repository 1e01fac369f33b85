package volumemove

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"
)

// errStalled ends a move whose target keeps its connection open and does not use it, as when its disk hangs.
var errStalled = errors.New("the target has made no progress while the tasks were stopped")

// stallGuard is a socket whose reads and writes fail with errStalled if one of them blocks for too long after enableTimeout.
type stallGuard struct {
	net.Conn
	// timeout is a time.Duration, and 0 until enableTimeout.
	timeout atomic.Int64
}

// enableTimeout also applies to the calls in progress.
func (g *stallGuard) enableTimeout(timeout time.Duration) {
	g.timeout.Store(int64(timeout))
	_ = g.SetDeadline(time.Now().Add(timeout))
}

func (g *stallGuard) Read(buffer []byte) (int, error) {
	return g.callWithTimeout(g.SetReadDeadline, g.Conn.Read, buffer)
}

func (g *stallGuard) Write(data []byte) (int, error) {
	return g.callWithTimeout(g.SetWriteDeadline, g.Conn.Write, data)
}

func (g *stallGuard) callWithTimeout(setDeadline func(time.Time) error, call func([]byte) (int, error), buffer []byte) (int, error) {
	if timeout := time.Duration(g.timeout.Load()); timeout != 0 {
		_ = setDeadline(time.Now().Add(timeout))
	}
	count, err := call(buffer)
	if g.timeout.Load() != 0 && errors.Is(err, os.ErrDeadlineExceeded) {
		err = errStalled
	}
	return count, err
}
