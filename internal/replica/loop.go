package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// Run runs the replica until ctx ends. It fails only if the data directory cannot be opened at first. After a later
// disk failure the replica stops voting and reports why; it then reopens its files periodically, as a restart would.
// That also repairs a divergence of the state in memory. After a second one in a row it copies its peers' state, once.
func (r *Replica) Run(ctx context.Context) error {
	statistics := &consensus.Statistics{}
	divergenceCount, isReplacingState := 0, false
	for delay, isFirst := time.Duration(0), true; ; isFirst = false {
		startedAt := time.Now()
		loop := &eventLoop{replica: r, ctx: ctx, statistics: statistics}
		failure := loop.openNode(isReplacingState)
		if failure == nil {
			failure = loop.runNode()
		} else if isFirst {
			return failure
		}
		r.reportStop(failure)
		if failure == nil {
			return nil
		}
		if time.Since(startedAt) > maxExecutionRetryDelay {
			delay, divergenceCount = 0, 0
		}
		if isReplacingState = false; errors.Is(failure, consensus.ErrDiverged) {
			divergenceCount++
			isReplacingState = divergenceCount == 2
		}
		delay = computeReopenDelay(delay, failure)
		r.config.Logger.Error("the replica has stopped voting", "error", failure, "retry_after", delay)
		if wait.Sleep(ctx, delay) != nil {
			return nil
		}
	}
}

// computeReopenDelay returns the pause after failure. previousDelay is 0 for the first failure of a series.
func computeReopenDelay(previousDelay time.Duration, failure error) time.Duration {
	limit := maxReopenDelay
	if errors.Is(failure, consensus.ErrDiverged) || errors.Is(failure, consensus.ErrUnsupported) || errors.Is(failure, consensus.ErrPanicked) {
		limit = maxExecutionRetryDelay
	}
	return min(max(2*previousDelay, minReopenDelay), limit)
}

func (r *Replica) reportStop(failure error) {
	status := r.GetStatus()
	stopped := node.Status{Phase: node.PhaseFailed, Reason: "the manager is shutting down", Trust: status.Trust, Index: status.Index, EpochEnding: status.EpochEnding}
	if failure != nil {
		stopped.Reason = "the manager has stopped voting: " + failure.Error()
	}
	if r.storeStatus(stopped) {
		r.hooks.StatusChanged()
	}
}

// eventLoop owns one node from its opening to its stop, and is its node.Environment.
type eventLoop struct {
	replica    *Replica
	ctx        context.Context
	statistics *consensus.Statistics
	node       *node.Node
	mesh       *mesh
	// goroutines holds the background jobs and the dialers.
	goroutines sync.WaitGroup

	mutex sync.Mutex
	calls []func()
}

func (l *eventLoop) openNode(isReplacingState bool) (err error) {
	l.replica.isReplaying.Store(true)
	defer l.replica.isReplaying.Store(false)
	config := &l.replica.config
	l.node, err = node.Open(node.Config{
		FS: config.FS, DataDirectory: config.DataDirectory, Keys: keyDirectory{config.Keys}, Application: l.replica.application,
		Environment: l, Scheme: l.replica.signatures, Random: rand.Reader, Logger: config.Logger, Statistics: l.statistics,
		Tuning: config.Tuning, ReplaceState: isReplacingState, ArePayloadsChecked: true, Throttling: config.Throttling,
	}, time.Now())
	return err
}

// runNode returns the node's failure, or nil when the context ends.
func (l *eventLoop) runNode() error {
	var describedAt time.Time
	for l.ctx.Err() == nil && l.node.Err() == nil {
		l.followTrust()
		l.runCalls()
		resumeAt := l.mesh.deliverMessages(l.node)
		now := time.Now()
		wakeAt := l.node.Step(now)
		if now.Sub(describedAt) >= describeInterval {
			describedAt = now
			l.replica.description.Store(&description{
				status: l.node.Describe(), statistics: *l.statistics, trust: l.replica.GetStatus().Trust, congestedPeers: l.node.ListCongestedPeers(),
				isBackingOff:      l.node.IsBackingOff(),
				findReplacedIndex: l.replica.hooks.FindReplacedIndex, unreadableSnapshotCount: l.node.CountUnreadableSnapshots(),
			})
		}
		if !resumeAt.IsZero() && resumeAt.Before(wakeAt) {
			wakeAt = resumeAt
		}
		if !wakeAt.After(now) {
			continue
		}
		// After each Reset of a running timer, the runtime would scan all timers, of which every stream has two.
		select {
		case <-l.replica.wake:
		case <-time.After(time.Until(wakeAt)):
		case <-l.ctx.Done():
		}
	}
	l.replica.votesAtStop.Store(l.node.DescribeVotes())
	l.replica.mesh.Store(nil)
	if l.mesh != nil {
		l.mesh.close()
	}
	l.goroutines.Wait()
	if err := errors.Join(l.node.Flush(), l.node.Close()); err != nil {
		l.replica.config.Logger.Warn("closing the log failed", "error", err)
	}
	return l.node.Err()
}

// followTrust replaces all streams after a reconfiguration, because every manager then has a new key.
func (l *eventLoop) followTrust() {
	if status := l.replica.GetStatus(); l.mesh == nil || l.mesh.status.Trust != status.Trust {
		if l.mesh != nil {
			l.mesh.close()
		}
		l.mesh = openMesh(l, status, l.node.IsRetired())
		l.replica.mesh.Store(l.mesh)
	}
}

// postCall runs call on the event loop.
func (l *eventLoop) postCall(call func()) {
	l.mutex.Lock()
	l.calls = append(l.calls, call)
	l.mutex.Unlock()
	l.replica.NotifyWork()
}

func (l *eventLoop) runCalls() {
	l.mutex.Lock()
	calls := l.calls
	l.calls = nil
	l.mutex.Unlock()
	for _, call := range calls {
		call()
		l.followTrust()
	}
}

// Send implements node.Environment.
func (l *eventLoop) Send(peer int, message *peerpb.PeerMessage) {
	// The certificate is most of a ping, and the core repeats it with its votes. Each peer gets its own ping.
	if message.Ping != nil && l.node.ListCongestedPeers().Contains(peer) {
		message.Ping.Commit = nil
	}
	if l.mesh != nil {
		l.mesh.sendMessage(peer, message)
	}
}

// RunInBackground implements node.Environment.
func (l *eventLoop) RunInBackground(job func() (finish func())) {
	l.goroutines.Go(func() { l.postCall(job()) })
}

// PublishStatus implements node.Environment.
func (l *eventLoop) PublishStatus(status node.Status) {
	if l.replica.storeStatus(status) {
		l.replica.hooks.StatusChanged()
		l.replica.NotifyWork()
	}
}
