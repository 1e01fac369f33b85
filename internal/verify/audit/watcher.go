package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// watcher polls /proc for the task processes among this process's descendants. This process is a subreaper, so the
// tasks of a killed worker remain its descendants.
type watcher struct {
	start time.Time
	mutex sync.Mutex
	// workers maps the PID of each agent to its name.
	workers   map[int]string
	running   map[int]watchedProcess
	processes []*taskProcess
}

type watchedProcess struct {
	*taskProcess
	pidfd int
}

func newWatcher(start time.Time) (*watcher, error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return nil, fmt.Errorf("PR_SET_CHILD_SUBREAPER: %w", err)
	}
	return &watcher{start: start, workers: map[int]string{}, running: map[int]watchedProcess{}}, nil
}

func (w *watcher) addWorker(pid int, name string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.workers[pid] = name
}

// run polls until ctx ends.
func (w *watcher) run(ctx context.Context, interval time.Duration) {
	for sleepFor(ctx, interval) {
		w.poll()
	}
}

func (w *watcher) poll() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for pid, process := range w.running {
		if count, _ := unix.Poll([]unix.PollFd{{Fd: int32(process.pidfd), Events: unix.POLLIN}}, 0); count > 0 {
			process.ExitAt = time.Since(w.start)
			// This reaps an orphan, and fails for the child of a running agent.
			_ = unix.Waitid(unix.P_PIDFD, process.pidfd, nil, unix.WEXITED|unix.WNOHANG, nil)
			_ = unix.Close(process.pidfd)
			delete(w.running, pid)
		}
	}
	w.findTasks(os.Getpid())
}

func (w *watcher) findTasks(parent int) {
	for _, pid := range listChildren(parent) {
		if _, isKnown := w.running[pid]; isKnown {
			continue
		}
		process := inspectTask(pid)
		if process == nil {
			w.findTasks(pid)
			continue
		}
		process.StartAt, process.Worker = time.Since(w.start), w.workers[parent]
		w.processes = append(w.processes, process)
		pidfd, err := unix.PidfdOpen(pid, 0)
		if err != nil {
			process.ExitAt = process.StartAt
			continue
		}
		w.running[pid] = watchedProcess{process, pidfd}
	}
}

// listChildren returns nothing for a process that has exited.
func listChildren(parent int) []int {
	var children []int
	directory := fmt.Sprintf("/proc/%d/task", parent)
	threads, _ := os.ReadDir(directory)
	for _, thread := range threads {
		content, _ := os.ReadFile(filepath.Join(directory, thread.Name(), "children"))
		for field := range strings.FieldsSeq(string(content)) {
			if pid, err := strconv.Atoi(field); err == nil {
				children = append(children, pid)
			}
		}
	}
	return children
}

// inspectTask returns nil unless the environment of pid has a task ID.
func inspectTask(pid int) *taskProcess {
	candidate, err := procfs.NewProc(pid)
	if err != nil {
		return nil
	}
	entries, _ := candidate.Environ() // The process may have exited.
	environment := map[string]string{}
	for _, entry := range entries {
		name, value, _ := strings.Cut(entry, "=")
		environment[name] = value
	}
	taskID, err := strconv.ParseUint(environment["QUORATE_TASK_ID"], 10, 64)
	if err != nil {
		return nil
	}
	process := &taskProcess{PID: pid, TaskID: taskID, Service: environment["QUORATE_SERVICE"], Release: environment[releaseVariable]}
	if directory := environment["QUORATE_SECRETS_DIR"]; directory != "" {
		if value, err := os.ReadFile(filepath.Join(directory, secretName)); err == nil {
			process.SecretDigest = hashSecret(value)
		}
	}
	return process
}

func hashSecret(value []byte) string { return fmt.Sprintf("%x", sha256.Sum256(value)) }

// listProcesses polls, and returns a copy of all processes in the order of their starts.
func (w *watcher) listProcesses() []*taskProcess {
	w.poll()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	copies := make([]*taskProcess, len(w.processes))
	for index, process := range w.processes {
		copies[index] = new(*process)
	}
	return copies
}

// killTasks ends the tasks that have outlived their agents.
func (w *watcher) killTasks() {
	w.poll()
	w.mutex.Lock()
	for _, process := range w.running {
		_ = unix.PidfdSendSignal(process.pidfd, unix.SIGKILL, nil, 0)
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(process.pidfd), Events: unix.POLLIN}}, int(time.Second.Milliseconds()))
	}
	w.mutex.Unlock()
	w.poll()
}
