package docker

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/async/wait"
)

// Only a process that sees an exit with code 0 while the engine is not shutting down can tell a completion from an
// interruption. The exit watcher does so while no agent runs. It is the agent's own executable under another first
// argument, and only reads from the engine.

const watcherProgramName = "container-exit-watcher"

// watcherInput is the JSON object on a watcher's standard input. The end of that input means that the driver has closed.
type watcherInput struct {
	Directory, Host, BootID, ProcDirectory string
	// MarkerPath is a file that the next Open removes as an orphaned marker, which ends the watcher.
	MarkerPath string
}

func init() {
	if len(os.Args) == 0 || os.Args[0] != watcherProgramName {
		return
	}
	// os.Exit would run the exit hooks of the race detector and of coverage.
	if runWatcher() != nil {
		syscall.Exit(1)
	}
	syscall.Exit(0)
}

// exitWatcher is a driver's handle of its watcher.
type exitWatcher struct {
	input  io.Closer
	exited chan struct{}
}

// startWatcher sets d.watcher. It must follow removeOrphanedMarkers.
func (d *Driver) startWatcher() error {
	marker, err := os.CreateTemp(d.getMarkerDirectory(), "watcher.")
	if err == nil {
		err = marker.Close()
	}
	if err != nil {
		return err
	}
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{watcherProgramName, d.owner}, Env: []string{"GOMAXPROCS=1"}, Dir: "/",
		SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	d.watcher = &exitWatcher{input: input, exited: make(chan struct{})}
	go func() {
		defer close(d.watcher.exited)
		if err := command.Wait(); d.ctx.Err() == nil {
			d.config.Logger.Warn("the exit watcher has exited; a job that completes while the agent is down may run again", "error", err)
		}
	}()
	return json.NewEncoder(input).Encode(watcherInput{
		Directory: d.config.Directory, Host: d.config.Host, BootID: d.bootID,
		ProcDirectory: d.config.procDirectory, MarkerPath: marker.Name(),
	})
}

// releaseWatcher lets the watcher begin. Without containers it waits for its exit, so that no process is left behind.
func (d *Driver) releaseWatcher() {
	// This fails only if the watcher has exited.
	_ = d.watcher.input.Close()
	if len(d.tasks)+len(d.removedTasks) == 0 {
		select {
		case <-d.watcher.exited:
		case <-time.After(closeTimeout):
		}
	}
}

// runWatcher returns when every container has exited, or another driver has opened the directory.
func runWatcher() error {
	var input watcherInput
	encoded, err := io.ReadAll(os.Stdin)
	if err := errors.Join(err, json.Unmarshal(encoded, &input)); err != nil {
		return err
	}
	d := &Driver{bootID: input.BootID, config: Config{
		Directory: input.Directory, Host: input.Host, procDirectory: input.ProcDirectory, Logger: slog.New(slog.DiscardHandler),
	}}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	defer d.cancel()
	go func() {
		defer d.cancel()
		_ = wait.Until(d.ctx, pingInterval, func() bool {
			_, err := os.Stat(input.MarkerPath)
			return errors.Is(err, fs.ErrNotExist)
		})
	}()
	if err := d.connectEngine(); err != nil {
		return err
	}
	// Unlike loadRecords, this does not create the directory again if it is being deleted.
	records, err := d.readRecords()
	var watches sync.WaitGroup
	tasks := map[string]*task{}
	for containerID, stored := range records {
		t := &task{record: stored, containerID: containerID}
		tasks[containerID] = t
		watches.Go(func() { d.watchContainer(t) })
	}
	go d.watchStopSignals(func(containerID string) *task { return tasks[containerID] })
	watches.Wait()
	return err
}

// watchContainer returns when observeContainer has seen the exit of t, or t has exited while the engine was unavailable.
func (d *Driver) watchContainer(t *task) {
	_ = wait.Until(d.ctx, pingInterval, func() bool {
		seen, err := d.observeContainer(d.ctx, t)
		if err == nil && isRunning(seen.state) {
			ctx, cancel := context.WithCancel(d.ctx)
			defer cancel()
			go d.trackIgnoredSignals(ctx, t, t.pid)
			waiter := d.getEngine().ContainerWait(d.ctx, t.containerID, client.ContainerWaitOptions{})
			select {
			case <-waiter.Result:
			case <-waiter.Error: //nolint:errcheck // The inspection decides.
			}
			seen, err = d.observeContainer(d.ctx, t)
		}
		if err != nil {
			return !d.isOfContainer(t, t.pid) && !d.mayHaveProcesses(t)
		}
		return !isRunning(seen.state)
	})
}
