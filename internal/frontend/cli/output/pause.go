package output

import (
	"fmt"

	"github.com/quorate/quorate/api"
)

// DescribePause returns who has paused orchestration, when, and what ends the pause.
func DescribePause(pause *api.OrchestrationPause) string {
	return fmt.Sprintf("paused by %s at %s, so no task starts or stops until `quorate orchestration resume`",
		pause.GetSigner(), FormatTime(pause.GetPausedAtMs()))
}
