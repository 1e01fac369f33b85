// Package overlay carries the traffic of service networks in the kernel of a container worker.
//
// Each worker has one subnet on a bridge, and reaches the other subnets through VXLAN (tunnel.go). An nftables table
// translates the virtual addresses of services and the ingress ports to endpoints, and drops traffic between tasks that
// share no network (rules.nft). A separate process responds to DNS queries (package resolver). All of these outlive the
// agent.
//
// plan.go computes their state from the verified directory and the local tasks, and kernel.go writes it.
package overlay

import (
	"context"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/overlay/resolver"
)

// Attachment is what the router knows of a local task.
type Attachment struct {
	Address  netip.Addr `json:"address"`
	Networks []string   `json:"networks,omitempty"`
	// IsInternal is set if the task may reach nothing outside its networks.
	IsInternal bool `json:"is_internal,omitempty"`
	// HasOwnDNSServers is set if the task resolves other names through servers of its own.
	HasOwnDNSServers bool `json:"has_own_dns_servers,omitempty"`
}

// Engine manages the bridge of a subnet, to which it connects containers.
type Engine interface {
	// EnsureBridge creates the bridge unless it exists. The engine must drop all traffic to it that the router has not
	// accepted.
	EnsureBridge(ctx context.Context, subnet Subnet) error
	// RemoveBridge removes the bridge if it exists.
	RemoveBridge(ctx context.Context, subnet Subnet) error
}

// Router implements discovery.Consumer for the containers of one worker.
type Router struct {
	logger *slog.Logger
	files  resolver.Files
	// changed wakes the goroutine that writes the kernel's state, and routesChanged the one that resolves host names.
	changed, routesChanged wait.Signal

	// kernelMutex guards kernel and appliedVersion. It is taken before mutex.
	kernelMutex    sync.Mutex
	kernel         kernel
	appliedVersion uint64

	mutex sync.Mutex
	inputs
	// version rises with each change of inputs.
	version uint64
	// receivedView is the argument of ApplyView.
	receivedView discovery.View
	// readySubnet is the subnet of the last successful Sync.
	readySubnet Subnet
}

// inputs is all that the kernel's state derives from. Only tasks is modified in place.
type inputs struct {
	tasks     map[uint64]*Attachment
	workerKey certificate.PublicKey
	// view is nil until the agent has supplied the stored one.
	view discovery.View
	// hostAddresses holds the workers' host names that have been resolved.
	hostAddresses map[string]netip.Addr
}

// NewRouter returns a router that keeps its files in stateDirectory. See CheckRequirements.
func NewRouter(stateDirectory string, engine Engine, logger *slog.Logger) *Router {
	files := resolver.Files(stateDirectory)
	return &Router{
		logger: logger, files: files, changed: wait.NewSignal(), routesChanged: wait.NewSignal(),
		kernel: kernel{engine: engine, files: files, logger: logger}, inputs: inputs{tasks: map[uint64]*Attachment{}},
	}
}

// Run keeps the kernel's state current until ctx ends, and then leaves it as it is. It writes nothing before ApplyView.
func (r *Router) Run(ctx context.Context) {
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { r.resolveHosts(ctx) })
	for interval := resyncInterval; waitForSignal(ctx, r.changed, interval); {
		r.mutex.Lock()
		hasView := r.view != nil
		r.mutex.Unlock()
		if !hasView {
			continue
		}
		err := r.Sync(ctx)
		if err != nil && ctx.Err() == nil && interval != retryInterval {
			r.logger.Error("cannot update the service networks; retrying", "error", err)
		}
		if interval = resyncInterval; err != nil {
			interval = retryInterval
		}
	}
}

// waitForSignal waits for signal or timeout, and reports whether ctx is still live.
func waitForSignal(ctx context.Context, signal wait.Signal, timeout time.Duration) bool {
	timeoutCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	signal.Wait(timeoutCtx)
	return ctx.Err() == nil
}

