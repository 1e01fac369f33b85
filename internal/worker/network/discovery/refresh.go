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
	// ReleaseExitedTasks discards the selections and files of each exited task for which mayRunAgain returns false. They stay until
	// then. mayRunAgain is called without a mutex of the consumer.
	ReleaseExitedTasks(mayRunAgain func(taskID uint64) bool)
}

// Refresh asks for a copy of Selection that is at least as new as the worker's assignment. Selection is a whole scope.
// The request includes the names there that the worker has fetched as nonexistent.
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
	// oldest holds the lowest position of each scope's copies that a refresh waits for.
	oldest := map[string]guard.Position{}
	for selection, held := range m.subscriptions {
		if position, found := oldest[selection.Scope]; m.needsRefresh(selection) && (!found || held.position.IsBefore(position)) {
			oldest[selection.Scope] = held.position
		}
	}
	m.refreshes = slices.DeleteFunc(m.refreshes, func(refresh pendingRefresh) bool {
		held := m.subscriptions[refresh.Selection]
		isFinished := held == nil || (held.root != nil && !oldest[refresh.Selection.Scope].IsBefore(refresh.mark))
		if isFinished {
			close(refresh.Done)
		}
		return isFinished
	})
}

// needsRefresh reports whether a refresh waits for the subscription of selection.
func (m *Mirror) needsRefresh(selection directory.Selection) bool {
	if !slices.ContainsFunc(m.refreshes, func(refresh pendingRefresh) bool { return refresh.Selection.Scope == selection.Scope }) {
		return false
	}
	held := m.subscriptions[selection]
	return selection.Name == "" || (held.root != nil && held.content == nil)
}
