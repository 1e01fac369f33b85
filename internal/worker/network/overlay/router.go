// Package overlay is the network of a worker's containers. The engine has no part in it.
//
// Each task has a veth pair to the router, a network namespace of the worker (site.go, task.go). The router's nftables
// table permits connections within a network, and translates virtual addresses and published ports (router.nft). A
// tunnel leads to the other workers (peers.go, tunnel.go), and the uplink to the host (uplink.go). All of this outlives
// the agent, as does the resolver.
//
// plan.go derives the table's elements and the resolver's records from the verified directory. path.go writes them, and
// repairs what something else has removed.
package overlay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/peering"
)

// Attachment is what the router knows of a local task. A container's label stores it.
type Attachment struct {
	Address  netip.Addr `json:"address"`
	Networks []string   `json:"networks,omitempty"`
	// GuestNetworks holds those of Networks of which the task is a guest.
	GuestNetworks []string `json:"guest_networks,omitempty"`
	// IsInternal is set if the task's spec declares all of its networks internal.
	IsInternal bool       `json:"is_internal,omitempty"`
	HostPorts  []HostPort `json:"host_ports,omitempty"`
	// DNSServers and HasNextDNSServer are those of resolver.Client.
	DNSServers       []netip.Addr `json:"dns_servers,omitempty"`
	HasNextDNSServer bool         `json:"has_own_dns_servers,omitempty"`
	// Sysctls holds the settings of the task's interface, by their paths under /proc/sys/net.
	Sysctls map[string]string `json:"sysctls,omitempty"`
	// HasSwarmAPI is ContainerSpec.SwarmApi.
	HasSwarmAPI bool `json:"has_swarm_api,omitempty"`
	// Service is the name of the task's service, which the label has elsewhere.
	Service string `json:"-"`
	// HasIngressPorts and IsRestart, which is that of driver.Task, matter only until the task is connected.
	HasIngressPorts bool `json:"-"`
	IsRestart       bool `json:"-"`
}

// HostPort is a port that a task publishes in host mode.
type HostPort struct {
	Port   Port   `json:"port"`
	Target uint16 `json:"target"`
}

// localTask is immutable.
type localTask struct {
	*Attachment
	// process is nil until the task has its interface.
	process *taskProcess
	// isAdopted is set if an earlier agent has started the task.
	isAdopted bool
	// isUnready is set while the task must get no new connections although the directory may list it as ready.
	isUnready bool
	// refreshes holds what the task waits for before it is connected.
	refreshes []discovery.Refresh
}

// Config configures a Router.
type Config struct {
	// Owner identifies the worker on its machine. It has at least eight hexadecimal digits.
	Owner string
	// Directory is durable, and private to the worker.
	Directory string
	Logger    *slog.Logger
}

// Router implements discovery.DataPath for the containers of one worker.
type Router struct {
	site *site
	// changed wakes the goroutine that writes the kernel's state, and selectionsChanged the agent's poller.
	changed, selectionsChanged wait.Signal
	// hasNewRouteSelection follows the introduction of an unknown worker.
	hasNewRouteSelection wait.Signal
	swarmSockets         swarmSockets
	stopHolds            *stopHolds

	// pathMutex guards path. It is taken before mutex.
	pathMutex sync.Mutex
	path      *dataPath

	mutex sync.Mutex
	tasks map[uint64]*localTask
	// exitedTasks holds the removed tasks that may get another run (exited_tasks.go).
	exitedTasks map[uint64]*Attachment
	// uncheckedNetworks holds the networks whose guest scope must be fetched once (guests.go).
	uncheckedNetworks []string
	// pending holds what path has not been given yet.
	pending inputs
	// version rises with each change, and writtenVersion is that of the last successful update.
	version, writtenVersion uint64
	isWritten               bool
	// receivedView is the argument of ApplyView, and view is that with retained networks. Both are nil at first.
	receivedView, view discovery.View
	// selections is the last result of ListSelections.
	selections []directory.Selection
	// viewVersion is the version of view.
	viewVersion uint64
	// planned is what path has derived the kernel's state from, and plannedChanged follows each update.
	planned        plannedState
	plannedChanged wait.Broadcast
	// refreshes holds the requests that the poller has not taken. None is made before hasPoller is set.
	refreshes []discovery.Refresh
	hasPoller bool
	// routeTable has the routes on demand. routesVersion is its version that pending or path has.
	routeTable    *peering.Table
	routesVersion uint64
	// reachability is that of path after the last update.
	reachability peering.Reachability
}

