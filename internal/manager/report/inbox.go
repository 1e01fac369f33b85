package report

import (
	"fmt"
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/witness"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/validity"
)

type verifiedReport struct {
	signed  *statepb.SignedReport
	body    *statepb.Report
	arrival time.Time
	// featureLevel is state.GetReportLevel of the report.
	featureLevel uint32
	// isQuarantined is set if the execution of this report, or of a later one of its signer, has panicked.
	isQuarantined bool
}

// Inbox holds the newest verified reports of each manager of one epoch. A report supersedes its signer's
// earlier ones, so a block needs only the last.
type Inbox struct {
	mutex sync.Mutex
	epoch uint64
	// ownIndex is the signer of this manager's reports, or -1 before the first of the epoch.
	ownIndex int
	// proposedSequence is that of this manager's newest report that a valid block has held.
	proposedSequence uint64
	// recent is in ascending order of sequence.
	recent [certificate.ManagerCount][]verifiedReport
}

// NewInbox returns an empty Inbox.
func NewInbox() *Inbox { return &Inbox{ownIndex: -1} }

// Verify returns the body of signed if it is a well-formed report of one of managers.
func (r *Inbox) Verify(managers *certificate.Managers, signed *statepb.SignedReport) (*statepb.Report, error) {
	if body := r.findVerified(managers.Epoch(), signed); body != nil {
		return body, nil
	}
	if !managers.VerifySignature(signed.Signer, certificate.DomainReport, signed.Report, signed.Signature) {
		return nil, fmt.Errorf("report is not signed by manager %d of epoch %d", signed.Signer, managers.Epoch())
	}
	return decodeReport(signed)
}

// decodeReport applies the rules of Inbox.Verify other than that of the signature.
func decodeReport(signed *statepb.SignedReport) (*statepb.Report, error) {
	if size := signed.SizeVT(); size > validity.MaxReportBytes {
		return nil, fmt.Errorf("report of manager %d has %d bytes, limit %d", signed.Signer, size, validity.MaxReportBytes)
	}
	body, err := state.DecodeReport(signed.Report, validity.MaxReportFields)
	if err != nil {
		return nil, fmt.Errorf("report of manager %d: %w", signed.Signer, err)
	}
	if len(body.StatusUpdates) > validity.MaxReportStatusUpdates || max(len(body.UnresponsiveWorkers), len(body.ResponsiveWorkers)) > validity.MaxReportWorkers {
		return nil, fmt.Errorf("report of manager %d has more than %d status updates or %d workers", signed.Signer, validity.MaxReportStatusUpdates, validity.MaxReportWorkers)
	}
	return body, nil
}

func (r *Inbox) findVerified(epoch uint64, signed *statepb.SignedReport) *statepb.Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if epoch != r.epoch || signed.Signer >= certificate.ManagerCount {
		return nil
	}
	for _, known := range r.recent[signed.Signer] {
		if known.signed.EqualVT(signed) {
			return known.body
		}
	}
	return nil
}

// Trim drops the unknown fields of signed, with which its sender could make an honest leader's payload exceed
// its limits.
func Trim(signed *statepb.SignedReport) *statepb.SignedReport {
	return &statepb.SignedReport{Signer: signed.Signer, Report: signed.Report, Signature: signed.Signature}
}

// AddFromPeer verifies signed, and adds it as its signer's newest report.
func (r *Inbox) AddFromPeer(managers *certificate.Managers, signed *statepb.SignedReport) error {
	signed = Trim(signed)
	body, err := r.Verify(managers, signed)
	if err == nil {
		r.Add(managers.Epoch(), signed, body, false)
	}
	return err
}

