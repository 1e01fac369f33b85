package manager

import (
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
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
	// secretComparisons bounds a deployer's guesses of secret values.
	secretComparisons *fairshare.Rate[certificate.PublicKey]

	// These are indexed by peer.
	peerGossipTime, peerReports, peerCommands *fairshare.Rate[int]
}

func newResources(monitor *fairshare.Monitor) resources {
	type key = certificate.PublicKey
	return resources{
		clientStreams:     fairshare.NewQuota[key](monitor.NewResource("client_streams"), clientStreamLimits),
		clientMemory:      fairshare.NewQuota[key](monitor.NewResource("client_request_bytes"), clientMemoryLimits),
		clientTime:        fairshare.NewRate[key](monitor.NewResource("client_time"), clientTimeLimits),
		forwardedCommands: fairshare.NewRate[key](monitor.NewResource("forwarded_commands"), forwardedCommandLimits),
		secretComparisons: fairshare.NewRate[key](monitor.NewResource("secret_comparisons"), secretComparisonLimits),
		peerGossipTime:    fairshare.NewRate[int](monitor.NewResource("peer_gossip_time"), peerGossipTimeLimits),
		peerReports:       fairshare.NewRate[int](monitor.NewResource("peer_reports"), peerReportLimits),
		peerCommands:      fairshare.NewRate[int](monitor.NewResource("peer_commands"), peerCommandLimits),
	}
}
