package manager

import (
	"github.com/quorate/quorate/internal/manager/witness"
	"github.com/quorate/quorate/internal/state"
)

// GetCommittedState returns the newest committed state.
func (m *Manager) GetCommittedState() *state.State { return m.states.GetLatest().State }

// GetCommittedHeight returns the height of the state from which m builds assignment updates.
func (m *Manager) GetCommittedHeight() uint64 { return m.states.GetLatest().Checkpoint.Height }

// GetWitness lets a test speak for more workers than it could run.
func (m *Manager) GetWitness() *witness.Witness { return m.witness }
