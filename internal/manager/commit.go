package manager

import (
	"context"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/pool"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/state"
)

// queuedCommit is a committed block, or an installed state if effects is nil.
type queuedCommit struct {
	state       *state.State
	effects     *blockEffects
	block       committedBlock
	committedAt time.Time
}

// commitQueue moves commits off the replica's goroutine.
type commitQueue struct {
	mutex   sync.Mutex
	commits []queuedCommit
}

func (q *commitQueue) push(commit queuedCommit) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.commits = append(q.commits, commit)
}

func (q *commitQueue) drain() []queuedCommit {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	commits := q.commits
	q.commits = nil
	return commits
}

func (a application) Install(root *blockState, commit *api.CommitCertificate, checkpoint certificate.Checkpoint) {
	installed := root.state
	a.committedLargeBytes.Store(root.largeBytes)
	a.states.Retain(checkpoint.Height, installed, 0, time.Now())
	a.states.Publish(&statestore.Committed{State: installed, Checkpoint: checkpoint, Certificate: commit})
	a.commits.push(queuedCommit{state: installed})
	a.archive.Missing.Notify()
	a.receiptSignal.Notify()
	a.dispatcher.PushToAllWorkers(installed)
}

// Commit publishes the state after blocks, and queues the workers whose assignments they changed. It runs on the
// replica's goroutine, and leaves the receipts to runReceiptLoop.
func (a application) Commit(blocks []committedBlock) {
	now := time.Now()
	for _, block := range blocks {
		taskChangeCount := 0
		if executed := block.Execution.Effects; executed != nil {
			a.archive.Add(executed.effects.SealedSegments)
			taskChangeCount = len(executed.effects.TaskChanges)
		}
		a.states.Retain(block.Checkpoint.Height, block.Execution.State.state, taskChangeCount, now)
	}
	last := blocks[len(blocks)-1]
	a.committedLargeBytes.Store(last.Execution.State.largeBytes)
	a.states.Publish(&statestore.Committed{State: last.Execution.State.state, Checkpoint: last.Checkpoint, Certificate: last.Proof.Certificate})
	for _, block := range blocks {
		// A descendant of the block that ends an epoch executes nothing, and has no effects.
		if executed := block.Execution.Effects; executed != nil {
			a.commits.push(queuedCommit{block.Execution.State.state, executed, block, now})
			a.dispatcher.QueueChangedWorkers(executed.effects.ChangedWorkers, block.Execution.State.state.Fleet().CountWorkers())
		}
	}
	a.dispatcher.PushQueued()
	a.receiptSignal.Notify()
}

// runReceiptLoop sends receipts. It also closes the streams that a commit has made invalid, after their receipts.
func (m *Manager) runReceiptLoop(ctx context.Context) {
	var epoch uint64
	for m.receiptSignal.Wait(ctx) {
		trust := m.replica.GetStatus().Trust
		mustRecheckStreams := trust.Current().Epoch() != epoch
		epoch = trust.Current().Epoch()
		for _, commit := range m.commits.drain() {
			if commit.effects == nil {
				m.pool.Install(commit.state)
				mustRecheckStreams = true
				continue
			}
			m.finishCommit(commit)
			mustRecheckStreams = mustRecheckStreams || commit.effects.effects.AccessRevoked
		}
		if mustRecheckStreams {
			m.verifiers.verifiers.Clear()
			m.dispatcher.PushRevocations()
			m.closeInvalidStreams(trust)
		} else if m.dispatcher.HasRevokedLogReaders() {
			m.dispatcher.PushRevocations()
		}
		if committed := m.states.GetLatest(); m.witness.HasUnsettledWorkers() || committed != nil && m.witness.HasWaitingConditions(committed.State) {
			m.reportSignal.Notify()
		}
	}
}

// finishCommit passes a committed block to the pool, which sends its receipts, and then to the metrics and OnCommit.
func (m *Manager) finishCommit(commit queuedCommit) {
	effects := commit.effects.effects
	m.pool.Commit(pool.Block{State: commit.state, Commands: commit.effects.block.Commands, Effects: effects, Proof: commit.block.Proof}, time.Now())
	m.metrics.recordBlock(effects)
	m.dispatcher.RecordLogGrants(effects.Results)
	m.pool.SetClockLead(commit.state.GetClockLeadMs(m.replica.GetStatus().Index))
	if m.config.OnCommit != nil {
		m.config.OnCommit(Commit{
			Checkpoint: commit.block.Checkpoint, Effects: effects, PayloadBytes: commit.block.PayloadBytes,
			ExecutionStartedAt: commit.effects.startedAt, ExecutionFinishedAt: commit.effects.finishedAt, CommittedAt: commit.committedAt,
		})
	}
}

// closeInvalidStreams ends the streams of revoked keys, and those bound to this manager's key of an epoch that trust
// has left.
func (m *Manager) closeInvalidStreams(trust *certificate.Trust) {
	for _, client := range m.clients.list() {
		if !m.canSignCommands(client.stream.PeerKey()) {
			client.stream.Close()
		} else if client.epoch < trust.Current().Epoch() {
			client.endEpoch(trust)
		}
	}
	m.dispatcher.CloseInvalidStreams(trust)
}
