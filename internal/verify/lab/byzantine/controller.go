// Package byzantine makes a real manager Byzantine, for tests. It wraps the manager's network and clock, and signs with
// the keys in the manager's key directory. It sends only on the streams that the manager itself has open.
//
// Every behavior also withholds the help whose absence nobody can attribute: see omissionFault.
package byzantine

import (
	"context"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/adversary"
	"github.com/quorate/quorate/internal/wire/transport"
)

// Config configures a Controller.
type Config struct {
	// Network is the real network.
	Network transport.Network
	// KeyDirectory is that of the wrapped manager. The Controller only reads it.
	KeyDirectory string
	// Operators, the busiest first, are those whose commands CustomStrategy can delay. Its colluding client uses the
	// key of the last one.
	Operators []Operator
	// RecordColludingCommand is optional. It gets the ID of each command that this client sends.
	RecordColludingCommand func(certificate.Hash)
}

// Operator is a sender of commands.
type Operator struct {
	Key *certificate.PrivateKey
	// Region is the index of the region of its client.
	Region int
}

// Controller controls what one manager sends and receives. It starts Honest, and is safe for concurrent use.
type Controller struct {
	config            Config
	assignmentUpdates assignmentRecorder
	// streams has a *stream key for each open stream whose greeting has been sent.
	streams sync.Map
	// mode is replaced, under modeMutex, when the behavior or the epoch changes.
	mode      atomic.Pointer[mode]
	modeMutex sync.Mutex

	// startBackgroundTask runs task until Serve ends. Only handleTick may call it.
	startBackgroundTask func(task func(context.Context))

	countMutex sync.Mutex
	counts     map[Action]uint64
}

// mode is one behavior in one epoch.
type mode struct {
	behavior  Behavior
	startedAt time.Time
	epoch     *epoch
	// strategy is nil if the behavior is Honest or the manager has never been a member.
	strategy strategy
	// ctx ends when the mode is replaced.
	ctx    context.Context
	cancel context.CancelFunc
}

// New returns a Controller for the manager whose keys and trust chain are in config.KeyDirectory.
func New(config Config) (*Controller, error) {
	current, err := loadEpoch(config.KeyDirectory, nil)
	if err != nil {
		return nil, err
	}
	l := &Controller{config: config, counts: map[Action]uint64{}}
	l.replaceMode(Behavior{}, current)
	return l, nil
}

// SetBehavior switches to behavior, which lasts across epochs. Setting the current behavior changes nothing.
func (l *Controller) SetBehavior(behavior Behavior) error {
	if err := behavior.validate(); err != nil {
		return err
	}
	l.modeMutex.Lock()
	defer l.modeMutex.Unlock()
	if current := l.mode.Load(); current.behavior != behavior {
		l.replaceMode(behavior, current.epoch)
	}
	return nil
}

func (l *Controller) replaceMode(behavior Behavior, current *epoch) {
	next := &mode{behavior: behavior, startedAt: time.Now(), epoch: current}
	next.ctx, next.cancel = context.WithCancel(context.Background())
	if behavior.Name != Honest && current.signer != nil {
		filter := adversary.NewFilter(behavior.buildConsensusStrategy(current.signer.Index), current.signer, next.startedAt)
		next.strategy = strategyConstructors[behavior.Name](omissionFault{faulty: l, mode: next, epoch: current, filter: &lockedFilter{Filter: filter}})
	}
	if previous := l.mode.Swap(next); previous != nil {
		previous.cancel()
	}
}

// followEpoch returns the mode, after reloading the keys if the manager has entered a later epoch. The manager saves
// a reconfiguration before it uses it, so a failed reload is an I/O error, and the next message repeats it.
func (l *Controller) followEpoch(number uint64) *mode {
	if current := l.mode.Load(); number <= current.epoch.number {
		return current
	}
	l.modeMutex.Lock()
	defer l.modeMutex.Unlock()
	if current := l.mode.Load(); number > current.epoch.number {
		if next, err := loadEpoch(l.config.KeyDirectory, current.epoch); err == nil && next.number > current.epoch.number {
			l.replaceMode(current.behavior, next)
		}
	}
	return l.mode.Load()
}

// Now is the wall clock to give to the manager.
func (l *Controller) Now() time.Time {
	now, current := time.Now(), l.mode.Load()
	if current.behavior.Name != SkewClock {
		return now
	}
	l.countAction(SkewedClockReadings, 1)
	if now.Sub(current.startedAt)/clockSkewPeriod%2 == 0 {
		return now.Add(clockSkew)
	}
	return now.Add(-clockSkew)
}

// GetCounts returns how often the Controller has taken each action since New.
func (l *Controller) GetCounts() map[Action]uint64 {
	l.countMutex.Lock()
	defer l.countMutex.Unlock()
	return maps.Clone(l.counts)
}

func (l *Controller) countAction(action Action, count int) {
	l.countMutex.Lock()
	defer l.countMutex.Unlock()
	l.counts[action] += uint64(count)
}

// Network is the network to give to the manager. The Controller sends unprompted messages only while Serve runs.
func (l *Controller) Network() transport.Network { return network{l} }

type network struct{ faulty *Controller }

func (n network) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	inner, err := n.faulty.config.Network.Dial(ctx, address, channel, key)
	if err != nil {
		return nil, err
	}
	return newStream(inner, n.faulty, channel), nil
}

func (n network) Serve(ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler transport.Handler) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.faulty.startBackgroundTask = func(task func(context.Context)) { group.Go(func() { task(ctx) }) }
	group.Go(func() { n.faulty.runTicker(ctx) })
	return n.faulty.config.Network.Serve(ctx, listener, getKey, func(ctx context.Context, channel transport.Channel, inner transport.Stream) {
		wrapped := newStream(inner, n.faulty, channel)
		defer wrapped.cancel()
		defer n.faulty.assignmentUpdates.removeStream(wrapped)
		handler(ctx, channel, wrapped)
	})
}

func (l *Controller) runTicker(ctx context.Context) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-ticker.C:
			if current := l.mode.Load().strategy; current != nil {
				current.handleTick(now)
			}
		}
	}
}
