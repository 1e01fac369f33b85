// Package report carries the managers' observations into blocks. A Reporter signs what this manager's witness has
// observed, and an Inbox holds the newest verified report of each manager until a block includes it.
package report

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/manager/witness"
	"github.com/quorate/quorate/internal/replica"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
)

// Reporter signs this manager's reports. All fields but EditReport are required.
type Reporter struct {
	Replica  *replica.Replica
	States   *statestore.Store
	Witness  *witness.Witness
	Inbox    *Inbox
	Deferral *Deferral
	// Signal is notified when new status updates may be waiting.
	Signal wait.Signal
	// Now is the wall clock that the reports carry.
	Now func() time.Time
	// IsDegraded is the source of statepb.Report.IsDegraded.
	IsDegraded func() bool
	// EditReport, if set, may change each report before it is signed.
	EditReport func(*statepb.Report)

	SignedReports, SignedBytes prometheus.Counter
	Logger                     *slog.Logger

	invalidReportLog rate.Sometimes
}

// Run signs a report every clockReportInterval. It signs one sooner, but at most every statusUpdateReportInterval,
// when status updates or a backlog of worker conditions are waiting, and the reportWindow has space.
func (r *Reporter) Run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	r.invalidReportLog.Interval = invalidReportLogInterval
	var sequence uint64
	var window reportWindow
	var omission omissionTimer
	var lastCollectedAt time.Time
	for {
		isDue := false
		select {
		case <-ctx.Done():
			return
		case <-r.Signal:
		case <-timer.C:
			isDue = true
			timer.Reset(clockReportInterval)
		}
		status, committed := r.Replica.GetStatus(), r.States.GetLatest()
		if !status.Ready || status.Index < 0 || committed == nil {
			continue
		}
		committedSequence := committed.State.GetReportSequence(status.Index)
		proposedSequence := max(committedSequence, r.Inbox.getProposedSequence())
		omission.recordProposal(proposedSequence, time.Now())
		if window.recordProposal(proposedSequence); !window.hasSpace() && !isDue {
			// The validation of that block signals this loop.
			continue
		}
		// The clock keeps the sequence above uncommitted reports that were signed before a restart.
		sequence = max(sequence+1, committedSequence+1, uint64(max(0, r.Now().UnixMicro())))
		hasNewConditions, isSmall := r.Witness.AdvanceConditions(committed.State), omission.hasExpired(time.Now())
		liveness := r.Witness.GetLiveness(time.Now())
		if isSmall {
			liveness.Conditions = statepb.LimitConditions(liveness.Conditions, smallReportConditionLevel)
		}
		volumes := r.Witness.CollectVolumeUpdates(witness.Draft{
			Committed: committed.State, Signer: status.Index, Sequence: sequence, ProposedSequence: proposedSequence,
			IsSmall: isSmall, ConditionCount: len(liveness.Conditions),
			ReducedStatusUpdates: validity.MaxReportStatusUpdates - r.Deferral.updateLimit(committed.Checkpoint.Height, time.Now()),
			MaxExits:             getExitLimit(committed.State.Fleet().CountWorkers(), time.Since(lastCollectedAt)),
		}, time.Now())
		statusUpdates := r.Witness.CollectStatusUpdates(volumes.Remainder)
		lastCollectedAt = time.Now()
		if window.recordReport(sequence, len(statusUpdates)+volumes.NewCount); isDue || hasNewConditions || len(statusUpdates)+volumes.NewCount > 0 {
			report := &statepb.Report{Sequence: sequence, StatusUpdates: statusUpdates, VolumeUpdates: volumes.Updates, Height: committed.Checkpoint.Height}
			report.IsStatusIncomplete = r.Witness.IsStatusIncomplete(volumes.Remainder)
			if !committed.State.IsBelowLevel3() {
				report.RoundTripsUs = r.Replica.ListRoundTrips(status.Trust.Current().Epoch())
			}
			report.UnresponsiveWorkers, report.ResponsiveWorkers, report.WorkerConditions = liveness.UnresponsiveWorkers, liveness.ResponsiveWorkers, liveness.Conditions
			r.publishReport(status, report, committed.State.ActiveFeatureLevel())
			omission.recordReport(sequence)
			timer.Reset(clockReportInterval)
		}
		select {
		case <-ctx.Done():
		case <-time.After(statusUpdateReportInterval):
		}
	}
}

// getExitLimit returns how many exits of assigned tasks a report may hold, elapsed after the previous one.
//
// The budget of a block bounds all other status updates, because they follow from its starts and stops. Nothing bounds
// how many tasks crash at once, and every command would wait behind the blocks that record them.
func getExitLimit(workerCount int, elapsed time.Duration) int {
	perSecond := max(minExitsPerSecond, exitsPerWorkerAndSecond*workerCount)
	interval := min(max(elapsed, statusUpdateReportInterval), maxExitInterval)
	return perSecond * int(interval.Milliseconds()) / 1000
}

// publishReport completes and signs report, and gives it to this manager and its peers.
func (r *Reporter) publishReport(status replica.Status, report *statepb.Report, featureLevel uint32) {
	report.ClockMs = r.Now().UnixMilli()
	report.FeatureLevel, report.IsDegraded = state.FeatureLevel, r.IsDegraded()
	signed, err := encodeOwnReport(status.Index, report, featureLevel)
	if err != nil {
		r.invalidReportLog.Do(func() { r.Logger.Error("left observations out of an invalid report", "error", err) })
	}
	if r.EditReport != nil {
		r.EditReport(report)
		signed.Report = api.Encode(report)
	}
	managers := status.Trust.Current()
	signed.Signature = status.Keys.Signing.Sign(managers.Scope(certificate.DomainReport), signed.Report)
	r.Replica.Gossip(api.Encode(&statepb.Gossip{Report: signed}))
	r.Inbox.Add(managers.Epoch(), signed, report, true)
	r.Replica.NotifyWork()
	r.SignedReports.Inc()
	r.SignedBytes.Add(float64(signed.SizeVT()))
}
