package overlay

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/nftables"
	"github.com/quorate/quorate/internal/worker/network/resolver"
	"github.com/quorate/quorate/internal/worker/network/swarmapi"
)

// A task with the Swarm API must reach every task of its view, and the directory has at most 64 of each service. So it is the only
// member of a further network, whose peers are the addresses in its stored view. No other task gains a destination.

const swarmDirectoryName = "swarm-api"

// swarmSockets is the part of a Router that implements swarmapi.Consumer.
type swarmSockets struct {
	added wait.Signal
	// mutex orders the creation and the removal of the tasks' directories. It is taken before Router.mutex.
	mutex       sync.Mutex
	replacement sync.Once
}

// swarmViewOwner owns the entries that follow from the view of a task.
type swarmViewOwner uint64

func (s *site) getSwarmDirectory(taskID uint64) swarmapi.Directory {
	return swarmapi.Directory(s.getPath(filepath.Join(swarmDirectoryName, strconv.FormatUint(taskID, 10))))
}

// OpenSwarmSocket starts the Swarm API of an added task, and returns the directory with its socket.
func (r *Router) OpenSwarmSocket(taskID uint64) (string, error) {
	r.swarmSockets.mutex.Lock()
	defer r.swarmSockets.mutex.Unlock()
	defer r.swarmSockets.added.Notify()
	files := r.site.getSwarmDirectory(taskID)
	return files.GetMountSource(), files.EnsureServer()
}

func (r *Router) listSwarmTasks() (taskIDs []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for taskID, task := range r.tasks {
		if task.HasSwarmAPI {
			taskIDs = append(taskIDs, taskID)
		}
	}
	return taskIDs
}

// GetSwarmTaskSignal implements swarmapi.Consumer.
func (r *Router) GetSwarmTaskSignal() <-chan struct{} { return r.swarmSockets.added }

// MaintainSwarmSockets implements swarmapi.Consumer.
func (r *Router) MaintainSwarmSockets(ctx context.Context, hasLease bool) []uint64 {
	r.swarmSockets.mutex.Lock()
	defer r.swarmSockets.mutex.Unlock()
	taskIDs, err := r.listSwarmTasks(), error(nil)
	r.swarmSockets.replacement.Do(func() {
		for _, taskID := range taskIDs {
			err = errors.Join(err, r.site.getSwarmDirectory(taskID).ReplaceOutdatedServer(ctx))
		}
	})
	for _, taskID := range taskIDs {
		err = errors.Join(err, r.site.getSwarmDirectory(taskID).EnsureServer())
	}
	// The directory does not exist before the first such task.
	entries, _ := os.ReadDir(r.site.getPath(swarmDirectoryName))
	for _, entry := range entries {
		if taskID, _ := strconv.ParseUint(entry.Name(), 10, 64); hasLease && !r.isTaskRetained(taskID) {
			err = errors.Join(err, os.RemoveAll(string(r.site.getSwarmDirectory(taskID))))
		}
	}
	if err != nil {
		r.site.Logger.Warn("cannot maintain the sockets of the Swarm API; retrying", "error", err)
	}
	return taskIDs
}

// ApplySwarmView implements swarmapi.Consumer.
func (r *Router) ApplySwarmView(taskID uint64, view []byte, readAt time.Time) error {
	if err := r.site.getSwarmDirectory(taskID).StoreView(view, readAt); err != nil || view == nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if task := r.tasks[taskID]; task != nil {
		r.setTask(taskID, task)
	}
	return nil
}

// GetSwarmViewAge implements swarmapi.Consumer.
func (r *Router) GetSwarmViewAge() (age time.Duration, found bool) {
	for _, taskID := range r.listSwarmTasks() {
		age, found = max(age, r.site.getSwarmDirectory(taskID).GetViewAge()), true
	}
	return age, found
}

