package manager

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/manager/report"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/roundtrip"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// blockState is the state that consensus keeps for each block.
type blockState struct {
	state *state.State
	// largeBytes is the size of the large commands in the block and its ancestors since the last snapshot that was read.
	largeBytes int64
}

// blockEffects is what the execution of a block passes on to its commit.
type blockEffects struct {
	block   state.Block
	effects *state.Effects
	// startedAt and finishedAt bound the validation and the execution.
	startedAt, finishedAt time.Time
}

type (
	blockExecution = consensus.Execution[*blockState, *blockEffects]
	committedBlock = consensus.Committed[*blockState, *blockEffects]
)

func newExecution(after *blockState) blockExecution {
	return blockExecution{
		State:           after,
		StateHash:       after.state.Hash(),
		AssignmentsRoot: after.state.AssignmentsRoot(),
		NextManagers:    after.state.NextManagers(),
	}
}

// application implements replica.Application, without exporting its methods from Manager.
type application struct{ *Manager }

func (a application) GetGenesisState() (*blockState, error) {
	genesis, err := a.loadGenesisState()
	if err != nil {
		return nil, err
	}
	return &blockState{state: genesis}, nil
}

func (a application) EnterEpoch(final *blockState, managers *certificate.Managers) *blockState {
	return &blockState{state: final.state.EnterEpoch(managers.Set()), largeBytes: final.largeBytes}
}

func (a application) WriteSnapshot(committed *blockState, writer io.Writer) error {
	// The snapshot replaces the blocks from which a restart would seal these segments again.
	if err := a.archive.Flush(); err != nil {
		return err
	}
	return committed.state.WriteSnapshot(&pausingWriter{output: writer, countRunnable: countRunnableGoroutines})
}

func (a application) ReadSnapshot(reader io.Reader, assignmentsRoot certificate.Hash) (blockExecution, error) {
	restored, err := state.ReadSnapshot(reader)
	if errors.Is(err, state.ErrOutdatedRelease) {
		return blockExecution{}, fmt.Errorf("%w: %w", consensus.ErrUnsupported, err)
	} else if err != nil {
		return blockExecution{}, err
	}
	return newExecution(&blockState{state: restored.MatchAssignmentsRoot(assignmentsRoot)}), nil
}

func (a application) HasWork(head *blockState) bool {
	parent := head.state
	if parent.HasWork() || a.pool.HasRunnable(parent, a.getBulkBudget(head)) {
		return true
	}
	return !a.reportPiggyback.IsWaiting() && a.reports.HasWork(parent, time.Now())
}

// ForwardWork leaves out the reports of peers: a faulty one could withhold its report from the leader alone, and so
// make it look idle. This manager's own report has gone to all peers.
func (a application) ForwardWork(parent *blockState, view uint64, now time.Time) (gossip []byte, oldest time.Time, found bool) {
	if a.getBulkBudget(parent) <= 0 {
		a.pool.RecordFullBulkWindow(now)
	}
	a.screenAsFollower(parent, now)
	commands, oldest := a.pool.ForwardToLeader(parent.state, view, now, parent.state.IsByteBudgetLow)
	if signed := a.signPendingCommands(parent.state, view); len(commands) > 0 || signed != nil {
		message := &statepb.Gossip{Timestamp: signed}
		message.Commands, message.AwaitedCommands = a.pool.OmitLeaderCopies(view, commands)
		gossip = api.Encode(message)
	}
	signedAt, isPending := a.reports.GetOwnArrival(parent.state)
	reportDueAt := signedAt.Add(report.MaxPiggybackDelay)
	if isPending && (oldest.IsZero() || reportDueAt.Before(oldest)) {
		oldest = reportDueAt
	}
	return gossip, oldest, !oldest.IsZero() || parent.state.HasWork()
}

func (a application) GetRoundTrips(committed *blockState) roundtrip.Matrix {
	return committed.state.GetRoundTrips()
}

func (a application) IsBelowLevel4(head *blockState) bool { return head.state.IsBelowLevel4() }

func (a application) IsBelowLevel5(head *blockState) bool { return head.state.IsBelowLevel5() }

func (a application) IsLearner(key certificate.PublicKey) bool {
	committed := a.states.GetLatest()
	return committed != nil && bytes.Equal(committed.State.Replacement().GetNewcomer().GetSigningKey(), key[:])
}

func (a application) FindReplacedIndex(epoch uint64) (index int, isKnown bool) {
	committed := a.states.GetLatest()
	if committed == nil {
		return 0, false
	}
	return committed.State.FindReplacedIndex(epoch)
}

func (a application) StatusChanged() {
	a.statusSignal.Notify()
	a.freshness.NotifyStatusChange()
	a.receiptSignal.Notify()
	a.reportSignal.Notify()
}
