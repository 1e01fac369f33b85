package leadership

import (
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
)

// suspicionDisplayTime is how long the status shows an accusation, so that monitoring notices it. It has no part in
// the policy.
const suspicionDisplayTime = 5 * time.Minute

func (r *peerRecord) isAccused(now time.Time) bool {
	return now.Sub(r.accusedAt) < suspicionDisplayTime
}

// DescribePeers returns what this manager observes of each peer.
func (p *Policy) DescribePeers(now time.Time) []*api.PeerStatus {
	var statuses []*api.PeerStatus
	for index, roundTripUs := range p.ListRoundTrips() {
		if index == p.self {
			continue
		}
		record := &p.peers[index]
		status := &api.PeerStatus{
			Index: uint32(index), Connected: p.network.links[index].isConnected,
			RoundTripUs: uint64(roundTripUs), TurnaroundUs: uint64(record.turnaround.Microseconds()),
		}
		if record.isAccused(now) {
			status.Suspicion = record.accusation
		}
		if p.IsProvenFaulty(index) {
			status.LeadershipNote = "excluded until it is replaced: it has signed conflicting messages"
		} else if p.IsExcluded(now, index) {
			remaining := record.excludedUntil.Sub(now).Round(time.Second)
			status.LeadershipNote = fmt.Sprintf("excluded for %v more: %s", remaining, record.exclusionReason)
		}
		statuses = append(statuses, status)
	}
	return statuses
}