// inputs is a change of what the kernel's state derives from.
type inputs struct {
	// tasks holds nil for a removed task.
	tasks map[uint64]*localTask
	// swarmViews holds the stored views of those tasks.
	swarmViews map[uint64]*workerpb.SwarmView
	// view is nil if it has not changed.
	view      discovery.View
	workerKey certificate.PublicKey
	// isViewComplete is set if the current view has every selection.
	isViewComplete bool
	// routes and heldRoutes, the content of heldRoutesFileName, are nil unless routes on demand have changed.
	routes     []*workerpb.DirectoryRoute
	heldRoutes []byte
	// sample is the result of peering.Table.ListSample, if heldRoutes is set.
	sample []peering.WorkerID
	// unansweredSenders holds the workers that have introduced themselves, and get no response through the tunnel.
	unansweredSenders map[peering.WorkerID]bool
}

func newInputs(workerKey certificate.PublicKey) inputs {
	return inputs{tasks: map[uint64]*localTask{}, workerKey: workerKey, unansweredSenders: map[peering.WorkerID]bool{}}
}

// Open returns the router of a worker, and adopts what an earlier one has left. See CheckRequirements.
func Open(config Config) (*Router, error) {
	s, err := openSite(config)
	if err != nil {
		return nil, fmt.Errorf("set up the containers' network: %w", err)
	}
	r := &Router{
		site: s, changed: wait.NewSignal(), selectionsChanged: wait.NewSignal(), hasNewRouteSelection: wait.NewSignal(),
		tasks: map[uint64]*localTask{}, exitedTasks: map[uint64]*Attachment{}, pending: newInputs(certificate.PublicKey{}), routeTable: loadRouteTable(s),
	}
	r.path, r.swarmSockets.added, r.stopHolds = newDataPath(s), wait.NewSignal(), newStopHolds(s)
	r.path.introducer.header, r.path.introducer.receive = computeIntroductionHeader(r.GetTunnel().PublicKey), r.receiveIntroduction
	return r, nil
}

// Close leaves the data path as it is. Run must have returned.
func (r *Router) Close() {
	r.pathMutex.Lock()
	defer r.pathMutex.Unlock()
	r.path.close()
}

// RemoveAll removes what any router of this worker has created. It first waits up to flushTimeout for the connections of
// exited tasks. Later changes have no effect.
func (r *Router) RemoveAll(ctx context.Context) error {
	flushCtx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	// After flushTimeout, the remaining connections lose their unsent data.
	_ = wait.Until(flushCtx, flushPollInterval, func() bool { return !r.hasLinkOfExitedTask() })
	r.pathMutex.Lock()
	defer r.pathMutex.Unlock()
	return r.path.removeAll(ctx)
}

// GetTunnel returns what other workers need to reach this one.
func (r *Router) GetTunnel() *api.WorkerTunnel {
	publicKey := r.site.privateKey.PublicKey()
	return &api.WorkerTunnel{PublicKey: publicKey[:], Port: uint32(r.site.getWireGuardPort()), SendsTaskNumbers: true}
}

// GetProblem returns the most severe fault that the router could not repair, or nil.
func (r *Router) GetProblem() *api.WorkerProblem { return r.path.problems.getMostSevere(time.Now()) }

// GetHostAddress returns the address at which tasks reach their machine.
func (r *Router) GetHostAddress() netip.Addr { return r.site.getUplinkAddress(hostOffset) }

// GetGatesDirectory returns a private directory in memory, from which programs may be executed.
func (r *Router) GetGatesDirectory() string { return r.site.getPath("gates") }

// Run keeps the kernel's state current until ctx ends. It writes nothing before ApplyView.
func (r *Router) Run(ctx context.Context) {
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { r.path.flows.run(ctx, r.changed) })
	background.Go(func() { r.path.peers.lookups.run(ctx, r.changed) })
	background.Go(func() { r.checkHeldRoutes(ctx) })
	background.Go(func() { r.signalRouteSelections(ctx) })
	background.Go(func() { r.stopHolds.run(ctx) })
	timer := time.NewTimer(checkInterval)
	defer timer.Stop()
	for {
		isCheck := false
		select {
		case <-ctx.Done():
			return
		case <-r.changed:
		case <-timer.C:
			isCheck = true
			timer.Reset(checkInterval)
		}
		// path logs each fault, and the next check retries.
		_ = r.update(ctx, isCheck)
	}
}

