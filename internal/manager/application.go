package manager

import (
	"bytes"
	"io"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/replica"
	"github.com/quorate/quorate/internal/state"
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

func (a application) EnterEpoch(handover replica.State, managers *certificate.Managers) replica.State {
	return &blockState{state: getState(handover).EnterEpoch(managers.Set())}
}

func (a application) WriteSnapshot(opaque replica.State, writer io.Writer) error {
	return getState(opaque).WriteSnapshot(writer)
}

func (a application) ReadSnapshot(reader io.Reader) (replica.Execution, error) {
	restored, err := state.ReadSnapshot(reader)
	if err != nil {
		return replica.Execution{}, err
	}
	return newExecution(&blockState{state: restored}), nil
}

func (a application) HasWork(parent replica.State) bool {
	if a.reports.hasWork(getState(parent), time.Now()) {
		return true
	}
	_, found := a.GetOldestPending(parent)
	return found
}

// GetOldestPending leaves out the reports of peers: a liar could withhold its report from the leader alone, and
// so make it look idle.
func (a application) GetOldestPending(opaque replica.State) (time.Time, bool) {
	parent := getState(opaque)
	if parent.HasWork() {
		// Queued reconciliation is as old as parent, so it predates the view.
		return time.Time{}, true
	}
	oldest, found := a.pool.GetOldestArrival(parent, nil)
	if arrival, isPending := a.reports.getOwnArrival(parent); isPending && (!found || arrival.Before(oldest)) {
		return arrival, true
	}
	return oldest, found
}

func (a application) GetOldestOmitted(opaque replica.State, payloadBytes int) (time.Time, bool) {
	after := opaque.(*blockState)
	if after.isFull || payloadBytes > api.MaxPayloadBytes-api.MaxCommandBytes {
		return time.Time{}, false
	}
	return a.pool.GetOldestArrival(after.state, after.saturatedSigners)
}

func (a application) IsObserver(key certificate.PublicKey) bool {
	committed := a.history.getLatest()
	return committed != nil && bytes.Equal(committed.state.Replacement().GetNewcomer().GetSigningKey(), key[:])
}

func (a application) StatusChanged() {
	a.statusSignal.Notify()
	a.receiptSignal.Notify()
	a.reportSignal.Notify()
}
