// Package process is a driver that runs each task as a process, in a session of its own. A task with a command runs
// under a supervisor. The driver needs Linux 5.10.
//
// It is no sandbox: tasks run as the agent's user, and reservations are not enforced.
package process

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/secret/memlock"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/driver/logstore"
)

// Config configures a Driver.
type Config struct {
	// Directory holds the ledger and the logs. It is created if necessary, and one Driver at a time can use it.
	Directory string
	// AllowCommands lets a spec's command, environment and health check run. Without it, and for a spec without a
	// command, the task is a sleeping process.
	AllowCommands bool
	// SecretsDirectory is where the tasks' secret directories are created. It must be on tmpfs. Default: /dev/shm.
	SecretsDirectory string
	// SkipsScanIfEmpty makes Open take an empty ledger as proof that no task runs. It saves one system call for each
	// process of the machine, but a deleted ledger then orphans its tasks. Set it only to open thousands of new
	// directories on one machine (journal/task-supervisor.md).
	SkipsScanIfEmpty bool
	// Logger is optional.
	Logger *slog.Logger
}

// Driver implements driver.Driver.
type Driver struct {
	config Config
	bootID string
	logs   *logstore.Store
	// background counts the goroutines that start and probe tasks, trim logs and watch adopted processes.
	background sync.WaitGroup

	// mutex guards all fields below, and the tasks.
	mutex    sync.Mutex
	isClosed bool
	ledger   *ledger
	tasks    map[uint64]*task
	report   func(driver.Status)
}

// task is a ledger entry and, until it exits, its process.
type task struct {
	entry
	spec    *api.TaskSpec
	process processGroup
	// stopMonitoring ends the task's goroutines. It is nil if there are none.
	stopMonitoring context.CancelFunc
	// killTimer is set once the stop signal has been sent.
	killTimer     *time.Timer
	lockedSecrets memlock.Files
	// exited is closed at the exit.
	exited chan struct{}
}

// processGroup is a task's main process together with its descendants.
type processGroup interface {
	// signal does nothing after the main process has exited, so it never reaches a process that has reused the PID.
	signal(syscall.Signal)
	// release stops watching the process and leaves it running.
	release()
}

// Open locks config.Directory and adopts the processes that an earlier Driver has left running.
func Open(config Config) (*Driver, error) {
	if config.Directory == "" {
		return nil, errors.New("process.Config needs Directory")
	}
	config.SecretsDirectory = cmp.Or(config.SecretsDirectory, "/dev/shm")
	for _, path := range []*string{&config.Directory, &config.SecretsDirectory} {
		var err error
		if *path, err = filepath.Abs(*path); err != nil {
			return nil, err
		}
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	bootID, err := readBootID()
	if err != nil {
		return nil, err
	}
	if err := storage.CreateDirectory(vfs.Default, config.Directory); err != nil {
		return nil, err
	}
	// The path names the tasks' records, so it must not depend on the link through which it is reached.
	if config.Directory, err = filepath.EvalSymlinks(config.Directory); err != nil {
		return nil, err
	}
	d := &Driver{config: config, bootID: bootID, tasks: map[uint64]*task{}}
	var entries map[uint64]entry
	if d.ledger, entries, err = openLedger(filepath.Join(config.Directory, "ledger")); err != nil {
		return nil, err
	}
	d.mutex.Lock()
	if err = d.adoptTasks(entries); err == nil {
		err = d.removeUnusedExitFiles()
	}
	d.mutex.Unlock()
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// Close releases the directory. The tasks keep running, and the next Open adopts them.
func (d *Driver) Close() error {
	d.mutex.Lock()
	if d.isClosed {
		d.mutex.Unlock()
		return nil
	}
	d.isClosed = true
	for _, t := range d.tasks {
		t.releaseProcess()
	}
	d.mutex.Unlock()
	d.background.Wait()
	return d.ledger.close()
}

// Attach implements driver.Driver.
func (d *Driver) Attach(report func(driver.Status)) ([]driver.Record, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return nil, errClosed
	}
	d.report = report
	var records []driver.Record
	for _, t := range d.tasks {
		record := t.getRecord()
		record.StopDelay = driver.GetStopDelay(t.spec)
		records = append(records, record)
	}
	return records, nil
}

var errClosed = errors.New("the process driver is closed")

// Detach implements driver.Driver.
func (d *Driver) Detach() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.report = nil
}

