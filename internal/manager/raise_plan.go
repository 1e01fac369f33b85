package manager

import (
	"context"

	"github.com/quorate/quorate/api"
)

// planRaise returns the plan for the committed state. Each plan simulates the raise, so one runs at a time.
func (m *Manager) planRaise(ctx context.Context) (*api.RaisePlan, error) {
	m.raisePlanMutex.Lock()
	defer m.raisePlanMutex.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return m.states.GetLatest().State.PlanRaise(), nil
}
