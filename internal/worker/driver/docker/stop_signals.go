package docker

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/moby/moby/api/types/events"

	"github.com/quorate/quorate/internal/async/wait"
)

// Many programs exit with 0 at `docker stop`. Only the engine's events distinguish that from a completion.

const externalStopMessage = "interrupted by `docker stop` or `docker kill`"

// parseSignalMask returns the bit that /proc/PID/status uses for the signal with a decimal number, or 0.
func parseSignalMask(number string) uint64 {
	signal, err := strconv.ParseUint(number, 10, 8)
	if err != nil {
		return 0
	}
	return 1 << (signal - 1)
}

// getStopSignalMask omits SIGKILL, which cannot cause the exit code 0.
func (r *record) getStopSignalMask() uint64 {
	return (parseSignalMask(r.StopSignal) | 1<<(syscall.SIGTERM-1) | 1<<(syscall.SIGINT-1)) &^ (1 << (syscall.SIGKILL - 1))
}

// hasExitedAtStopSignal reports whether history, from listExitEvents, has an exit within the grace period of a stop
// signal that t is not known to ignore.
func (t *task) hasExitedAtStopSignal(history []events.Message) bool {
	exit, mask := findExitEvent(history), t.getStopSignalMask()&^t.ignoredSignalMask.Load()
	for _, event := range history {
		isStop := event.Action == events.ActionKill && parseSignalMask(event.Actor.Attributes["signal"])&mask != 0
		if isStop && exit != nil && time.Duration(exit.TimeNano-event.TimeNano) <= t.StopGracePeriod+exitEventDelay {
			return true
		}
	}
	return false
}

// trackIgnoredSignals updates t.ignoredSignalMask from the main process with pid, until ctx ends. The kernel discards a
// signal for which PID 1 has no handler, so such a job can still complete during `docker stop`.
func (d *Driver) trackIgnoredSignals(ctx context.Context, t *task, pid int) {
	// A program may remove its handler while it shuts down.
	var everCaughtMask uint64
	for delay := firstSignalCheckDelay; wait.Sleep(ctx, delay) == nil; delay = min(delay*3/2, pingInterval) {
		caughtMask, awaitedMask, err := d.readSignalMasks(pid)
		if err != nil || !d.isOfContainer(t, pid) {
			return
		}
		everCaughtMask |= caughtMask
		t.ignoredSignalMask.Store(^(everCaughtMask | awaitedMask))
		if t.getStopSignalMask()&^everCaughtMask == 0 {
			return
		}
	}
}

// readSignalMasks returns the signals for which the process with pid has a handler, and those that it may receive through
// signalfd or sigwait.
func (d *Driver) readSignalMasks(pid int) (caughtMask, awaitedMask uint64, _ error) {
	directory := filepath.Join(d.config.procDirectory, strconv.Itoa(pid))
	status, err := os.ReadFile(filepath.Join(directory, "status"))
	parseMask := func(field string) uint64 {
		_, rest, _ := strings.Cut(string(status), "\n"+field+":\t")
		digits, _, _ := strings.Cut(rest, "\n")
		mask, parseErr := strconv.ParseUint(digits, 16, 64)
		err = errors.Join(err, parseErr)
		return mask
	}
	caughtMask, awaitedMask = parseMask("SigCgt"), parseMask("SigBlk")
	// During sigwait, as in docker-init, SigBlk omits the awaited signals. Not every kernel has wchan.
	if function, _ := os.ReadFile(filepath.Join(directory, "wchan")); strings.Contains(string(function), "sigtimedwait") {
		awaitedMask = ^uint64(0)
	}
	return caughtMask, awaitedMask, err
}
