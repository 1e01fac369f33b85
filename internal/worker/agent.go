// Package worker is the agent that runs a worker's certified assignment.
//
// # What a worker trusts
//
// A worker trusts its own data directory, and what three of the four managers have signed. A security review needs
// these files, in this order:
//
//   - Package certificate verifies signatures, Merkle paths and changes of the manager set.
//   - Package guard decides which assignment is authorized, and for how long. Its state is private to it.
//   - stream.go passes the messages of one manager to the guard, and peer.go bounds what they can cost.
//   - reconcile.go and launch.go are the only code that stops or starts a task. They ask the guard before each action.
//   - offline_restart.go runs an exited task again without a lease, if its assignment asks for that and the guard agrees.
//   - volume_orders.go and volume_moves.go are the only code that changes or sends a volume, and ask the guard in the same way.
//   - final_stops.go and displaced.go stop the omitted tasks of an agent that has lost its key to another.
//   - unknown_key.go also stops the writers of shared volumes if three managers do not know the worker.
//   - secrets.go combines secret shares, logs.go verifies the grant of each log request, and exec.go with package taskexec
//     that of each exec session.
//   - enrolment.go and succession.go decide when the worker gives up its key or moves to a restored cluster.
//   - Package network/discovery verifies the names, endpoints and routes that directory.go requests.
//   - Package network/swarmapi verifies the views of the Swarm API that swarm_view.go requests.
//
// # The other parts
//
// heartbeat.go renews the lease, status.go sends task status updates, and identity.go and mark.go write the data
// directory. The other volume_*.go files open the store, make tasks wait for it and report on it.
// The packages under driver run tasks as containers, as processes or in memory, and network/overlay
// programs the kernel for service networks. They receive only verified input, and never talk to a manager.
//
// An idle agent has one timer, and one goroutine per manager besides the caller of Run. Config.Endpoints adds one of
// each.
package worker

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/guard"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/volumemove"
)

// Config configures an Agent.
type Config struct {
	// Name is the worker's name, which placeholders in a task's spec can refer to.
	Name string
	Key  *certificate.PrivateKey
	// Trust is the pinned chain. A longer chain of the same cluster in DataDirectory takes precedence.
	Trust *certificate.Trust
	// DataDirectory holds the trust chain and the mark. It is created if necessary.
	DataDirectory string
	// VolumesDirectory is optional. It is volumestore.Config.Directory.
	VolumesDirectory string
	// ReplacesStore accepts or creates another store than the one that the worker has used, whose copies it then lacks.
	ReplacesStore bool
	// MovePort is volumemove.Config.Port.
	MovePort uint16
	Driver   driver.Driver
	Network  transport.Network
	// CPUMillis, MemoryMiB and Address, unless zero, replace the values in the worker's spec.
	CPUMillis, MemoryMiB uint32
	Address              string
	// Endpoints, if set, receives the verified names, endpoints and routes that it selects.
	Endpoints discovery.Consumer
	// KeepsEndpointsInMemory saves an fsync for each change, and loses the endpoints at a restart. It is only for many
	// agents on one disk, as in the lab (journal/endpoint-distribution.md).
	KeepsEndpointsInMemory bool
	// DirectorySlots, if set, has an element for each agent of the process that is verifying a directory update. With a capacity
	// below the number of processors, no heartbeat or assignment waits behind other agents' proofs when CPU time is short. An agent
	// with a process of its own verifies one update at a time, and needs none (journal/directory-cost.md).
	DirectorySlots chan struct{}
	// Logger is optional.
	Logger *slog.Logger
	// Metrics is optional.
	Metrics prometheus.Registerer
	// OnAssignment, if set, is called when the agent has acted on an assignment, with the height at which it was
	// verified. Tasks that wait for a spec or a secret start later. Calls never overlap, and may repeat a height.
	OnAssignment func(height uint64)
}

