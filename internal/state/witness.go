package state

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// witnessStore holds the observations of managers that have not taken effect yet.
type witnessStore struct {
	// reporters is keyed by manager index.
	reporters table.Table[uint32, *statepb.Reporter]
	// timeSamples is keyed by height, and covers the last reportLifetimeMs of cluster time.
	timeSamples table.Table[uint64, *statepb.TimeSample]
	// suspects is keyed by worker index.
	suspects table.Table[uint32, *statepb.SuspectWorker]
	// claims is keyed by task ID.
	claims table.Table[uint64, *statepb.TaskClaims]
	// volumeClaims is keyed by GetVolumeUpdateSubject. It is empty below feature level 5.
	volumeClaims table.Table[string, *statepb.VolumeUpdateClaims]
}

func (w *witnessStore) fork() witnessStore {
	return witnessStore{
		reporters: w.reporters.Fork(), timeSamples: w.timeSamples.Fork(), suspects: w.suspects.Fork(), claims: w.claims.Fork(),
		volumeClaims: w.volumeClaims.Fork(),
	}
}

func (w *witnessStore) clearClaims() {
	clearTable(&w.reporters)
	clearTable(&w.suspects)
	clearTable(&w.claims)
	clearTable(&w.volumeClaims)
}

func clearTable[K table.Key, V api.Message](rows *table.Table[K, V]) {
	for key, _, found := rows.Min(); found; key, _, found = rows.Min() {
		rows.Delete(key)
	}
}

// GetReportSequence returns the sequence number of the newest report of manager signer in this epoch, or 0.
func (s *State) GetReportSequence(signer int) uint64 { return s.witnesses.getSequence(signer) }

func (w *witnessStore) getSequence(signer int) uint64 {
	reporter, _ := w.reporters.Get(uint32(signer))
	return reporter.GetSequence()
}

// findRecentReporter returns the newest report of manager index if it is recent, and otherwise nil.
//
// A leader can hold a signed report back and propose it much later, so the time of execution proves nothing, and
// the report's clock may be skewed. Its height proves that it was signed after that block had committed.
func (w *witnessStore) findRecentReporter(index int) *statepb.Reporter {
	reporter, _ := w.reporters.Get(uint32(index))
	if !w.isRecent(reporter.GetHeight()) {
		return nil
	}
	return reporter
}

// isRecent reports whether the block at height has committed within the last reportLifetimeMs of cluster time.
func (w *witnessStore) isRecent(height uint64) bool {
	oldestHeight, _, found := w.timeSamples.Min()
	return found && height >= oldestHeight
}

// acceptReports stores the reports that are newer than their signer's last one, returns them, and advances cluster
// time.
func (c witnessController) acceptReports(reports []Report, parentHeight uint64) []Report {
	var accepted []Report
	var reporters, previousReporters []*statepb.Reporter
	for _, report := range reports {
		body := report.Body
		if report.Signer < 0 || report.Signer >= certificate.ManagerCount || body.GetSequence() <= c.witnesses.getSequence(report.Signer) {
			continue
		}
		reporter := &statepb.Reporter{
			Sequence: body.Sequence, ClockMs: min(max(body.ClockMs, 0), maxClockMs), Height: min(body.Height, parentHeight),
			UnresponsiveWorkers: c.sortWorkerList(body.UnresponsiveWorkers), ResponsiveWorkers: c.sortWorkerList(body.ResponsiveWorkers),
			FeatureLevel: body.FeatureLevel, WorkerConditions: c.copyConditions(body.WorkerConditions),
			RoundTripsUs: copyRoundTrips(body), IsDegraded: body.IsDegraded,
		}
		previous, _ := c.witnesses.reporters.Get(uint32(report.Signer))
		c.witnesses.reporters.Set(uint32(report.Signer), reporter)
		accepted, reporters, previousReporters = append(accepted, report), append(reporters, reporter), append(previousReporters, previous)
	}
	if len(accepted) > 0 {
		c.advanceTime()
		c.lowerRoundTrips()
	}
	// These rows belong to this block alone, and have not been hashed yet.
	for index, reporter := range reporters {
		reporter.ReportedAtMs = c.header.TimeMs
		if !c.IsBelowLevel4() {
			recordResumption(previousReporters[index], reporter)
		}
	}
	return accepted
}

// sortWorkerList returns a sorted copy of indexes. It ignores entries beyond the size of the fleet, which an honest
// list has only just after workers were removed.
func (c witnessController) sortWorkerList(indexes []uint32) []uint32 {
	sorted := slices.Clone(indexes[:min(len(indexes), c.Fleet().CountWorkers())])
	slices.Sort(sorted)
	return slices.Compact(sorted)
}

