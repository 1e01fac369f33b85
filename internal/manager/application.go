package manager

import (
	"bytes"
	"io"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/replica"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// blockState is the replica.State of a manager.
type blockState struct {
	state *state.State
	// saturatedSigners had as many commands in the block as an honest leader includes.
	saturatedSigners []certificate.PublicKey
	isFull           bool
}

func getState(opaque replica.State) *state.State { return opaque.(*blockState).state }

// blockEffects is the replica.Execution.Effects of a manager.
type blockEffects struct {
	block   state.Block
	effects *state.Effects
}

func newExecution(after *blockState) replica.Execution {
	return replica.Execution{
		State:           after,
		StateHash:       after.state.Hash(),
		AssignmentsRoot: after.state.AssignmentsRoot(),
		NextManagers:    after.state.NextManagers(),
	}
}

// application implements replica.Application, without exporting its methods from Manager.
type application struct{ *Manager }

func (a application) GetGenesisState() (replica.State, error) {
	genesis, err := a.loadGenesisState()
	if err != nil {
		return nil, err
	}
	return &blockState{state: genesis}, nil
}

func (a application) EnterEpoch(reconfiguration replica.State, managers *certificate.Managers) replica.State {
	return &blockState{state: getState(reconfiguration).EnterEpoch(managers.Set())}
}

func (a application) WriteSnapshot(opaque replica.State, writer io.Writer) error {
	// The snapshot replaces the blocks from which a restart would seal these segments again.
	if err := a.archive.Flush(); err != nil {
		return err
	}
	return getState(opaque).WriteSnapshot(pausingWriter{writer})
}

// pausingWriter releases its processor after each write. All managers write their snapshots at the same height, and
// the runtime polls the network promptly only on an idle processor.
type pausingWriter struct{ output io.Writer }

func (w pausingWriter) Write(data []byte) (int, error) {
	defer time.Sleep(snapshotWritePause)
	return w.output.Write(data)
}

func (a application) ReadSnapshot(reader io.Reader) (replica.Execution, error) {
	restored, err := state.ReadSnapshot(reader)
	if err != nil {
		return replica.Execution{}, err
	}
	return newExecution(&blockState{state: restored}), nil
}

func (a application) HasWork(opaque replica.State) bool {
	parent := getState(opaque)
	return parent.HasWork() || a.pool.HasRunnable(parent) || a.reports.hasWork(parent, time.Now())
}

// ForwardWork leaves out the reports of peers: a faulty one could withhold its report from the leader alone, and so
// make it look idle. This manager's own report has gone to all peers.
func (a application) ForwardWork(opaque replica.State, view uint64, now time.Time) (gossip []byte, oldest time.Time, found bool) {
	parent := opaque.(*blockState)
	commands, oldest := a.pool.ForwardToLeader(parent.state, view, now, func(signer certificate.PublicKey) bool {
		return parent.isFull || slices.Contains(parent.saturatedSigners, signer) || parent.state.IsByteBudgetLow(signer)
	})
	if len(commands) > 0 {
		gossip = api.Encode(&statepb.Gossip{Commands: commands})
	}
	if signedAt, isPending := a.reports.getOwnArrival(parent.state); isPending && (oldest.IsZero() || signedAt.Before(oldest)) {
		oldest = signedAt
	}
	return gossip, oldest, !oldest.IsZero() || parent.state.HasWork()
}

func (a application) AllowsPipelining(parent replica.State) bool { return !getState(parent).IsLevel1() }

func (a application) IsObserver(key certificate.PublicKey) bool {
	committed := a.history.getLatest()
	return committed != nil && bytes.Equal(committed.state.Replacement().GetNewcomer().GetSigningKey(), key[:])
}

func (a application) StatusChanged() {
	a.statusSignal.Notify()
	a.statusChanged.Notify()
	a.receiptSignal.Notify()
	a.reportSignal.Notify()
}
