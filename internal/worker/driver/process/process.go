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
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/prometheus/procfs"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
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
	// directories on one machine (journal/task-supervisor.md). It also disables the periodic check of the disk.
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
	// stopDiskMonitor ends the goroutine that sets problem and startHold.
	stopDiskMonitor context.CancelFunc
	problem         atomic.Pointer[api.WorkerProblem]
	startHold       driver.StartHold
	writes          writeMonitor

	// mutex guards all fields below, and the tasks.
	mutex    sync.Mutex
	isClosed bool
	ledger   *ledger
	tasks    map[uint64]*task
	report   func(driver.Status)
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
	bootID, err := driver.ReadBootID(procfs.DefaultMountPoint)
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
	var ctx context.Context
	ctx, d.stopDiskMonitor = context.WithCancel(context.Background())
	d.mutex.Lock()
	if err = d.adoptTasks(entries); err == nil {
		err = d.removeUnusedExitFiles()
	}
	if err == nil && !config.SkipsScanIfEmpty {
		d.removeOrphanedSecrets()
		d.problem.Store(d.findProblem())
		d.background.Go(func() { d.monitorDisk(ctx) })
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
	d.stopDiskMonitor()
	for _, t := range d.tasks {
		t.releaseProcess()
	}
	d.mutex.Unlock()
	d.background.Wait()
	d.writes.background.Wait()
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
		record := driver.NewRecord(t.getRecord().Identity, t.getStatus(), t.spec)
		record.WasHealthy = t.WasHealthy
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
func (d *Driver) GetTraits() driver.Traits {
	return driver.Traits{Problem: &d.problem, LacksEngine: &d.startHold.LacksEngine}
}

// Prepare implements driver.Driver. A process needs no preparation.
func (d *Driver) Prepare(ctx context.Context, _ driver.Task) error { return d.startHold.Wait(ctx) }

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
		Spec: api.Encode(request.Spec), Token: rand.Text(), BootID: d.bootID, WasHealthy: request.WasHealthy,
		RunsCommand: d.config.AllowCommands && len(request.Spec.Command) > 0,
	}}
	if len(request.Spec.Secrets) > 0 {
		// Other users can list this name, so it is not the token.
		t.SecretsPath = filepath.Join(d.config.SecretsDirectory, d.getSecretsPrefix()+rand.Text())
	}
	d.tasks[t.ID], t.IsSupervised = t, t.RunsCommand
	d.background.Add(1)
	defer d.background.Done()

	initial := t.entry
	d.ledger.queueEntry(initial)
	d.mutex.Unlock()
	var stat procfs.ProcStat
	var pid int
	var err error
	d.writes.runWrite(func() {
		if initial.RunsCommand {
			d.logs.Claim(request.Identity)
		}
		err = d.ledger.writeQueue(true)
	})
	if d.startHold.IsActive() || !request.MayStart() {
		// The managers may have moved the task meanwhile, so the agent must check its assignment again.
		d.mutex.Lock()
		delete(d.tasks, t.ID)
		d.saveEntry(&entry{ID: t.ID, Removed: true})
		return driver.Status{TaskID: t.ID}
	}
	if err == nil {
		d.writes.runWrite(func() { pid, err = d.startProcess(t, initial, request) })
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

// Stop implements driver.Driver.
func (d *Driver) Stop(taskID uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if t, found := d.tasks[taskID]; found {
		d.stopTask(t, "")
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
	if !t.RunsCommand {
		return
	}
	d.writes.runOptionalWrite(func() {
		if err := d.logs.Retire(t.getRecord().Identity); err != nil {
			d.config.Logger.Error("cannot remove a task's log", "error", err)
		}
		// The next Open removes a file that remains.
		_ = os.Remove(d.getExitPath(t.Token))
	})
}
