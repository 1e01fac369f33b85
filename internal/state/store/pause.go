package store

import (
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
)

// CheckPause returns an error if no command can have written the loaded Pause.
func (st *Store) CheckPause() error {
	if pause := st.Pause; pause != nil && (st.IsBelowLevel5() || pause.Signer == "" || len(pause.Signer) > spec.MaxNameLength || pause.PausedAtMs > st.TimeMs) {
		return stable.Errorf("the pause of orchestration by %.64q at %d ms is invalid at feature level %d and time %d ms",
			pause.Signer, pause.PausedAtMs, st.FeatureLevel, st.TimeMs)
	}
	return nil
}