// Sync returns when the kernel reflects all earlier changes. Concurrent calls share one update.
func (r *Router) Sync(ctx context.Context) error {
	r.kernelMutex.Lock()
	defer r.kernelMutex.Unlock()
	r.mutex.Lock()
	current, version := r.inputs, r.version
	current.tasks = maps.Clone(r.tasks)
	r.mutex.Unlock()
	if version == r.appliedVersion && !r.kernel.isResyncDue() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	r.appliedVersion = version
	if err := r.kernel.applyInputs(ctx, &current); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.readySubnet = r.kernel.subnet
	return nil
}

// WaitForBridge returns when the bridge of subnet, which is that of an added task, exists.
func (r *Router) WaitForBridge(ctx context.Context, subnet Subnet) error {
	r.mutex.Lock()
	isReady := r.readySubnet == subnet
	r.mutex.Unlock()
	if isReady {
		return nil
	}
	return r.Sync(ctx)
}

// RemoveAll removes what any router with this state directory has created. Later changes have no effect.
func (r *Router) RemoveAll(ctx context.Context) error {
	r.kernelMutex.Lock()
	defer r.kernelMutex.Unlock()
	r.kernel.isRemoved = true
	return r.kernel.removeSubnet(ctx)
}

func (r *Router) changeInputs(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
	r.version++
	r.changed.Notify()
}

// AddTask adds a task. The caller must Sync before the task starts.
func (r *Router) AddTask(taskID uint64, attachment *Attachment) {
	r.changeInputs(func() { r.tasks[taskID] = attachment })
}

// RemoveTask removes a task that does not run any more.
func (r *Router) RemoveTask(taskID uint64) { r.changeInputs(func() { delete(r.tasks, taskID) }) }

// ApplyView implements discovery.Consumer.
func (r *Router) ApplyView(workerKey certificate.PublicKey, view discovery.View) {
	r.changeInputs(func() {
		if view[routesSelection].GetHash() != r.view[routesSelection].GetHash() {
			r.routesChanged.Notify()
		}
		r.workerKey, r.receivedView, r.view = workerKey, view, r.retainGrownNetworks(view)
	})
}

// retainGrownNetworks returns view with the last whole copy of each network that has become large, until the names that
// tasks have resolved there have arrived one by one.
func (r *Router) retainGrownNetworks(view discovery.View) discovery.View {
	retained := maps.Clone(view)
	for selection, previous := range r.view {
		isMissing := func(requested directory.Selection) bool {
			_, found := view[requested]
			return requested.Scope == selection.Scope && !found
		}
		if selection.IsTooLarge(view[selection]) && !selection.IsTooLarge(previous) && slices.ContainsFunc(r.files.ListRequests(), isMissing) {
			retained[selection] = previous
		}
	}
	return retained
}

// ListSelections implements discovery.Consumer. On a large network, it selects the names that tasks have asked for.
func (r *Router) ListSelections() []directory.Selection {
	r.mutex.Lock()
	view, members := r.receivedView, r.groupTasksByNetwork()
	r.mutex.Unlock()
	selections := []directory.Selection{routesSelection, ingressSelection}
	for _, network := range slices.Sorted(maps.Keys(members)) {
		selections = append(selections, directory.Selection{Scope: network})
	}
	var existing, others []directory.Selection
	for _, requested := range r.files.ListRequests() {
		switch network := (directory.Selection{Scope: requested.Scope}); {
		case members[requested.Scope] == nil:
			r.files.RemoveRequest(requested)
		case !network.IsTooLarge(view[network]):
		case view[requested] != nil:
			existing = append(existing, requested)
		default:
			others = append(others, requested)
		}
	}
	for index, requested := range append(existing, others...) {
		if index < maxRequestedNames {
			selections = append(selections, requested)
		} else {
			r.files.RemoveRequest(requested)
		}
	}
	return selections
}
