// Package clock gives the lab a monotonic time that all processes of a machine share, a timer that is accurate
// to tens of microseconds, and estimates of the offsets between machines.
package clock

import (
	"fmt"
	"math"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Time is a reading of CLOCK_MONOTONIC in microseconds. Setting the wall clock does not change it.
type Time int64

// Never is later than every reading.
const Never = Time(math.MaxInt64 / 4000)

// Go does not expose its monotonic readings, so one is paired with a system call at start-up.
var baseTime, baseNanoseconds = calibrate()

// calibrate keeps the attempt that took least time, because the thread may be preempted during one.
func calibrate() (base time.Time, nanoseconds int64) {
	shortest := time.Duration(math.MaxInt64)
	for range 8 {
		var reading unix.Timespec
		before := time.Now()
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading); err != nil {
			panic("clock: CLOCK_MONOTONIC is unavailable: " + err.Error())
		}
		if elapsed := time.Since(before); elapsed < shortest {
			shortest, base, nanoseconds = elapsed, before, reading.Nano()
		}
	}
	return base, nanoseconds
}

// Now returns the current time.
func Now() Time { return Time((baseNanoseconds + int64(time.Since(baseTime))) / 1000) }

// ConvertTime converts a result of time.Now.
func ConvertTime(t time.Time) Time { return Time((baseNanoseconds + int64(t.Sub(baseTime))) / 1000) }

// Add returns t plus duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration.Microseconds()) }

// Sub returns t minus earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t-earlier) * time.Microsecond }

// Timer sleeps on a timerfd. Go's own timers fire up to 1 ms late in an idle process, because the timeout of
// epoll_wait counts milliseconds. One goroutine at a time may sleep.
type Timer struct {
	file *os.File
}

// NewTimer returns a Timer, which the caller closes.
func NewTimer() (*Timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("timerfd_create: %w", err)
	}
	return &Timer{file: os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// SleepUntil waits until deadline. It fails if the timer is closed meanwhile.
func (t *Timer) SleepUntil(deadline Time) error {
	raw, err := t.file.SyscallConn()
	if err != nil {
		return err
	}
	// Read calls the function again after each expiry. Setting a timerfd resets it, so it is never read.
	var setError error
	err = raw.Read(func(descriptor uintptr) bool {
		remaining := deadline.Sub(Now())
		if remaining <= 0 {
			return true
		}
		setError = armTimer(descriptor, remaining)
		return setError != nil
	})
	if setError != nil {
		return fmt.Errorf("timerfd_settime: %w", setError)
	}
	return err
}

// armTimer uses a raw system call, for the reason that package nonblocking gives.
func armTimer(descriptor uintptr, delay time.Duration) error {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// Close releases the timer and interrupts SleepUntil.
func (t *Timer) Close() { _ = t.file.Close() }
