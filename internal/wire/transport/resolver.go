package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
)

// AddressResolver is implemented by a Network that may have to look up host names.
type AddressResolver interface {
	// ResolveAddress blocks until Dial has an IP address for address, the lookup has failed or ctx has ended.
	ResolveAddress(ctx context.Context, address string) error
}

func (n *network) ResolveAddress(ctx context.Context, address string) error {
	if n.resolver == nil {
		return nil
	}
	_, err := n.resolver.resolveAddress(ctx, address)
	return err
}

// resolver opens TCP connections to host names. The system's resolver waits 5 s for each name server that is down,
// which is as long as a dial may take. So a lookup outlives the dial that began it, and its result serves later dials.
type resolver struct {
	lookUpHost func(ctx context.Context, host string) ([]string, error)
	dialIP     DialFunc

	mutex sync.Mutex
	hosts map[string]*hostRecord
}

// hostRecord holds the result of the last lookup of one name.
type hostRecord struct {
	// ips outlast a failed lookup, unless it says that the name does not exist.
	ips     []string
	err     error
	wasSlow bool
	// lookupDone is nil unless a lookup is running. Dials wait for that lookup until waitEndsAt before they use ips.
	lookupDone chan struct{}
	waitEndsAt time.Time
}

func newResolver() *resolver {
	return &resolver{
		lookUpHost: net.DefaultResolver.LookupHost,
		dialIP: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
		hosts: map[string]*hostRecord{},
	}
}

// resolveAddress returns address with each IP address of its host, of which there is at least one.
func (r *resolver) resolveAddress(ctx context.Context, address string) (addresses []string, _ error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{address}, nil
	}
	record := r.startLookup(host)
	var waitEnded <-chan time.Time
	if len(record.ips) > 0 {
		waitEnded = time.After(time.Until(record.waitEndsAt))
	}
	select {
	case <-record.lookupDone:
		r.mutex.Lock()
		record = *r.hosts[host]
		r.mutex.Unlock()
	case <-waitEnded:
	case <-ctx.Done():
		return nil, fmt.Errorf("lookup %s: no response from a name server yet: %w", host, ctx.Err())
	}
	if len(record.ips) == 0 {
		return nil, record.err
	}
	for _, ip := range record.ips {
		addresses = append(addresses, net.JoinHostPort(ip, port))
	}
	return addresses, nil
}

// startLookup starts a lookup of host unless one is running, and returns a copy of its record.
func (r *resolver) startLookup(host string) hostRecord {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.hosts[host]
	if record == nil {
		record = &hostRecord{}
		r.hosts[host] = record
	}
	if record.lookupDone == nil {
		record.lookupDone, record.waitEndsAt = make(chan struct{}), time.Now()
		if !record.wasSlow {
			record.waitEndsAt = record.waitEndsAt.Add(slowLookupDuration)
		}
		go r.runLookup(host, record)
	}
	return *record
}

func (r *resolver) runLookup(host string, record *hostRecord) {
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	ips, err := r.lookUpHost(ctx, host)
	if err == nil && len(ips) == 0 {
		err = &net.DNSError{Err: "no address", Name: host, IsNotFound: true}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if dnsError, isDNSError := errors.AsType[*net.DNSError](err); err == nil || isDNSError && dnsError.IsNotFound {
		record.ips = ips
	}
	record.err, record.wasSlow = err, time.Since(startedAt) >= slowLookupDuration
	close(record.lookupDone)
	record.lookupDone = nil
}

// dial is a DialFunc.
func (r *resolver) dial(ctx context.Context, address string) (net.Conn, error) {
	addresses, err := r.resolveAddress(ctx, address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	return r.dialFirstReachable(ctx, addresses)
}

// dialFirstReachable dials addresses[0]. If that fails or takes nextAddressDelay, it dials the others as well.
// It returns the first connection, or the error of addresses[0].
func (r *resolver) dialFirstReachable(ctx context.Context, addresses []string) (net.Conn, error) {
	if len(addresses) == 1 {
		return r.dialIP(ctx, addresses[0])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var fallback net.Conn
	var group sync.WaitGroup
	firstEnded := make(chan struct{})
	group.Go(func() {
		select {
		case <-firstEnded:
		case <-time.After(nextAddressDelay):
		}
		if ctx.Err() == nil {
			if fallback, _ = r.dialFirstReachable(ctx, addresses[1:]); fallback != nil {
				cancel()
			}
		}
	})
	connection, err := r.dialIP(ctx, addresses[0])
	if err == nil {
		cancel()
	}
	close(firstEnded)
	group.Wait()
	switch {
	case fallback == nil:
		return connection, err
	case err == nil:
		_ = connection.Close()
	}
	return fallback, nil
}
