package part

import (
	"errors"

	"github.com/quorate/quorate/internal/manager"
)

// attachLiar lets the byzantine faults in force control the manager of config.
func (m *managerPart) attachLiar(*manager.Config) error {
	if m.Plan.HasLies || len(m.Faults) > 0 {
		return errors.New("this build has no Byzantine behaviors")
	}
	return nil
}
