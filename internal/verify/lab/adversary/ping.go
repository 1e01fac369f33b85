package adversary

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

func (f *Filter) filterPing(genuine *peerpb.Ping) {
	f.clockOrigin = f.now.Add(-time.Duration(genuine.SentAtUs) * time.Microsecond)
	ping, peer := genuine.CloneVT(), f.strategy.Peers[f.to]
	if ping.Commit != nil {
		f.addTransmission(KindCertificate, &peerpb.PeerMessage{Commit: ping.Commit})
		ping.Commit = nil
	}
	if period := f.strategy.RoundTripPeriod.Duration(); period > 0 && f.now.Sub(f.startedAt)/period%2 == 1 {
		peer = Peer{}
	}
	if ping.EchoUs != 0 {
		// An earlier echo is a longer round trip. An echo that would precede the peer's clock is left out.
		added := max(peer.RoundTripError.Duration(), -f.links[f.to].trueRoundTrip*maxDeflationPercent/100)
		ping.EchoUs = max(0, ping.EchoUs-added.Microseconds())
	}
	for index := range min(len(ping.RoundTripsUs), len(f.links)) {
		reported := f.links[index].reportedRoundTrip + peer.ReportErrors[index].Duration()
		ping.RoundTripsUs[index] = uint32(min(max(0, reported.Microseconds()), math.MaxUint32))
	}
	if f.strategy.Follower.SendsNonces && !f.isHonest(f.now) {
		ping.RejoinNonce = make([]byte, len(certificate.Hash{}))
		binary.BigEndian.PutUint64(ping.RejoinNonce, uint64(ping.SentAtUs))
	}
	f.addTransmission(KindPing, &peerpb.PeerMessage{Ping: ping}).IsForged = ping.EchoUs != genuine.EchoUs
}

// EditReceivedPing records a ping of manager from, and may change it before the manager's core sees it.
func (f *Filter) EditReceivedPing(now time.Time, from int, ping *peerpb.Ping) {
	if f.clockOrigin.IsZero() || len(ping.RoundTripsUs) != certificate.ManagerCount {
		return
	}
	peer, clock := &f.links[from], now.Sub(f.clockOrigin)
	peer.reportedRoundTrip = time.Duration(ping.RoundTripsUs[f.signer.Index]) * time.Microsecond
	roundTrip := clock - time.Duration(ping.EchoUs)*time.Microsecond
	if ping.EchoUs != 0 && roundTrip > 0 && (peer.trueRoundTrip == 0 || roundTrip < peer.trueRoundTrip) {
		peer.trueRoundTrip = roundTrip
	}
	// A manager that finds itself next to every peer ranks itself first.
	if f.strategy.Leader.Overstays {
		if ping.RoundTripsUs[f.signer.Index] = 1; ping.EchoUs != 0 {
			ping.EchoUs = clock.Microseconds() - 1
		}
	}
}
