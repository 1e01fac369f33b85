package state

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/orchestrator"
)

// postponeRecentRemovals follows a jump of cluster time from previousMs to timeMs. The last removals before it may have
// happened after the outage, so each gets the latest time at which its session can have been open.
func (t *tombstoneStore) postponeRecentRemovals(previousMs, timeMs int64) {
	lastAgeKey, _, _ := t.byAge.Max()
	for _, key := range t.byAge.Descend(lastAgeKey) {
		row, _ := t.rows.Get(key)
		if row.RemovedAtMs <= previousMs-orchestrator.MinManagerOutageMs {
			return
		}
		postponed := row.CloneVT()
		postponed.RemovedAtMs = min(timeMs, row.RemovedAtMs+api.MaxSessionLifetime.Milliseconds())
		t.rows.Set(key, postponed)
	}
}