// Agent connects one worker to its managers.
type Agent struct {
	revocations revocations

	config      Config
	description *workerpb.AgentDescription
	// endRun makes Run return its argument.
	endRun context.CancelCauseFunc
	// background counts the goroutines that reconcile, that prepare or start a task, and that write a file.
	background sync.WaitGroup
	// trustFileMutex serializes the writes of the trust chain.
	trustFileMutex    sync.Mutex
	orderedStopsFile  orderedStopsFile
	concentratorsFile concentratorsFile
	// directoryResponses is nil without Config.Endpoints.
	directoryResponses chan directoryResponse
	// assignmentBytes is the encoded size of the guard's assignment.
	assignmentBytes atomic.Int64
	pushDecoder     guard.SharedDecoder
	// execSessions is nil unless the driver's tasks can be entered.
	execSessions *execSessions

	// mutex guards all fields below. It is never held during a call of the driver or a disk write.
	mutex   sync.Mutex
	running bool
	guard   *guard.Guard
	// trust is the chain of the guard's epoch.
	trust *certificate.Trust
	// updateSpecs holds the specs that came with the guard's assignment, so that they outlive their stream.
	updateSpecs map[certificate.Hash][]byte
	// streams holds the open streams by manager index, and dialErrors why the others are nil.
	streams    [certificate.ManagerCount]*managerStream
	dialErrors [certificate.ManagerCount]error
	peers      [certificate.ManagerCount]peer
	// refusals holds each manager's last refusal of the agent as a duplicate that had an assignment update.
	refusals [certificate.ManagerCount]guard.Refusal

	heartbeatTimer    *time.Timer
	heartbeatInterval time.Duration
	// hasMoved is set until the first lease if the data directory's location has changed, and mayBeCopy if the agent
	// also lacks running tasks.
	hasMoved, mayBeCopy bool
	// finalStatusSentAt is zero until the worker has been removed and has stopped its tasks.
	finalStatusSentAt time.Time
	// wasAuthorized is the state that was last logged.
	wasAuthorized bool

	// tasks holds every task that the driver knows or that failed before it reached the driver.
	tasks map[uint64]*task
	// needsReconcile makes the reconciling goroutine, which exists while isReconciling is set, run another pass.
	needsReconcile, isReconciling bool
	// passNumber counts the passes over an authorized assignment.
	passNumber uint64
	// lacksSpec is set while an assigned task waits for its spec.
	lacksSpec bool
	// hasEndedRuns is set while advanceRestarts may have work.
	hasEndedRuns bool
	// unreadyRunDeadline is unreadyRunTimeout after the first pass under the current lease that found an unready run, or zero.
	unreadyRunDeadline time.Time
	launcher           launcher
	status             statusBatch

	store        storeAccess
	orders       copyOrders
	waitingTasks map[driver.Identity]waitingTask
	inventory    *inventory
	volumeSender volumeStatusSender
	mover        *volumemove.Mover

	fetches     map[secretKey]*secretFetch
	lastFetchID uint64

	markFile markFile
	counters counters
}

