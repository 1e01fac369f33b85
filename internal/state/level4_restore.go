package state

import (
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// raiseRestoredLevel raises a cluster that is restored from an older backup, because only the newest level protects its volumes and
// its task IDs from what the old cluster has done since. A backup that level 5 cannot convert gets level 4.
func (s *State) raiseRestoredLevel(genesis *api.Genesis) {
	var raise request
	previousLevel := s.membership.FeatureLevel
	switch {
	case genesis.GetFormatVersion() >= certificate.Level5GenesisVersion && s.IsBelowLevel5():
		*s = *s.forkAtLevel4(&raise)
		// The restored cluster can be raised once the obstacles are gone.
		_ = s.raiseToLevel5(&raise)
	case genesis.GetFeatureLevel() >= 4 && s.IsBelowLevel4() && s.hasLevel4Volumes():
		// Release 0.4.0 raises only these backups.
		s.raiseFeatureLevel(&raise, 4)
	}
	if genesis.GetFormatVersion() == certificate.Level6GenesisVersion && s.membership.FeatureLevel == 5 {
		s.raiseFeatureLevel(&raise, 6)
	}
	if level := s.membership.FeatureLevel; level != previousLevel {
		s.appendEvent(eventClassAccess, &api.Event{
			Code: api.ResultCode_RESULT_CODE_APPLIED, Action: "cluster.feature-level",
			Message: fmt.Sprintf("the restore raised level %d to %d, which protects volumes", previousLevel, level),
		})
	}
	for _, queued := range raise.events {
		s.appendEvent(queued.class, queued.event)
	}
}

func (s *State) hasLevel4Volumes() bool {
	for _, service := range s.getStore().Services.Ascend(0) {
		if service.HasVolumes() {
			return true
		}
	}
	return false
}