func (r *Router) update(ctx context.Context, isCheck bool) error {
	r.pathMutex.Lock()
	defer r.pathMutex.Unlock()
	r.mutex.Lock()
	if r.view == nil {
		r.mutex.Unlock()
		return errors.New("the worker has not read its directory")
	}
	r.loadSwarmViews()
	r.takeRouteChanges()
	if r.path.peers.recentSenders = nil; isCheck && !r.path.peers.refreshAt.IsZero() {
		r.path.peers.recentSenders = r.routeTable.ListRecentSenders()
	}
	r.pending.isViewComplete = r.isViewComplete()
	pending, version, view := r.pending, r.version, r.view
	r.pending = newInputs(pending.workerKey)
	r.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	err := r.path.update(ctx, pending, isCheck)
	if isCheck && err == nil && r.path.requestUnknownDestinations(ctx) {
		r.selectionsChanged.Notify()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.planned = plannedState{view: view, hasOwnRoute: r.path.peers.hasUsableOwnRoute()}
	r.plannedChanged.Notify()
	r.reachability = r.path.peers.reachability
	r.stopHolds.setSenders(r.path.peers.listSenders())
	r.isWritten = err == nil
	if err == nil {
		r.writtenVersion = version
	}
	return err
}

// waitForVersion returns when the kernel reflects the changes up to version.
func (r *Router) waitForVersion(ctx context.Context, version uint64) error {
	r.mutex.Lock()
	isWritten := r.writtenVersion >= version
	r.mutex.Unlock()
	if isWritten {
		return nil
	}
	return r.update(ctx, false)
}

// setTask returns the version of the change. A nil task is a removal. The caller holds the mutex.
func (r *Router) setTask(taskID uint64, task *localTask) uint64 {
	if task == nil {
		delete(r.tasks, taskID)
	} else {
		r.tasks[taskID] = task
	}
	r.pending.tasks[taskID] = task
	r.version++
	r.changed.Notify()
	return r.version
}

// AddTask prepares the router for a task, while the engine creates its container. ConnectTask needs the result.
func (r *Router) AddTask(taskID uint64, attachment *Attachment) (version uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requestGuestChecks(attachment)
	task := &localTask{Attachment: attachment, isUnready: attachment.IsRestart}
	// A restart has no lease, without which no copy is refreshed.
	if !attachment.IsRestart {
		task.refreshes = r.requestRefreshes(attachment.Networks)
	}
	return r.setTask(taskID, task)
}

// SetTaskReadiness decides whether the responses to probes list the task. They list it from AddTask on, unless it is a restart,
// because the directory shows a first run as ready only after its health check has passed.
func (r *Router) SetTaskReadiness(taskID uint64, isReady bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if task := r.tasks[taskID]; task != nil && task.isUnready == isReady {
		changed := *task
		changed.isUnready = !isReady
		r.setTask(taskID, &changed)
	}
}

// ConnectTask gives the network namespace of the process with pid the interface of an added task.
func (r *Router) ConnectTask(ctx context.Context, taskID, version uint64, pid int) error {
	r.mutex.Lock()
	task := r.tasks[taskID]
	r.mutex.Unlock()
	if task == nil {
		return fmt.Errorf("the router has no task %d", taskID)
	}
	version = r.waitForRefreshes(ctx, task, version)
	process, processErr := r.site.findProcess(pid)
	err := cmp.Or(processErr, checkHostPorts(task.HostPorts), r.waitForVersion(ctx, version))
	if err == nil {
		err = r.site.connectTask(task.Attachment, process)
	}
	if err != nil {
		return fmt.Errorf("connect the container to the network: %w", err)
	}
	r.mutex.Lock()
	if r.tasks[taskID] == task {
		version = r.setTask(taskID, &localTask{Attachment: task.Attachment, process: process, isUnready: task.isUnready})
	}
	r.mutex.Unlock()
	if len(task.HostPorts) > 0 {
		return r.waitForVersion(ctx, version)
	}
	return nil
}

// AdoptTask adds a running task, one of whose processes has pid. The router gives it an interface if it has none there.
func (r *Router) AdoptTask(taskID uint64, attachment *Attachment, pid int) error {
	process, err := r.site.findProcess(pid)
	if err != nil {
		// The task keeps the interface that it has.
		process = &taskProcess{}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.setTask(taskID, &localTask{Attachment: attachment, process: process, isAdopted: true})
	return err
}

// RemoveTask removes a task that does not run any more. Its open TCP connections continue until the kernel removes its
// namespace, and with it its interface.
func (r *Router) RemoveTask(taskID uint64) {
	r.site.hostTasks.removeTask(taskID)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if task := r.tasks[taskID]; task != nil {
		r.setTask(taskID, nil)
		if r.hasPoller {
			r.exitedTasks[taskID] = task.Attachment
		}
	}
}

func (r *Router) hasLinkOfExitedTask() bool {
	linkNames := r.site.listTaskLinks()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, task := range r.tasks {
		delete(linkNames, getLinkName(task.Address))
	}
	return len(linkNames) > 0
}