// New returns an agent that has not connected yet.
func New(config Config) (*Agent, error) {
	if config.Key == nil || config.Trust == nil || config.DataDirectory == "" || config.Driver == nil || config.Network == nil {
		return nil, errors.New("worker.Config needs Key, Trust, DataDirectory, Driver and Network")
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if err := os.MkdirAll(config.DataDirectory, 0o700); err != nil {
		return nil, err
	}
	stored, err := loadTrust(config.DataDirectory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case stored.ClusterID() == config.Trust.ClusterID() && stored.Current().Epoch() > config.Trust.Current().Epoch():
		config.Trust = stored
	}
	agent := &Agent{
		config: config, trust: config.Trust, tasks: map[uint64]*task{}, fetches: map[secretKey]*secretFetch{},
		orders: copyOrders{running: map[uint64]bool{}}, waitingTasks: map[driver.Identity]waitingTask{}, inventory: &inventory{},
	}
	agent.mover = agent.newMover()
	agent.concentratorsFile.hints = loadConcentratorHints(config.DataDirectory)
	agent.guard = guard.New(config.Key.Public(), config.Trust.Current())
	agent.launcher.traits = config.Driver.GetTraits()
	for index := range agent.peers {
		agent.peers[index] = newPeer()
	}
	if agent.description, err = describeAgent(&config); err != nil {
		return nil, fmt.Errorf("identify this agent: %w", err)
	}
	if err := registerMetrics(config.Metrics, func() *Agent { return agent }); err != nil {
		return nil, err
	}
	return agent, nil
}

// Run adopts the driver's tasks and follows the assignment until ctx ends. It then returns nil and leaves the tasks
// running. It returns earlier with ErrRemoved or ErrDuplicateAgent. It may be called once.
func (a *Agent) Run(parent context.Context) error {
	var ctx context.Context
	ctx, a.endRun = context.WithCancelCause(parent)
	defer a.endRun(nil)
	a.store.ctx, a.launcher.ctx, a.execSessions = ctx, ctx, a.newExecSessions(ctx)
	defer a.closeStore()
	defer a.mover.Close()
	mark, err := a.openMark()
	if err != nil {
		return err
	}
	defer a.markFile.file.Close()
	records, err := a.config.Driver.Attach(a.receiveStatus)
	if err != nil {
		return fmt.Errorf("attach to the driver: %w", err)
	}
	defer a.config.Driver.Detach()
	a.checkLocation(records)
	stopping := a.loadOrderedStops()

	a.mutex.Lock()
	a.guard.RestoreMark(mark)
	a.markFile.saved = mark
	a.adoptTasks(records, stopping)
	a.running = true
	a.heartbeatInterval = streampb.HeartbeatInterval
	a.heartbeatTimer = time.AfterFunc(addJitter(a.heartbeatInterval), a.sendHeartbeats)
	a.mutex.Unlock()

	a.startDirectoryPoller(ctx)
	a.startSwarmViewPollers(ctx)
	if reporter, isReporter := a.config.Driver.(driver.PortReporter); isReporter {
		a.background.Go(func() { a.reportUnservedPorts(ctx, reporter) })
	}
	link.Maintain(ctx, link.Config{
		Network: a.config.Network,
		Channel: transport.ChannelWorker,
		GetKey:  func() *certificate.PrivateKey { return a.config.Key },
		Trust:   a.config.Trust,
		SaveTrust: func(trust *certificate.Trust) error {
			a.enterEpoch(ctx, trust)
			return nil
		},
		Serve:           a.serveManager,
		ListForwarders:  a.listForwarders,
		HasLateReplies:  a.hasLateReplies,
		HasTasks:        len(records) > 0,
		Concentrators:   a.concentratorsFile.hints,
		OnConcentrators: a.recordConcentrators,
		OnError: func(index int, err error) {
			a.recordDialError(index, err)
			a.checkKeyRefusals(ctx, index, err)
		},
	})

	endedAt := time.Now()
	a.mutex.Lock()
	a.running = false
	a.heartbeatTimer.Stop()
	a.cancelMarkWrite()
	a.cancelLaunches()
	a.mutex.Unlock()
	a.background.Wait()
	a.mutex.Lock()
	a.discardFetches(nil)
	a.mutex.Unlock()
	if errors.Is(context.Cause(ctx), ErrDuplicateAgent) {
		a.retireDisplacedAgent(parent, endedAt)
	}
	a.saveMark()
	if cause := context.Cause(ctx); errors.Is(cause, ErrRemoved) || errors.Is(cause, ErrDuplicateAgent) {
		return cause
	}
	return nil
}

// enterEpoch ends the old set's lease at once, and persists the reconfigurations before the new set is dialed. If the
// disk refuses, it retries in the background: until then a restart trusts the old set, whether or not this agent waits.
func (a *Agent) enterEpoch(ctx context.Context, trust *certificate.Trust) {
	a.mutex.Lock()
	a.trust = trust
	a.guard.SetManagers(trust.Current())
	a.discardShares()
	clear(a.dialErrors[:])
	clear(a.refusals[:])
	for index := range a.peers {
		a.peers[index].keyUnknownSince = time.Time{}
	}
	a.mutex.Unlock()
	a.config.Logger.Info("following a manager replacement", "epoch", trust.Current().Epoch())
	if err := a.saveNewestTrust(); err != nil {
		a.config.Logger.Error("cannot store the new manager set; retrying", "error", err)
		a.background.Go(func() { _ = wait.UntilNil(ctx, trustRetryInterval, a.saveNewestTrust) })
	}
}

func (a *Agent) saveNewestTrust() error {
	a.trustFileMutex.Lock()
	defer a.trustFileMutex.Unlock()
	a.mutex.Lock()
	trust := a.trust
	a.mutex.Unlock()
	return SaveTrust(a.config.DataDirectory, trust)
}

func (a *Agent) recordDialError(index int, err error) {
	a.mutex.Lock()
	isFirst := a.dialErrors[index] == nil
	if a.dialErrors[index] = err; !errors.Is(err, ErrDuplicateAgent) {
		a.peers[index].reachableSince = time.Time{}
	}
	name := a.getManager(index).Name
	a.mutex.Unlock()
	if isFirst {
		a.config.Logger.Warn("cannot connect to a manager; retrying", "manager", name, "error", err)
	}
}

func (a *Agent) getManager(index int) *api.Manager {
	return a.guard.GetManagers().Set().Managers[index]
}

// CheckReady returns nil while the agent may act on its assignment. Otherwise it says why, and what to do about it.
func (a *Agent) CheckReady() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.checkReadyLocked(time.Now())
}

func (a *Agent) checkReadyLocked(now time.Time) error {
	if !a.running {
		return errors.New("the agent is not running")
	}
	if a.guard.GetAssignment().GetRemoved() {
		return errors.New("this worker has been removed, and is stopping its tasks")
	}
	err := a.guard.CheckLease(now)
	if err == nil {
		return nil
	}
	var causes []string
	for index, dialError := range a.dialErrors {
		if dialError != nil {
			manager := a.getManager(index)
			causes = append(causes, fmt.Sprintf("manager %q at %q: %v", manager.Name, manager.Address, dialError))
		}
	}
	if len(causes) > certificate.ManagerCount-certificate.Quorum && !errors.Is(errors.Join(a.dialErrors[:]...), ErrDuplicateAgent) {
		causes = append(causes, rejoinAdvice)
	}
	if len(causes) == 0 {
		return err
	}
	return fmt.Errorf("%w; %s", err, strings.Join(causes, "; "))
}

const rejoinAdvice = "if these managers were all replaced, or the cluster was restored " +
	"from a backup, restart the worker with a new join token: it keeps its key and its tasks"
