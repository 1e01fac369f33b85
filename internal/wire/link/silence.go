package link

import (
	"context"
	"errors"
	"sync"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/transport"
)

// A silent concentrator may be frozen or cut off, or only overloaded. If its workers closed their connections, their handshakes, statuses
// and reads would keep it overloaded. A worker therefore keeps the connection while it searches for another path, and cancels the search
// when data arrives.

// errSilenceEnded is the cause with which data cancels a search.
var errSilenceEnded = errors.New("the silent concentrator has sent data")

// concentratorConnection is a connection to a concentrator.
type concentratorConnection struct {
	transport.Stream
	address string

	mutex sync.Mutex
	// search is nil unless a stream is being served. It returns when its context ends, or it has called abort.
	search func(ctx context.Context, abort func())
	// stopSearch is nil unless search is running.
	stopSearch func(cause error)
}

func (d *dialer) dialConcentrator(ctx context.Context, address string) (_ transport.Stream, err error) {
	connection := &concentratorConnection{address: address}
	ctx = transport.WithSilenceFunc(transport.WithConcentratorDial(ctx, d.index), connection.startSearch)
	connection.Stream, err = d.config.Network.Dial(ctx, address, d.config.Channel, d.key)
	return keepIfAccepted(connection, err)
}

// startSearch is a transport.SilenceFunc.
func (c *concentratorConnection) startSearch(abort func()) (onEnd func(hasData bool)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	search := c.search
	if search == nil {
		return nil
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	var running sync.WaitGroup
	running.Go(func() { search(ctx, abort) })
	c.stopSearch = func(cause error) {
		cancel(cause)
		running.Wait()
	}
	return c.endSearch
}

// endSearch returns when no search is running.
func (c *concentratorConnection) endSearch(hasData bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopSearch != nil {
		c.stopSearch(lo.Ternary(hasData, errSilenceEnded, nil))
		c.stopSearch = nil
	}
}

func (c *concentratorConnection) setSearch(search func(context.Context, func())) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.search = search
}

// watchSilence searches for another path whenever d.connection is to a concentrator and silent. Until stop has returned, the
// caller must use no other field of d than config, index and connection. d.replacement then has the path that was found, if any.
func (d *dialer) watchSilence(trust *certificate.Trust, report func(error)) (stop func()) {
	connection, isConcentrated := d.connection.(*concentratorConnection)
	if !isConcentrated {
		return func() {}
	}
	connection.setSearch(func(ctx context.Context, abort func()) {
		if d.replacement.stream != nil {
			return
		}
		if d.searchReplacement(ctx, trust, report) {
			abort()
		} else if errors.Is(context.Cause(ctx), errSilenceEnded) {
			// Otherwise the next search would continue this one, and begin with the fallbacks.
			d.outage = outage{}
			d.concentrators.startRound(connection.address)
		}
	})
	return func() {
		connection.setSearch(nil)
		connection.endSearch(false)
	}
}

// searchReplacement reports whether it has set d.replacement before ctx has ended.
func (d *dialer) searchReplacement(ctx context.Context, trust *certificate.Trust, report func(error)) (isFound bool) {
	if d.config.HasLateReplies != nil && d.config.HasLateReplies(d.index) && wait.Sleep(ctx, congestedSearchDelay) != nil {
		return false
	}
	for backoff := minBackoff; ; backoff *= 2 {
		path := d.dialAnyPath(ctx, trust)
		if path.err == nil {
			d.replacement = path
			return true
		}
		if ctx.Err() != nil {
			return false
		}
		report(path.err)
		if backoff = d.limitBackoff(backoff, path.err); !sleepWithJitter(ctx, backoff) {
			return false
		}
	}
}

// takeReplacement returns a handshake without a stream if no search has found one.
func (d *dialer) takeReplacement() (path handshake) {
	path, d.replacement = d.replacement, handshake{}
	return path
}
