package overlay

import (
	"context"

	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

// GetRuntimeDirectory implements discovery.DataPath.
func (r *Router) GetRuntimeDirectory() string { return r.site.getPath("") }

// TakeRefreshes implements discovery.DataPath.
func (r *Router) TakeRefreshes() (refreshes []discovery.Refresh) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	refreshes, r.refreshes, r.hasPoller = r.refreshes, nil, true
	return refreshes
}

// requestRefreshes asks for copies of networks that have the services of a new task's own deploy. The caller holds the
// mutex.
func (r *Router) requestRefreshes(networks []string) (refreshes []discovery.Refresh) {
	if !r.hasPoller {
		return nil
	}
	for _, network := range networks {
		refreshes = append(refreshes, discovery.Refresh{Selection: directory.Selection{Scope: network}, Done: make(chan struct{})})
	}
	if r.view == nil {
		refreshes = append(refreshes, discovery.Refresh{Selection: routesSelection, Done: make(chan struct{})})
	}
	if len(refreshes) > 0 {
		r.refreshes = append(r.refreshes, refreshes...)
		r.selectionsChanged.Notify()
	}
	return refreshes
}

// waitForRefreshes returns the version that has the copies for task, which was added at version. After refreshTimeout,
// the task starts with the copies that the worker has.
func (r *Router) waitForRefreshes(ctx context.Context, task *localTask, version uint64) uint64 {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	for _, refresh := range task.refreshes {
		select {
		case <-refresh.Done:
		case <-ctx.Done():
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(task.refreshes) == 0 && !task.HasIngressPorts {
		return version
	}
	return max(version, r.viewVersion)
}
