package overlay

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

// A task may start with an outdated copy of the directory (refresh.go), but not without a copy: its names would not resolve, and its
// connections to other workers would fail at once.

// plannedState is the part of the data path's inputs that tasks wait for.
type plannedState struct {
	view        discovery.View
	hasOwnRoute bool
}

// hasUsableOwnRoute reports whether the routes have this worker, with its key if the tunnel needs one. A worker states that key after
// its join, and can get tasks meanwhile.
func (ps *peerSet) hasUsableOwnRoute() bool {
	if ps.own == nil || ps.settings.GetTunnel() != api.TunnelKind_TUNNEL_KIND_WIREGUARD {
		return ps.own != nil
	}
	key := ps.site.privateKey.PublicKey()
	return bytes.Equal(ps.own.Tunnel.GetPublicKey(), key[:])
}

// findMissingPrerequisite describes the first thing that the task lacks, or returns "".
func (s plannedState) findMissingPrerequisite(task *Attachment) string {
	if !s.hasOwnRoute && (len(task.Networks) > 0 || task.HasIngressPorts) {
		return "the worker's own route with its tunnel key"
	}
	for _, scope := range task.listFollowedScopes(s.view) {
		for _, selection := range listScopeSelections(s.view, scope) {
			if _, isFetched := s.view[selection]; !isFetched {
				return "the names of the network " + scope
			}
		}
	}
	return ""
}

// WaitForPrerequisites returns when the router has the networks and the tunnel that task needs. AddTask has got task.
// An offline restart continues with the copies that its earlier run had, because no manager can send another.
func (r *Router) WaitForPrerequisites(ctx context.Context, task *Attachment) error {
	findMissing := func() string {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if !r.hasPoller || task.IsRestart {
			return ""
		}
		if index := slices.IndexFunc(r.uncheckedNetworks, task.isMemberOf); index >= 0 {
			return "the guests of the network " + r.uncheckedNetworks[index]
		}
		return r.planned.findMissingPrerequisite(task)
	}
	warningTimer := time.AfterFunc(problemDelay, func() {
		r.site.Logger.Warn("a task waits for the managers' directory", "service", task.Service, "missing", findMissing())
	})
	defer warningTimer.Stop()
	r.plannedChanged.WaitUntil(ctx, func() bool { return findMissing() == "" })
	if ctx.Err() != nil {
		return fmt.Errorf("wait for the task's networks: %w", ctx.Err())
	}
	return nil
}
