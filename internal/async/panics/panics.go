// Package panics turns a panic into an error, for code that handles the input of one stream.
//
// Every manager runs the same code, so an input that crashes one process crashes all four. A panic in the handling of
// a stream therefore ends only that stream. It is still a bug, and is logged and counted.
package panics

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/bits"
	"runtime/debug"
	"sync/atomic"
)

// Error is a recovered panic.
type Error struct{ Value any }

// Error implements error.
func (e *Error) Error() string { return fmt.Sprint("internal error: ", e.Value) }

var (
	recoveredCount atomic.Uint64
	panicLogger    atomic.Pointer[slog.Logger]
)

// SetLogger sets the logger of the panics that this process recovers. The default is slog.Default.
func SetLogger(logger *slog.Logger) { panicLogger.Store(logger) }

// GetCount returns the number of panics that this process has recovered.
func GetCount() uint64 { return recoveredCount.Load() }

// Recover stops a panic, and stores it in *err as an *Error, unless err is nil. It works only as `defer Recover(&err)`.
func Recover(err *error) {
	value := recover()
	if value == nil {
		return
	}
	// A panic with an *Error repeats, on another goroutine, one that has been counted.
	recovered, isCounted := value.(*Error)
	if !isCounted {
		recovered = &Error{Value: value}
		logPanic(value, recoveredCount.Add(1))
	}
	if err != nil {
		*err = recovered
	}
}

// logPanic logs only if count is a power of two, because a peer can repeat the input.
func logPanic(value any, count uint64) {
	if bits.OnesCount64(count) == 1 {
		cmp.Or(panicLogger.Load(), slog.Default()).Error("a panic has ended a stream", "panic", value, "count", count, "stack", string(debug.Stack()))
	}
}

// Call calls function, and returns its error or its panic.
func Call(function func() error) (err error) {
	defer Recover(&err)
	return function()
}