// Add stores signed, which is verified and has the decoded body, unless epoch has ended.
func (r *Inbox) Add(epoch uint64, signed *statepb.SignedReport, body *statepb.Report, isOwn bool) {
	featureLevel := state.GetReportLevel(signed.Report)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if epoch < r.epoch {
		return
	}
	if epoch > r.epoch {
		r.epoch, r.ownIndex = epoch, -1
		clear(r.recent[:])
	}
	if isOwn {
		r.ownIndex = int(signed.Signer)
	}
	recent := r.recent[signed.Signer]
	// A sequence that falls means a restart with an earlier clock, so the signer's newest message wins.
	for len(recent) > 0 && recent[len(recent)-1].body.Sequence >= body.Sequence {
		recent = recent[:len(recent)-1]
	}
	r.recent[signed.Signer] = append(recent[max(0, len(recent)+1-recentReportCount):], verifiedReport{
		signed: signed, body: body, arrival: time.Now(), featureLevel: featureLevel,
	})
}

// RecordProposal notes the reports of a valid block of epoch, and reports whether this manager's is among them.
func (r *Inbox) RecordProposal(epoch uint64, reports []state.Report) (hasOwnReport bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, report := range reports {
		if epoch == r.epoch && report.Signer == r.ownIndex {
			r.proposedSequence = max(r.proposedSequence, report.Body.Sequence)
			return true
		}
	}
	return false
}

func (r *Inbox) getProposedSequence() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.proposedSequence
}

// listPending returns each manager's newest report, unless parent has applied it, in order of signers. It leaves out
// an oversized report unless keepsOversized accepts its arrival time.
func (r *Inbox) listPending(parent *state.State, keepsOversized func(arrival time.Time) bool) []*statepb.SignedReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if parent.Managers().Epoch != r.epoch {
		return nil
	}
	var pending []*statepb.SignedReport
	for signer, recent := range r.recent {
		if len(recent) == 0 {
			continue
		}
		newest := recent[len(recent)-1]
		if newest.isQuarantined || newest.featureLevel > parent.ActiveFeatureLevel() {
			continue
		}
		if newest.body.Sequence > parent.GetReportSequence(signer) && (keepsOversized(newest.arrival) || !r.isOversized(parent, newest.signed)) {
			pending = append(pending, newest.signed)
		}
	}
	return pending
}

// isOversized reports whether signed is a peer's, and far larger than the recent reports of all other managers. They
// observe the same workers, so it is probably a faulty manager's padding. An honest signer still proposes it in its own
// view, or replaces it with a small one.
func (r *Inbox) isOversized(parent *state.State, signed *statepb.SignedReport) bool {
	largestOtherBytes := 0
	for signer, recent := range r.recent {
		for _, other := range recent {
			if signer != int(signed.Signer) {
				largestOtherBytes = max(largestOtherBytes, len(other.signed.Report))
			}
		}
	}
	return int(signed.Signer) != r.ownIndex &&
		len(signed.Report) > witness.GetSmallReportBytes(parent.Fleet().CountWorkers())+maxReportSizeRatio*largestOtherBytes
}

// SelectForBlock returns the pending reports that are not oversized.
func (r *Inbox) SelectForBlock(parent *state.State) []*statepb.SignedReport {
	return r.listPending(parent, func(time.Time) bool { return false })
}

// HasWork reports whether a report calls for a block. An oversized one does while it is new, because its signer's view
// timer is running, but must not cause empty blocks forever if the signer stops.
func (r *Inbox) HasWork(parent *state.State, now time.Time) bool {
	return len(r.listPending(parent, func(arrival time.Time) bool { return now.Sub(arrival) < oversizedReportWorkDuration })) > 0
}

// GetOwnArrival returns when this manager signed the oldest remembered report that parent lacks. It finds none
// while the newest is large, because an honest leader may leave that out.
func (r *Inbox) GetOwnArrival(parent *state.State) (time.Time, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if parent.Managers().Epoch == r.epoch && r.ownIndex >= 0 {
		own := r.recent[r.ownIndex]
		isSmall := len(own[len(own)-1].signed.Report) <= witness.GetSmallReportBytes(parent.Fleet().CountWorkers())
		for index, report := range own {
			// The leader may have quarantined the report after a quarantined one too, on a state in which it still panicked.
			isExcused := report.isQuarantined || own[max(index-1, 0)].isQuarantined
			if report.body.Sequence > parent.GetReportSequence(r.ownIndex) && isSmall && !isExcused {
				return report.arrival, true
			}
		}
	}
	return time.Time{}, false
}
