package manager

import (
	"context"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/replica"
	"github.com/quorate/quorate/internal/state"
)

// runReportLoop signs a report when there is a new fact, at most every factReportInterval, and otherwise every
// clockReportInterval.
func (m *Manager) runReportLoop(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var sequence uint64
	lastFactCount := 0
	for {
		isDue := false
		select {
		case <-ctx.Done():
			return
		case <-m.reportSignal:
		case <-timer.C:
			isDue = true
			timer.Reset(clockReportInterval)
		}
		status, committed := m.replica.GetStatus(), m.history.getLatest()
		if !status.Ready || status.Index < 0 || committed == nil {
			continue
		}
		if !isDue && lastFactCount > largeReportFacts && committed.state.GetReportSequence(status.Index) < sequence {
			// A new report would mostly repeat the last. Its commit signals this loop.
			continue
		}
		if facts, hasNewFact := m.witness.CollectFacts(committed.state, status.Index); isDue || hasNewFact {
			// The clock keeps the sequence above uncommitted reports that were signed before a restart.
			sequence = max(sequence+1, committed.state.GetReportSequence(status.Index)+1, uint64(max(0, m.config.Now().UnixMicro())))
			m.publishReport(status, &api.Report{Sequence: sequence, Facts: facts, Height: committed.checkpoint.Height})
			lastFactCount = len(facts)
			timer.Reset(clockReportInterval)
		}
		select {
		case <-ctx.Done():
		case <-time.After(factReportInterval):
		}
	}
}

// publishReport completes and signs report, and gives it to this manager and its peers.
func (m *Manager) publishReport(status replica.Status, report *api.Report) {
	report.ClockMs = m.config.Now().UnixMilli()
	report.FeatureLevel = state.FeatureLevel
	report.SilentWorkers, report.HeardWorkers = m.witness.GetLiveness(time.Now())
	managers := status.Trust.Current()
	signed := &api.SignedReport{Signer: uint32(status.Index), Report: api.Encode(report)}
	signed.Signature = status.Keys.Signing.Sign(managers.Scope(certificate.DomainReport), signed.Report)
	m.replica.Gossip(api.Encode(&api.Gossip{Report: signed}))
	m.reports.add(managers.Epoch(), signed, report, true)
	m.replica.NotifyWork()
	m.metrics.reports.Inc()
	m.metrics.reportBytes.Add(float64(signed.SizeVT()))
}
