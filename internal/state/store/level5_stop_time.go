package store

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// getMaxStopMs allows for no extension of the stop delay, which workers make only from api.StopHoldFeatureLevel.
func (level5Rules) getMaxStopMs(task *api.TaskSpec) int64 { return spec.GetUnextendedStopMs(task) }