// loadSwarmViews reads the stored view of each changed task, so a restarted agent keeps its destinations without a quorum. The caller
// holds the mutex.
func (r *Router) loadSwarmViews() {
	r.pending.swarmViews = map[uint64]*workerpb.SwarmView{}
	for taskID, task := range r.pending.tasks {
		var routes [][]byte
		if task != nil && task.HasSwarmAPI {
			view, err := r.site.getSwarmDirectory(taskID).LoadView()
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				r.site.Logger.Warn("cannot read the stored view of the Swarm API", "task", taskID, "error", err)
			}
			for _, node := range view.GetNodes() {
				routes = append(routes, node.Route)
			}
			r.pending.swarmViews[taskID] = view
		}
		r.routeTable.SetSwarmRoutes(taskID, routes, time.Now())
	}
}

func (d *dataPath) planSwarmViews(changes inputs) {
	for taskID, task := range changes.tasks {
		if view := changes.swarmViews[taskID]; view != nil {
			d.planner.planSwarmView(taskID, task, view)
			requestBalancedServices(d.site.getResolver(), view)
		} else {
			d.planner.elements.replace(swarmViewOwner(taskID), nil)
		}
	}
}

// requestBalancedServices follows the services to whose virtual addresses Traefik connects. On a large network, the router
// otherwise translates only the addresses of names that a task has resolved.
//
// A view can have more such services than a worker can follow. Their tenants then take turns, and tasks keep room for their own requests.
func requestBalancedServices(requests resolver.Directory, view *workerpb.SwarmView) {
	room, nameCounts := resolver.MaxRequests-spareRequestCount/2-len(requests.ListRequests()), map[string]int{}
	for _, name := range discovery.OrderFairly(listBalancedNames(view), nil) {
		if nameCounts[name.Scope]++; nameCounts[name.Scope] <= maxRequestedNames && room > 0 && !requests.HasRequest(name) {
			// After a failure, the next change of the view repeats the request.
			_, _ = requests.AddRequest(name)
			room--
		}
	}
}

func listBalancedNames(view *workerpb.SwarmView) (names []directory.Selection) {
	for _, service := range view.Services {
		if slices.ContainsFunc(service.Labels, selectsVirtualAddress) {
			for _, network := range service.Networks {
				name := directory.Selection{Scope: network, Name: strings.ToLower(service.Name)}
				if slices.Contains(service.GuestNetworks, network) {
					name = directory.Selection{Scope: directory.GetGuestScope(network), Name: directory.FormatGuestName(name.Name)}
				}
				names = append(names, name)
			}
		}
	}
	return names
}

func selectsVirtualAddress(label *api.Label) bool {
	isEnabled, _ := strconv.ParseBool(label.Value)
	return isEnabled && (strings.EqualFold(label.Key, "traefik.swarm.lbswarm") || strings.EqualFold(label.Key, "traefik.docker.lbswarm"))
}

func (p *planner) planSwarmView(taskID uint64, task *localTask, view *workerpb.SwarmView) {
	// This is no valid name of a network. It has the address instead of the ID, which bounds planner.networkIDs.
	network := "/swarm-api/" + task.Address.String()
	membership := nftables.Element{Set: "memberships", Key: fmt.Sprintf("%s . %d", task.Address, task.countMemberships()-1)}
	elements := elementMap{membership: strconv.Itoa(p.getNetworkID(network))}
	for _, target := range view.Tasks {
		if target.Address != 0 {
			e := endpoint{taskID: target.Id, address: ConvertAddress(target.Address)}
			elements[p.getPeerElement(network, e.address)] = ""
			addSentTag(elements, e)
		}
	}
	p.elements.replace(swarmViewOwner(taskID), elements)
}

// countMemberships returns the number of the task's networks, including that of its Swarm view.
func (a *Attachment) countMemberships() int {
	if a.HasSwarmAPI {
		return len(a.Networks) + 1
	}
	return len(a.Networks)
}
