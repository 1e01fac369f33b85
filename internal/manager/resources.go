package manager

import (
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/link"
)

// resources holds what the keys of clients and peers can make this package spend. Packages transport, query, dispatcher
// and replica have their own.
type resources struct {
	clientStreams *fairshare.Quota[certificate.PublicKey]
	// clientMemory counts the decoded requests that are in progress.
	clientMemory *fairshare.Quota[certificate.PublicKey]
	// clientTime is the estimated processing time of a client's messages, except for the commands that apply. The
	// pool and the size of blocks bound those.
	clientTime *fairshare.Rate[certificate.PublicKey]
	// forwardedCommands divides among the clients what the peers accept from this manager.
	forwardedCommands *fairshare.Rate[certificate.PublicKey]
	forwardedTotal    *fairshare.Rate[string]
	// secretComparisons bounds a deployer's guesses of secret values.
	secretComparisons *fairshare.Rate[certificate.PublicKey]
	// dealingSlots bounds the processors that split secrets during a replacement. Only administrators use them.
	dealingSlots *semaphore.Weighted

	// These are indexed by peer. Work beyond them is dropped, so a debt never exceeds the cost of one message or batch.
	peerReports, peerCommands *fairshare.Rate[int]
}

func newResources(monitor *fairshare.Monitor) resources {
	type key = certificate.PublicKey
	return resources{
		clientStreams:     fairshare.NewQuota[key](monitor.NewResource("client_streams"), clientStreamLimits),
		clientMemory:      fairshare.NewQuota[key](monitor.NewResource("client_request_bytes"), clientMemoryLimits),
		clientTime:        fairshare.NewRate[key](monitor.NewResource("client_time"), clientTimeLimits),
		forwardedCommands: fairshare.NewRate[key](monitor.NewResource("forwarded_commands"), forwardedCommandLimits),
		forwardedTotal:    fairshare.NewRate[string](monitor.NewResource("forwarded_total"), forwardedTotalLimits),
		secretComparisons: fairshare.NewRate[key](monitor.NewResource("secret_comparisons"), secretComparisonLimits),
		dealingSlots:      semaphore.NewWeighted(int64(min(max(runtime.GOMAXPROCS(0)/2, 1), maxDealingSlots))),
		peerReports:       fairshare.NewRate[int](monitor.NewResource("peer_reports"), peerReportLimits),
		peerCommands:      fairshare.NewRate[int](monitor.NewResource("peer_commands"), peerCommandLimits),
	}
}

// admitCopy reports whether this manager may forward command to its peers now, and charges its signer. Everything that it
// forwards passes here, so that no client can make it exceed its own share at a peer.
func (r *resources) admitCopy(command *state.Command, now time.Time) bool {
	const allSigners = "all"
	if r.forwardedCommands.GetDelay(command.Signer, now) > 0 || r.forwardedTotal.GetDelay(allSigners, now) > 0 {
		return false
	}
	size := len(command.Signed.Command)
	// The peer also charges the bytes to the smaller share for gossip, which pauses the whole stream.
	gossipCost := 2 * link.EstimateDecodeTime(size, 0)
	cost := float64(commandTime + link.EstimateDecodeTime(size, command.FieldCount) + gossipCost)
	r.forwardedCommands.Charge(command.Signer, cost, now)
	r.forwardedTotal.Charge(allSigners, cost, now)
	return true
}