// GetTraits implements driver.Driver.
func (d *Driver) GetTraits() driver.Traits { return driver.Traits{} }

// Prepare implements driver.Driver. A process needs no preparation.
func (d *Driver) Prepare(context.Context, driver.Task) error { return nil }

// Start implements driver.Driver. The task's entry is durable before its process exists, so no crash makes it run twice.
func (d *Driver) Start(request driver.Task) driver.Status {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return driver.NewFailedStatus(request.ID, errClosed)
	}
	if known, found := d.tasks[request.ID]; found {
		return known.getStatus()
	}
	t := &task{spec: request.Spec, exited: make(chan struct{}), entry: entry{
		ID: request.ID, Service: request.Service, Slot: request.Slot, SpecHash: request.SpecHash,
		Spec: api.Encode(request.Spec), Token: rand.Text(), BootID: d.bootID,
		RunsCommand: d.config.AllowCommands && len(request.Spec.Command) > 0,
	}}
	if len(request.Spec.Secrets) > 0 {
		// Other users can list this name, so it is not the token.
		t.SecretsPath = filepath.Join(d.config.SecretsDirectory, "quorate-"+rand.Text())
	}
	d.tasks[t.ID], t.IsSupervised = t, t.RunsCommand
	if t.RunsCommand {
		d.logs.Claim(request.Identity)
	}
	d.background.Add(1)
	defer d.background.Done()

	initial := t.entry
	d.mutex.Unlock()
	var stat procfs.ProcStat
	pid, err := 0, d.ledger.writeEntry(initial, true)
	if err == nil {
		pid, err = d.startProcess(t, initial, request.Secrets)
	}
	if err == nil {
		// Without a stored PID, the next Open finds the process by its record.
		stat, _ = readProcessStat(pid)
	}
	d.mutex.Lock()

	if pid != 0 {
		// After a failed start, the child must still be reaped.
		t.setProcess(children.watchChild(pid, func(outcome exit) {
			if err == nil {
				d.receiveExit(t, outcome)
			}
		}))
	}
	if err != nil {
		d.finishTask(t, exit{code: driver.ExitCodeUnknown, message: "cannot start: " + err.Error()})
	} else if !d.isClosed {
		t.PID, t.StartTicks = stat.PID, stat.Starttime
		d.monitorTask(t)
		d.saveEntry(&t.entry)
	}
	return t.getStatus()
}

// monitorTask marks t as started, and starts its health check.
func (d *Driver) monitorTask(t *task) {
	if t.SecretsPath != "" && memlock.CanSwap() {
		var err error
		if t.lockedSecrets, err = memlock.LockDirectory(t.SecretsPath); err != nil {
			d.config.Logger.Warn("cannot lock the secrets of a task in memory, so they can reach swap", "task", t.ID, "error", err)
		}
	}
	if t.Failure != "" {
		// An earlier agent was stopping the task.
		d.stopTask(t, t.Failure)
	}
	// A sleeping process is not the program that the health check was written for.
	check := t.spec.HealthCheck
	isProbed := t.RunsCommand && d.config.AllowCommands && check != nil && !check.Disabled && !check.ImageCommand
	t.Started, t.Healthy = true, t.Healthy || !isProbed
	if !t.RunsCommand {
		return
	}
	var ctx context.Context
	ctx, t.stopMonitoring = context.WithCancel(context.Background())
	if !t.IsSupervised {
		d.background.Go(func() { d.trimLogPeriodically(ctx, d.getLogPath(t.Service, t.ID)) })
	}
	if isProbed {
		probed, environment := t.entry, d.createEnvironment(t, t.getProbeToken())
		d.background.Go(func() {
			err := runHealthCheck(ctx, probed, t.spec, environment, func() { d.markHealthy(t) })
			if err != nil {
				d.mutex.Lock()
				defer d.mutex.Unlock()
				d.stopTask(t, "unhealthy: "+err.Error())
			}
		})
	}
}

func (d *Driver) markHealthy(t *task) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if t.process != nil {
		t.Healthy = true
		d.publishStatus(t)
	}
}

// Stop implements driver.Driver.
func (d *Driver) Stop(taskID uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if t, found := d.tasks[taskID]; found {
		d.stopTask(t, "")
	}
}

