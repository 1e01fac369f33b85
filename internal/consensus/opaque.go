package consensus

import (
	"io"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/roundtrip"
)

// The protocol stores the states and effects of an Application and passes them back, but never inspects them. It
// therefore uses these types, and needs no type parameters.
type (
	// OpaqueState holds the State of the Application that was passed to EraseTypes.
	OpaqueState any
	// OpaqueEffects holds the Effects of that Application, or nil.
	OpaqueEffects any
	// OpaqueExecution is an Execution as the protocol stores it.
	OpaqueExecution = Execution[OpaqueState, OpaqueEffects]
	// OpaqueCommitted is a final block as the protocol outputs it.
	OpaqueCommitted = Committed[OpaqueState, OpaqueEffects]
	// OpaqueApplication is an Application as the protocol calls it.
	OpaqueApplication = Application[OpaqueState, OpaqueEffects]
)

// EraseTypes adapts application to the protocol. The result accepts only states and effects of application's types.
func EraseTypes[State, Effects any](application Application[State, Effects]) OpaqueApplication {
	return erasedApplication[State, Effects]{application}
}

type erasedApplication[State, Effects any] struct{ typed Application[State, Effects] }

func (a erasedApplication[State, _]) BuildPayload(parent OpaqueState) []byte {
	return a.typed.BuildPayload(parent.(State))
}

func (a erasedApplication[State, _]) HasWork(parent OpaqueState) bool {
	return a.typed.HasWork(parent.(State))
}

func (a erasedApplication[State, _]) ForwardWork(parent OpaqueState, view uint64, now time.Time) ([]byte, time.Time, bool) {
	return a.typed.ForwardWork(parent.(State), view, now)
}

func (a erasedApplication[State, _]) GetRoundTrips(state OpaqueState) roundtrip.Matrix {
	return a.typed.GetRoundTrips(state.(State))
}

func (a erasedApplication[State, _]) IsBelowLevel4(state OpaqueState) bool {
	return a.typed.IsBelowLevel4(state.(State))
}

func (a erasedApplication[State, _]) IsBelowLevel5(state OpaqueState) bool {
	return a.typed.IsBelowLevel5(state.(State))
}

func (a erasedApplication[State, _]) Execute(parent OpaqueState, managers *certificate.Managers, height uint64, payload []byte) (OpaqueExecution, error) {
	return eraseExecution(a.typed.Execute(parent.(State), managers, height, payload))
}

func (a erasedApplication[State, _]) EnterEpoch(reconfiguration OpaqueState, managers *certificate.Managers) OpaqueState {
	return a.typed.EnterEpoch(reconfiguration.(State), managers)
}

func (a erasedApplication[State, Effects]) Commit(blocks []OpaqueCommitted) {
	typed := make([]Committed[State, Effects], len(blocks))
	for index, block := range blocks {
		var effects Effects
		if block.Execution.Effects != nil {
			effects = block.Execution.Effects.(Effects)
		}
		typed[index] = Committed[State, Effects]{
			block.Checkpoint, block.Proof, convertExecution(block.Execution, block.Execution.State.(State), effects), block.PayloadBytes, block.Block,
		}
	}
	a.typed.Commit(typed)
}

func (a erasedApplication[State, _]) Install(state OpaqueState, commit *api.CommitCertificate, checkpoint certificate.Checkpoint) {
	a.typed.Install(state.(State), commit, checkpoint)
}

func (a erasedApplication[_, _]) GetGenesisState() (OpaqueState, error) {
	return a.typed.GetGenesisState()
}

func (a erasedApplication[State, _]) WriteSnapshot(state OpaqueState, w io.Writer) error {
	return a.typed.WriteSnapshot(state.(State), w)
}

func (a erasedApplication[_, _]) ReadSnapshot(r io.Reader, assignmentsRoot certificate.Hash) (OpaqueExecution, error) {
	return eraseExecution(a.typed.ReadSnapshot(r, assignmentsRoot))
}

func eraseExecution[State, Effects any](execution Execution[State, Effects], err error) (OpaqueExecution, error) {
	return convertExecution(execution, OpaqueState(execution.State), OpaqueEffects(execution.Effects)), err
}

// convertExecution returns source with state and effects in place of its own. The literal has no field names, so that a
// new field of Execution does not compile until it is copied here.
func convertExecution[State, Effects, SourceState, SourceEffects any](source Execution[SourceState, SourceEffects], state State, effects Effects) Execution[State, Effects] {
	return Execution[State, Effects]{
		state, source.StateHash, source.AssignmentsRoot, source.ResultsRoot, source.NextManagers,
		source.ReplayWeight, source.AuthorCosts, source.EstimatedCost, source.IsSaturated, effects,
	}
}
