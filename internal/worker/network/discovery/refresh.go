package discovery

import (
	"slices"

	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/guard"
)

// DataPath is a Consumer whose state outlives the agent.
type DataPath interface {
	Consumer
	// GetRuntimeDirectory returns a private directory in memory that lasts as long as that state.
	GetRuntimeDirectory() string
	// TakeRefreshes returns the requests since the last call. A later ListSelections includes their selections, if they
	// are still needed. The first call precedes every task.
	TakeRefreshes() []Refresh
}

// Refresh asks for a copy of Selection that is at least as new as the worker's assignment.
type Refresh struct {
	Selection directory.Selection
	// Done is closed after ApplyView has got that copy, or when Selection is not needed any more.
	Done chan struct{}
}

type pendingRefresh struct {
	Refresh
	mark guard.Position
}

// AddRefreshes makes the next requests ask for a response even without a change, until the copies have reached mark.
func (m *Mirror) AddRefreshes(refreshes []Refresh, mark guard.Position) {
	for _, refresh := range refreshes {
		m.refreshes = append(m.refreshes, pendingRefresh{refresh, mark})
	}
}

// FinishRefreshes closes Done of each request that the current view satisfies.
func (m *Mirror) FinishRefreshes() {
	m.refreshes = slices.DeleteFunc(m.refreshes, func(refresh pendingRefresh) bool {
		held := m.subscriptions[refresh.Selection]
		isFinished := held == nil || (held.root != nil && !held.position.IsBefore(refresh.mark))
		if isFinished {
			close(refresh.Done)
		}
		return isFinished
	})
}

func (m *Mirror) needsRefresh(selection directory.Selection) bool {
	return slices.ContainsFunc(m.refreshes, func(refresh pendingRefresh) bool { return refresh.Selection == selection })
}