// advanceTime moves cluster time to the second-highest clock: an honest manager has reached it, and two honest
// managers can raise it.
func (c witnessController) advanceTime() {
	var highest, secondHighest int64
	for _, reporter := range c.witnesses.reporters.All() {
		secondHighest = max(secondHighest, min(highest, reporter.ClockMs))
		highest = max(highest, reporter.ClockMs)
	}
	if secondHighest <= c.header.TimeMs {
		return
	}
	c.header.TimeMs = secondHighest
	samples := &c.witnesses.timeSamples
	if _, newest, found := samples.Max(); !found || secondHighest >= newest.TimeMs+timeSampleIntervalMs {
		samples.Set(c.header.Height, &statepb.TimeSample{TimeMs: secondHighest})
	}
	for height, oldest, _ := samples.Min(); oldest.TimeMs < secondHighest-reportLifetimeMs; height, oldest, _ = samples.Min() {
		samples.Delete(height)
	}
}

// listClaimedWorkers returns, in order, the workers that at least claimCount of the sorted lists hold.
func listClaimedWorkers(lists [certificate.ManagerCount][]uint32, claimCount int) []uint32 {
	// Such a worker is in one of the shortest lists, so a faulty manager's long list costs only binary searches.
	slices.SortStableFunc(lists[:], func(left, right []uint32) int { return len(left) - len(right) })
	candidates := slices.Concat(lists[:len(lists)-claimCount+1]...)
	slices.Sort(candidates)
	return slices.DeleteFunc(slices.Compact(candidates), func(worker uint32) bool {
		count := 0
		for _, list := range lists {
			if containsWorker(list, worker) {
				count++
			}
		}
		return count < claimCount
	})
}

func containsWorker(sorted []uint32, worker uint32) bool {
	_, found := slices.BinarySearch(sorted, worker)
	return found
}

// applyLivenessClaims marks workers up or down according to the recent reports.
func (c witnessController) applyLivenessClaims() {
	var reporters [certificate.ManagerCount]*statepb.Reporter
	var unresponsiveLists, responsiveLists [certificate.ManagerCount][]uint32
	for index := range reporters {
		reporters[index] = c.witnesses.findRecentReporter(index)
		unresponsiveLists[index], responsiveLists[index] = reporters[index].GetUnresponsiveWorkers(), reporters[index].GetResponsiveWorkers()
	}
	c.applyConditions(reporters)
	c.getStore().WorkerSets.BatchStatusChanges(func() {
		c.markWorkersUp(responsiveLists)
		c.markWorkersDown(reporters, unresponsiveLists)
	})
}

func (c witnessController) markWorkersUp(responsiveLists [certificate.ManagerCount][]uint32) {
	for _, worker := range listClaimedWorkers(responsiveLists, certificate.Witnesses) {
		if c.Fleet().GetWorkerSpec(worker) != nil && c.Fleet().IsWorkerDown(worker) {
			c.orchestrator.SetWorkerUp(worker)
		}
	}
}

func (c witnessController) markWorkersDown(reporters [certificate.ManagerCount]*statepb.Reporter, unresponsiveLists [certificate.ManagerCount][]uint32) {
	unresponsive := slices.DeleteFunc(listClaimedWorkers(unresponsiveLists, certificate.Quorum), func(worker uint32) bool {
		return c.Fleet().GetWorkerSpec(worker) == nil || c.Fleet().IsWorkerDown(worker)
	})
	suspects := &c.witnesses.suspects
	earlierSuspects, _ := listKeysFrom(suspects, 0, suspects.Len())
	for _, worker := range earlierSuspects {
		if !containsWorker(unresponsive, worker) {
			suspects.Delete(worker)
		}
	}
	for _, worker := range unresponsive {
		suspect, found := suspects.Get(worker)
		if !found {
			suspects.Set(worker, &statepb.SuspectWorker{Height: c.header.Height})
			continue
		}
		// Only claims that were signed after the third one had committed count, so no stock of old reports,
		// however it is ordered, evicts a worker.
		renewalCount := 0
		for _, reporter := range reporters {
			if reporter.GetHeight() >= suspect.Height && containsWorker(reporter.GetUnresponsiveWorkers(), worker) {
				renewalCount++
			}
		}
		if renewalCount >= certificate.Quorum {
			suspects.Delete(worker)
			c.orchestrator.SetWorkerDown(worker)
		}
	}
}
