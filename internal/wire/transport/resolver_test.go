package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// nameServerTimeout is how long the system's resolver waits for a name server that is down.
	nameServerTimeout = 5*time.Second + time.Millisecond
	testDialTimeout   = 5 * time.Second
	// unresponsiveIP drops connection attempts, and refusingIP refuses them.
	unresponsiveIP, refusingIP = "192.0.2.8", "192.0.2.9"
)

type lookupResult struct {
	delay time.Duration
	ips   []string
	err   error
}

type fakeConnection struct {
	net.Conn
	address string
}

// newFakeResolver returns a resolver whose lookups return the current value of result.
func newFakeResolver(t *testing.T, initial lookupResult) (_ *resolver, result *atomic.Pointer[lookupResult]) {
	r, result := newResolver(), new(atomic.Pointer[lookupResult])
	result.Store(&initial)
	r.lookUpHost = func(ctx context.Context, _ string) ([]string, error) {
		current := result.Load()
		select {
		case <-time.After(current.delay):
			return current.ips, current.err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	r.dialIP = func(ctx context.Context, address string) (net.Conn, error) {
		switch host, _, _ := net.SplitHostPort(address); host {
		case unresponsiveIP:
			<-ctx.Done()
			return nil, ctx.Err()
		case refusingIP:
			return nil, net.ErrClosed
		}
		return fakeConnection{address: address}, nil
	}
	t.Cleanup(func() { time.Sleep(lookupTimeout) })
	return r, result
}

func dialByName(r *resolver) (address string, duration time.Duration, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), testDialTimeout)
	defer cancel()
	startedAt := time.Now()
	connection, err := r.dial(ctx, "manager.test:7400")
	if err != nil {
		return "", time.Since(startedAt), err
	}
	return connection.(fakeConnection).address, time.Since(startedAt), nil
}

func expectDial(t *testing.T, r *resolver, expectedAddress string, expectedDuration time.Duration) {
	t.Helper()
	address, duration, err := dialByName(r)
	require.NoError(t, err)
	require.Equal(t, expectedAddress, address)
	require.Equal(t, expectedDuration, duration)
}

func TestLookupOutlivesTheDialThatBeganIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, result := newFakeResolver(t, lookupResult{delay: nameServerTimeout, ips: []string{"192.0.2.1"}})
		_, _, err := dialByName(r)
		require.ErrorContains(t, err, "lookup manager.test: no response from a name server yet")
		time.Sleep(time.Second)

		result.Store(&lookupResult{delay: nameServerTimeout, ips: []string{"192.0.2.2"}})
		expectDial(t, r, "192.0.2.1:7400", 0)
		time.Sleep(nameServerTimeout + time.Second)
		expectDial(t, r, "192.0.2.2:7400", 0)
	})
}

func TestLastAddressesServeOnlyWhileLookupsAreSlowOrFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, result := newFakeResolver(t, lookupResult{ips: []string{"192.0.2.1"}})
		expectDial(t, r, "192.0.2.1:7400", 0)
		result.Store(&lookupResult{delay: time.Millisecond, ips: []string{"2001:db8::2"}})
		expectDial(t, r, "[2001:db8::2]:7400", time.Millisecond)
		result.Store(&lookupResult{err: &net.DNSError{IsTemporary: true}})
		expectDial(t, r, "[2001:db8::2]:7400", 0)
		result.Store(&lookupResult{err: &net.DNSError{Err: "no such host", IsNotFound: true}})
		_, _, err := dialByName(r)
		require.ErrorContains(t, err, "no such host")

		result.Store(&lookupResult{ips: []string{"192.0.2.3"}})
		expectDial(t, r, "192.0.2.3:7400", 0)
		result.Store(&lookupResult{delay: time.Hour})
		expectDial(t, r, "192.0.2.3:7400", slowLookupDuration)
		time.Sleep(lookupTimeout)
		expectDial(t, r, "192.0.2.3:7400", 0)
	})
}

func TestDialTriesEveryAddressOfAName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, result := newFakeResolver(t, lookupResult{ips: []string{unresponsiveIP, refusingIP, "192.0.2.1", "192.0.2.2"}})
		expectDial(t, r, "192.0.2.1:7400", nextAddressDelay)
		result.Store(&lookupResult{ips: []string{refusingIP, unresponsiveIP}})
		_, _, err := dialByName(r)
		require.ErrorIs(t, err, net.ErrClosed)
	})
}
