// Package panics turns a panic into an error, for code that handles the input of one stream or executes one block.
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
type Error struct {
	Value any
	// Stack is that of the goroutine that has panicked first. Only Capture sets it.
	Stack []byte

	isCounted bool
}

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
	// A panic with an *Error repeats one of another goroutine.
	recovered, isRepeated := value.(*Error)
	if !isRepeated {
		recovered = &Error{Value: value}
	}
	if !recovered.isCounted {
		recovered.isCounted = true
		logPanic(recovered, recoveredCount.Add(1))
	}
	if err != nil {
		*err = recovered
	}
}

// logPanic logs only if count is a power of two, because a peer can repeat the input.
func logPanic(recovered *Error, count uint64) {
	if bits.OnesCount64(count) == 1 {
		stack := cmp.Or(string(recovered.Stack), string(debug.Stack()))
		cmp.Or(panicLogger.Load(), slog.Default()).Error("a panic has ended a stream", "panic", recovered.Value, "count", count, "stack", stack)
	}
}

// Capture calls function, and returns its panic or nil. It neither logs nor counts, so the caller must report the result,
// or panic with it.
func Capture(function func()) (captured *Error) {
	defer func() {
		value := recover()
		if captured, _ = value.(*Error); captured == nil && value != nil {
			captured = &Error{Value: value, Stack: debug.Stack()}
		}
	}()
	function()
	return nil
}

// Call calls function, and returns its error or its panic.
func Call(function func() error) (err error) {
	defer Recover(&err)
	return function()
}
