package overlay

import (
	"context"
	"encoding/json"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/internal/async/wait"
)

// hostLookups resolves the host names of workers in the background, so that a slow DNS server delays no endpoint.
// WireGuard authenticates its peers, so a false address only makes one unreachable.
type hostLookups struct {
	// path is a cache of the results, with which a restarted agent keeps its peers.
	path      string
	requested wait.Signal

	mutex      sync.Mutex
	hosts      map[string]*hostState
	hasChanges bool
}

type hostState struct {
	Address netip.Addr `json:"address"`
	// isPeriodic is set if the name is resolved every vxlanLookupInterval, and isSuspect if its worker is unreachable.
	isPeriodic, isSuspect, hasFailed bool
	attemptedAt                      time.Time
	retryInterval                    time.Duration
}

func newHostLookups(path string) *hostLookups {
	l := &hostLookups{path: path, requested: wait.NewSignal(), hosts: map[string]*hostState{}}
	var cached map[string]hostState
	if encoded, err := os.ReadFile(path); err == nil && json.Unmarshal(encoded, &cached) == nil {
		for host, state := range cached {
			l.hosts[host] = &hostState{Address: state.Address, attemptedAt: time.Now()}
		}
	}
	return l
}

// setHosts replaces the names to resolve. The values say which ones are resolved periodically.
func (l *hostLookups) setHosts(hosts map[string]bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for host := range l.hosts {
		if _, isKept := hosts[host]; !isKept {
			delete(l.hosts, host)
		}
	}
	for host, isPeriodic := range hosts {
		if literal, _ := netip.ParseAddr(host); literal.Is4() {
			continue
		}
		if l.hosts[host] == nil {
			l.hosts[host] = &hostState{}
			l.requested.Notify()
		}
		l.hosts[host].isPeriodic = isPeriodic
	}
}

// getAddress returns an invalid address if host has never been resolved.
func (l *hostLookups) getAddress(host string) netip.Addr {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if state := l.hosts[host]; state != nil {
		return state.Address
	}
	literal, _ := netip.ParseAddr(host)
	return literal
}

// hasFailed reports whether every lookup of host has failed.
func (l *hostLookups) hasFailed(host string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.hosts[host]
	return state != nil && state.hasFailed && !state.Address.IsValid()
}

// markSuspect asks for another lookup of host, whose worker may have moved.
func (l *hostLookups) markSuspect(host string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if state := l.hosts[host]; state != nil {
		state.isSuspect = true
	}
}

// takeChange reports whether an address has changed since the last call.
func (l *hostLookups) takeChange() (hasChanges bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hasChanges, l.hasChanges = l.hasChanges, false
	return hasChanges
}

func (l *hostLookups) listDueHosts(now time.Time) (hosts []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for host, state := range l.hosts {
		age := now.Sub(state.attemptedAt)
		needsRetry := (!state.Address.IsValid() && age >= state.retryInterval) ||
			(state.isSuspect && age >= max(state.retryInterval, minSuspectLookupInterval))
		if !needsRetry && (!state.isPeriodic || age < vxlanLookupInterval) {
			continue
		}
		if age > 2*maxLookupInterval {
			state.retryInterval = 0
		}
		state.attemptedAt, state.retryInterval = now, min(
			max(2*state.retryInterval, minLookupInterval),
			maxLookupInterval,
		)
		state.isSuspect, hosts = false, append(hosts, host)
	}
	return hosts
}

// run notifies changed of new addresses, until ctx ends.
func (l *hostLookups) run(ctx context.Context, changed wait.Signal) {
	for ctx.Err() == nil {
		var lookups errgroup.Group
		lookups.SetLimit(maxConcurrentLookups)
		hosts := l.listDueHosts(time.Now())
		for _, host := range hosts {
			lookups.Go(func() error {
				// A failure shows as the lack of an address.
				addresses, _ := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
				l.storeResult(host, addresses)
				return nil
			})
		}
		_ = lookups.Wait()
		if len(hosts) > 0 {
			l.saveCache()
			changed.Notify()
		}
		select {
		case <-ctx.Done():
		case <-l.requested:
		case <-time.After(minLookupInterval):
		}
	}
}

func (l *hostLookups) storeResult(host string, addresses []netip.Addr) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.hosts[host]
	if state == nil {
		return
	}
	state.hasFailed = len(addresses) == 0
	if !state.hasFailed {
		address := slices.MinFunc(addresses, netip.Addr.Compare).Unmap()
		state.Address, l.hasChanges = address, l.hasChanges || address != state.Address
	}
}

func (l *hostLookups) saveCache() {
	l.mutex.Lock()
	encoded, err := json.Marshal(l.hosts)
	l.mutex.Unlock()
	if err == nil {
		// Without the cache, the next agent resolves the names again.
		_ = os.WriteFile(l.path, encoded, 0o600)
	}
}
