package manager

import (
	"context"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/witness"
	"github.com/quorate/quorate/internal/replica"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// runReportLoop signs a report every clockReportInterval. It signs one sooner, but at most every statusUpdateReportInterval,
// when status updates are waiting and the reportWindow has space.
func (m *Manager) runReportLoop(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var sequence uint64
	var window reportWindow
	// waitingSince is when the window last had space.
	var waitingSince time.Time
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
		committedSequence := committed.state.GetReportSequence(status.Index)
		proposedSequence := max(committedSequence, m.reports.getProposedSequence())
		if window.recordProposal(proposedSequence); window.hasSpace() {
			waitingSince = time.Now()
		} else if !isDue {
			// The validation of that block signals this loop.
			continue
		}
		// The clock keeps the sequence above uncommitted reports that were signed before a restart.
		sequence = max(sequence+1, committedSequence+1, uint64(max(0, m.config.Now().UnixMicro())))
		statusUpdates := m.witness.CollectStatusUpdates(witness.Draft{
			Committed: committed.state, Signer: status.Index, Sequence: sequence, ProposedSequence: proposedSequence,
			IsSmall:              time.Since(waitingSince) >= smallReportDelay,
			ReducedStatusUpdates: witness.MaxReportStatusUpdates - m.statusUpdateDeferral.updateLimit(committed.checkpoint.Height, time.Now()),
		})
		if window.recordReport(sequence, len(statusUpdates)); isDue || len(statusUpdates) > 0 {
			m.publishReport(status, &statepb.Report{Sequence: sequence, StatusUpdates: statusUpdates, Height: committed.checkpoint.Height})
			timer.Reset(clockReportInterval)
		}
		select {
		case <-ctx.Done():
		case <-time.After(statusUpdateReportInterval):
		}
	}
}

// publishReport completes and signs report, and gives it to this manager and its peers.
func (m *Manager) publishReport(status replica.Status, report *statepb.Report) {
	report.ClockMs = m.config.Now().UnixMilli()
	report.FeatureLevel = state.FeatureLevel
	liveness := m.witness.GetLiveness(time.Now())
	report.UnresponsiveWorkers, report.ResponsiveWorkers, report.WorkerConditions = liveness.UnresponsiveWorkers, liveness.ResponsiveWorkers, liveness.Conditions
	if m.config.EditReport != nil {
		m.config.EditReport(report)
	}
	managers := status.Trust.Current()
	signed := &statepb.SignedReport{Signer: uint32(status.Index), Report: api.Encode(report)}
	signed.Signature = status.Keys.Signing.Sign(managers.Scope(certificate.DomainReport), signed.Report)
	m.replica.Gossip(api.Encode(&statepb.Gossip{Report: signed}))
	m.reports.add(managers.Epoch(), signed, report, true)
	m.replica.NotifyWork()
	m.metrics.reports.Inc()
	m.metrics.reportBytes.Add(float64(signed.SizeVT()))
}