func (d *Driver) stopTask(t *task, failure string) {
	if t.process == nil || t.killTimer != nil {
		return
	}
	// startProcess has validated the signal.
	stopSignal, _ := getStopSignal(t.spec)
	gracePeriod := driver.GetStopGracePeriod(t.spec)
	process := t.process
	if t.Failure = failure; failure != "" {
		d.saveEntry(&t.entry)
	}
	process.signal(stopSignal)
	t.killTimer = time.AfterFunc(gracePeriod, func() { process.signal(syscall.SIGKILL) })
}

// receiveExit is called when the process of t has exited with outcome.
func (d *Driver) receiveExit(t *task, outcome exit) {
	if t.IsSupervised {
		// A supervisor that was killed has recorded nothing, and has left the descendants of the main process.
		if recorded, found := d.findRecordedExit(t.Token); found {
			outcome = recorded
		} else if err := killProcessesWithTokens(map[string]bool{t.Token: true}); err != nil {
			d.config.Logger.Error("cannot find the remaining processes of a task", "task", t.ID, "error", err)
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isClosed {
		d.finishTask(t, outcome)
	}
}

func (d *Driver) finishTask(t *task, outcome exit) {
	t.releaseProcess()
	if t.Failure != "" {
		outcome = exit{code: cmp.Or(outcome.code, driver.ExitCodeUnknown), message: t.Failure}
	}
	if err := removeSecrets(t.SecretsPath); err != nil {
		d.config.Logger.Error("cannot remove the secrets of a task", "task", t.ID, "error", err)
	}
	if t.RunsCommand && !t.IsSupervised {
		d.trimLog(d.getLogPath(t.Service, t.ID))
	}
	t.Exited, t.ExitCode, t.Message, t.Spec = true, outcome.code, outcome.message, nil
	d.publishStatus(t)
	close(t.exited)
}

func (t *task) releaseProcess() {
	t.lockedSecrets.Unlock()
	if t.process != nil {
		t.process.release()
		t.process = nil
	}
	if t.stopMonitoring != nil {
		t.stopMonitoring()
	}
	if t.killTimer != nil {
		t.killTimer.Stop()
	}
}

func (d *Driver) publishStatus(t *task) {
	d.saveEntry(&t.entry)
	if d.report != nil {
		d.report(t.getStatus())
	}
}

// Remove implements driver.Driver.
func (d *Driver) Remove(taskID uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	t, found := d.tasks[taskID]
	if !found || !t.Exited || d.isClosed {
		return
	}
	delete(d.tasks, taskID)
	d.saveEntry(&entry{ID: taskID, Removed: true})
	if t.RunsCommand {
		if err := d.logs.Retire(t.getRecord().Identity); err != nil {
			d.config.Logger.Error("cannot remove a task's log", "error", err)
		}
		// The next Open removes a file that remains.
		_ = os.Remove(d.getExitPath(t.Token))
	}
}

// ListRunning returns the IDs of the tasks that have a process, in ascending order.
func (d *Driver) ListRunning() []uint64 {
	return d.forEachRunning(func(*task) {})
}

// CrashTasks sends SIGKILL to every running task, and returns their IDs.
func (d *Driver) CrashTasks() []uint64 {
	return d.forEachRunning(func(t *task) { t.process.signal(syscall.SIGKILL) })
}

// StopAll stops every task, as a failure, and waits for the exits. If ctx ends first, it kills the remaining tasks.
// Call it after the agent has returned.
func (d *Driver) StopAll(ctx context.Context) error {
	var exits []chan struct{}
	d.forEachRunning(func(t *task) {
		d.stopTask(t, "stopped because the worker shut down")
		exits = append(exits, t.exited)
	})
	if waitForExits(ctx, exits) {
		return nil
	}
	d.CrashTasks()
	killCtx, cancel := context.WithTimeout(context.Background(), killTimeout)
	defer cancel()
	if !waitForExits(killCtx, exits) {
		return fmt.Errorf("%d tasks still run %v after SIGKILL", len(d.ListRunning()), killTimeout)
	}
	return nil
}

func waitForExits(ctx context.Context, exits []chan struct{}) bool {
	for _, exited := range exits {
		select {
		case <-exited:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (d *Driver) forEachRunning(visit func(*task)) []uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var taskIDs []uint64
	for taskID, t := range d.tasks {
		if t.process != nil {
			visit(t)
			taskIDs = append(taskIDs, taskID)
		}
	}
	slices.Sort(taskIDs)
	return taskIDs
}
