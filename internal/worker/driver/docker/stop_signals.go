package docker

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/moby/moby/api/types/events"
	"github.com/moby/moby/client"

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

// signalTimes holds when the engine last sent each stop signal to a container. It is safe for concurrent use.
type signalTimes struct {
	mutex          sync.Mutex
	unixNanoByMask map[uint64]int64
}

// findLatest returns the time of the last signal in mask.
func (s *signalTimes) findLatest(mask uint64) (unixNano int64, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for signalMask, sentAt := range s.unixNanoByMask {
		if signalMask&mask != 0 && (!isFound || sentAt > unixNano) {
			unixNano, isFound = sentAt, true
		}
	}
	return unixNano, isFound
}

// recordStopSignal ignores event unless it is a stop signal of t. An event may be passed repeatedly.
func (t *task) recordStopSignal(event events.Message) {
	mask, times := parseSignalMask(event.Actor.Attributes["signal"])&t.getStopSignalMask(), &t.stopSignalTimes
	if event.Action != events.ActionKill || mask == 0 {
		return
	}
	times.mutex.Lock()
	defer times.mutex.Unlock()
	if times.unixNanoByMask == nil {
		times.unixNanoByMask = map[uint64]int64{}
	}
	if previous, isFound := times.unixNanoByMask[mask]; !isFound || event.TimeNano > previous {
		times.unixNanoByMask[mask] = event.TimeNano
	}
}

// watchStopSignals records each stop signal when it is sent, until d.ctx ends, because the engine may drop its event before
// the exit. findTask returns nil for an unknown container. Each request ends after pingInterval, so that it does not delay
// a shutdown of the engine.
func (d *Driver) watchStopSignals(findTask func(containerID string) *task) {
	for deadline := time.Now(); wait.Sleep(d.ctx, time.Until(deadline)) == nil; {
		deadline = time.Now().Add(pingInterval)
		d.readEvents(d.ctx, deadline, client.Filters{}.Add("event", string(events.ActionKill)), func(event events.Message) {
			if t := findTask(event.Actor.ID); t != nil {
				t.recordStopSignal(event)
			}
		})
	}
}

// findStartedTask returns the task with containerID, or nil.
func (d *Driver) findStartedTask(containerID string) *task {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, t := range d.tasks {
		if t.hasBeenStarted && t.containerID == containerID {
			return t
		}
	}
	return nil
}

// hasExitedAtStopSignal reports whether history, from listExitEvents, has an exit within the grace period of a stop
// signal that t is not known to ignore.
func (t *task) hasExitedAtStopSignal(history []events.Message) bool {
	for _, event := range history {
		t.recordStopSignal(event)
	}
	exit := findExitEvent(history)
	sentAt, isSent := t.stopSignalTimes.findLatest(^t.ignoredSignalMask.Load())
	return isSent && exit != nil && time.Duration(exit.TimeNano-sentAt) <= t.StopGracePeriod+exitEventDelay
}

// handlerHistory holds the signals for which a process had a handler at earlier checks.
type handlerHistory struct{ previousMask, retainedMask uint64 }

// addCheck returns the signals that count as caught, given the current caughtMask. A program may remove its handler while it
// shuts down, so none is forgotten once hasStopSignal is set. The signal precedes its event, so the previous check counts too.
func (h *handlerHistory) addCheck(caughtMask uint64, hasStopSignal bool) uint64 {
	if !hasStopSignal {
		h.retainedMask = 0
	}
	h.previousMask, h.retainedMask = caughtMask, h.retainedMask|h.previousMask
	return caughtMask | h.retainedMask
}

// trackIgnoredSignals updates t.ignoredSignalMask from the main process with pid, until ctx ends. The kernel discards a
// signal for which PID 1 has no handler, so such a job can still complete during `docker stop`.
func (d *Driver) trackIgnoredSignals(ctx context.Context, t *task, pid int) {
	var handlers handlerHistory
	for delay := firstSignalCheckDelay; wait.Sleep(ctx, delay) == nil; delay = min(delay*3/2, pingInterval) {
		caughtMask, awaitedMask, err := d.readSignalMasks(pid)
		if err != nil || !d.isOfContainer(t, pid) {
			return
		}
		_, hasStopSignal := t.stopSignalTimes.findLatest(t.getStopSignalMask())
		t.ignoredSignalMask.Store(^(handlers.addCheck(caughtMask, hasStopSignal) | awaitedMask))
	}
}

// readSignalMasks returns the signals for which the process with pid has a handler, and those that it may receive through
// signalfd or sigwait. docker-init forwards signals, so it counts as catching those that its first child does not ignore.
func (d *Driver) readSignalMasks(pid int) (caughtMask, awaitedMask uint64, _ error) {
	directory := filepath.Join(d.config.procDirectory, strconv.Itoa(pid))
	status, err := readSignalStatus(directory)
	if err == nil && status.programName == initProgramName {
		// Not every kernel has this file.
		children, _ := os.ReadFile(filepath.Join(directory, "task", strconv.Itoa(pid), "children"))
		if childPID, _, hasChild := strings.Cut(string(children), " "); hasChild {
			child, err := readSignalStatus(filepath.Join(d.config.procDirectory, childPID))
			return ^child.ignoredMask, child.awaitedMask, err
		}
	}
	return status.caughtMask, status.awaitedMask, err
}

// signalStatus holds the signal dispositions of one process.
type signalStatus struct {
	programName                          string
	caughtMask, awaitedMask, ignoredMask uint64
}

// readSignalStatus reads directory, which is /proc/PID.
func readSignalStatus(directory string) (signalStatus, error) {
	text, err := os.ReadFile(filepath.Join(directory, "status"))
	findField := func(name string) string {
		_, rest, _ := strings.Cut("\n"+string(text), "\n"+name+":\t")
		value, _, _ := strings.Cut(rest, "\n")
		return value
	}
	parseMask := func(name string) uint64 {
		mask, parseErr := strconv.ParseUint(findField(name), 16, 64)
		err = errors.Join(err, parseErr)
		return mask
	}
	status := signalStatus{programName: findField("Name"), caughtMask: parseMask("SigCgt"), awaitedMask: parseMask("SigBlk")}
	// Without the field, no signal counts as ignored.
	status.ignoredMask, _ = strconv.ParseUint(findField("SigIgn"), 16, 64)
	// During sigwait, as in docker-init, SigBlk omits the awaited signals. Not every kernel has wchan.
	if function, _ := os.ReadFile(filepath.Join(directory, "wchan")); strings.Contains(string(function), "sigtimedwait") {
		status.awaitedMask = ^uint64(0)
	}
	return status, err
}
