package replica

import (
	"errors"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

const metricPrefix = "quorate_consensus_"

type trafficKind int

const (
	trafficConsensus trafficKind = iota
	trafficGossip
	trafficSync
	trafficKindCount
)

var trafficNames = [trafficKindCount]string{trafficConsensus: "consensus", trafficGossip: "gossip", trafficSync: "sync"}

func classifyMessage(message *peerpb.PeerMessage) trafficKind {
	switch {
	case node.IsSyncMessage(message):
		return trafficSync
	case len(message.Gossip) > 0:
		return trafficGossip
	}
	return trafficConsensus
}

// description is what the event loop last published about its node. It is immutable.
type description struct {
	status     *api.ManagerStatus
	statistics consensus.Statistics
	trust      *certificate.Trust
	// findReplacedIndex is Hooks.FindReplacedIndex.
	findReplacedIndex func(epoch uint64) (index int, isKnown bool)
	congestedPeers    consensus.PeerSet
	isBackingOff      bool

	unreadableSnapshotCount int
}

func (d *description) findPeer(index int) *api.PeerStatus {
	for _, peer := range d.status.Peers {
		if int(peer.Index) == index {
			return peer
		}
	}
	return nil
}

// isProvenFaulty reports whether the node has evidence against the manager that now has index.
func (d *description) isProvenFaulty(index int) bool {
	return slices.ContainsFunc(d.status.Evidence, func(encoded []byte) bool {
		evidence := &api.Evidence{}
		return evidence.UnmarshalVT(encoded) == nil && int(evidence.Signer) == index && d.hasStayedSince(evidence.Epoch, index)
	})
}

// hasStayedSince reports whether every reconfiguration since epoch has replaced another manager than that with index. All keys
// change with the epoch, so if the state does not record which one was replaced, only a new name or address shows it.
func (d *description) hasStayedSince(epoch uint64, index int) bool {
	managers, err := d.trust.GetManagers(epoch)
	if err != nil {
		return false
	}
	previous := managers.Set().Managers
	for _, reconfiguration := range d.trust.ListReconfigurationsSince(epoch) {
		replacedIndex, isKnown := d.findReplacedIndex(reconfiguration.NextManagers.Epoch)
		for otherIndex, next := range reconfiguration.NextManagers.Managers {
			if next.Name != previous[otherIndex].Name || next.Address != previous[otherIndex].Address {
				replacedIndex, isKnown = otherIndex, true
			}
		}
		if !isKnown || replacedIndex == index {
			return false
		}
		previous = reconfiguration.NextManagers.Managers
	}
	return true
}

type metrics struct {
	sentBytes, receivedBytes              [trafficKindCount]prometheus.Counter
	createdSignatures, verifiedSignatures prometheus.Counter
	collectors                            []prometheus.Collector
}

func newMetrics(describe func() *description) *metrics {
	m := &metrics{}
	addCounter := func(name, help string, labels prometheus.Labels) prometheus.Counter {
		counter := prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help, ConstLabels: labels})
		m.collectors = append(m.collectors, counter)
		return counter
	}
	addStatistic := func(name, help string, read func(*consensus.Statistics) uint64) {
		m.collectors = append(m.collectors, prometheus.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + name, Help: help},
			func() float64 { return float64(read(&describe().statistics)) }))
	}
	addGauge := func(name, help string, labels prometheus.Labels, read func(*description) float64) {
		m.collectors = append(m.collectors, prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help, ConstLabels: labels},
			func() float64 { return read(describe()) }))
	}
	for kind, name := range trafficNames {
		m.sentBytes[kind] = addCounter("sent_bytes_total", "Message bytes sent to peers.", prometheus.Labels{"kind": name})
		m.receivedBytes[kind] = addCounter("received_bytes_total", "Message bytes received from peers.", prometheus.Labels{"kind": name})
	}
	m.createdSignatures = addCounter("created_signatures_total", "Proposals and votes signed.", nil)
	m.verifiedSignatures = addCounter("verified_signatures_total", "Signatures of proposals and votes verified, without cache hits.", nil)
	addStatistic("views_total", "Views entered.", func(s *consensus.Statistics) uint64 { return s.Views })
	addStatistic("skipped_views_total", "Views that ended with a skip certificate.", func(s *consensus.Statistics) uint64 { return s.SkippedViews })
	addStatistic("timeouts_total", "Skip votes cast because the view timer expired.", func(s *consensus.Statistics) uint64 { return s.Timeouts })
	addStatistic("committed_blocks_total", "Blocks committed, replay included.", func(s *consensus.Statistics) uint64 { return s.CommittedBlocks })
	addStatistic("suspicions_total", "Times that a peer became suspected.", func(s *consensus.Statistics) uint64 { return s.Suspicions })
	addStatistic("invalid_messages_total", "Peer messages that failed verification.", func(s *consensus.Statistics) uint64 { return s.InvalidMessages })
	addGauge("epoch", "The newest known epoch.", nil, func(d *description) float64 { return float64(d.status.Epoch) })
	addGauge("view", "The current view.", nil, func(d *description) float64 { return float64(d.status.View) })
	addGauge("height", "The committed height.", nil, func(d *description) float64 { return float64(d.status.Height) })
	addGauge("timeout_seconds", "The timeout of the current view.", nil, func(d *description) float64 { return float64(d.status.TimeoutMs) / 1e3 })
	addGauge("evidence", "Stored proofs of conflicting signatures.", nil, func(d *description) float64 { return float64(len(d.status.Evidence)) })
	addGauge("unreadable_snapshots", "Intact snapshots that did not load at the start, and that no readable one supersedes.", nil,
		func(d *description) float64 { return float64(d.unreadableSnapshotCount) })
	for index := range certificate.ManagerCount {
		labels := prometheus.Labels{"peer": strconv.Itoa(index)}
		addGauge("peer_proven_faulty", "1 if stored evidence proves that the manager with this index signed conflicting messages.", labels,
			func(d *description) float64 {
				if d.isProvenFaulty(index) {
					return 1
				}
				return 0
			})
		addGauge("peer_suspected", "1 if the peer has recently sent an invalid message.", labels, func(d *description) float64 {
			return float64(min(len(d.findPeer(index).GetSuspicion()), 1))
		})
		addGauge("peer_round_trip_seconds", "The lowest recent round trip to the peer.", labels, func(d *description) float64 {
			return float64(d.findPeer(index).GetRoundTripUs()) / 1e6
		})
	}
	return m
}

// register does nothing if registerer is nil.
func (m *metrics) register(registerer prometheus.Registerer) error {
	var err error
	for _, collector := range m.collectors {
		if registerer != nil {
			err = errors.Join(err, registerer.Register(collector))
		}
	}
	return err
}
