package history

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A budget is a token bucket of event bytes for one key in one stream. It is stored as the time at which it is full
// again, and a full one is not stored. A key may overdraw it by one command.
//
// A share is a second, slower bucket. The budget bounds what a key writes, and the share what it can displace: further
// events go to the overflow stream, so that a busy key is not refused and the events of the other keys outlast its own.

const microsecondsPerSecond = 1_000_000

func encodeBudgetKey(signer certificate.PublicKey, stream api.EventStream) string {
	return string(append(append(make([]byte, 0, len(signer)+1), signer[:]...), byte(stream)))
}

// getDelayMs returns how long after timeMs a bucket that is full at fullAtUs has tokens again, or 0 if it has some.
func (l bucketLimits) getDelayMs(fullAtUs, timeMs int64) int64 {
	return max(0, fullAtUs/1000-timeMs-1000*l.burstBytes/l.bytesPerSecond)
}

// chargeBytes returns when a bucket that was full at fullAtUs is full again, after byteCount are taken at timeMs.
func (l bucketLimits) chargeBytes(fullAtUs, timeMs int64, byteCount int) int64 {
	return max(fullAtUs, 1000*timeMs) + int64(byteCount)*microsecondsPerSecond/l.bytesPerSecond + 1
}

// GetBudgetDelayMs returns how long after timeMs signer has a budget in stream again, or 0 if it has one.
func (h *History) GetBudgetDelayMs(signer certificate.PublicKey, stream api.EventStream, timeMs int64) int64 {
	budget, _ := h.budgets.Get(encodeBudgetKey(signer, stream))
	return h.limits.streams[stream].budget.getDelayMs(budget.GetFullAtUs(), timeMs)
}

// HasShare reports whether signer is within its share of stream at timeMs.
func (h *History) HasShare(signer certificate.PublicKey, stream api.EventStream, timeMs int64) bool {
	budget, _ := h.budgets.Get(encodeBudgetKey(signer, stream))
	return h.limits.streams[stream].share.getDelayMs(budget.GetShareFullAtUs(), timeMs) == 0
}

// ChargeBudget takes the size of event from signer's budget in the event's stream. If usesShares is set, it also takes it
// from the signer's share or, if that is exhausted, moves event to the overflow stream.
func (h *History) ChargeBudget(signer certificate.PublicKey, event *api.Event, usesShares bool) {
	key, limits := encodeBudgetKey(signer, event.Stream), &h.limits.streams[event.Stream]
	budget, _ := h.budgets.Get(key)
	// The event has no sequence yet, which is at most its number.
	size := getRecordSize(event) + (&api.Event{Sequence: event.Number}).SizeVT()
	next := &statepb.EventBudget{
		FullAtUs:     limits.budget.chargeBytes(budget.GetFullAtUs(), event.TimeMs, size),
		ReportedAtMs: budget.GetReportedAtMs(), ShareFullAtUs: budget.GetShareFullAtUs(),
	}
	switch {
	case !usesShares:
	case limits.share.getDelayMs(next.ShareFullAtUs, event.TimeMs) > 0:
		event.Stream = api.EventStream_EVENT_STREAM_OVERFLOW
	default:
		next.ShareFullAtUs = limits.share.chargeBytes(next.ShareFullAtUs, event.TimeMs, size)
	}
	h.budgets.Set(key, next)
}

// ClaimBudgetReport reports whether an event about signer's exhausted budget in stream is due, and if so records it.
func (h *History) ClaimBudgetReport(signer certificate.PublicKey, stream api.EventStream, timeMs int64) bool {
	key := encodeBudgetKey(signer, stream)
	budget, _ := h.budgets.Get(key)
	if timeMs < budget.GetReportedAtMs()+budgetReportIntervalMs {
		return false
	}
	h.budgets.Set(key, &statepb.EventBudget{FullAtUs: budget.GetFullAtUs(), ShareFullAtUs: budget.GetShareFullAtUs(), ReportedAtMs: timeMs})
	return true
}

func (h *History) sweepBudgets(timeMs int64) {
	var fullKeys []string
	for key, budget := range h.budgets.All() {
		if max(budget.FullAtUs, budget.ShareFullAtUs) <= 1000*timeMs {
			fullKeys = append(fullKeys, key)
		}
	}
	for _, key := range fullKeys {
		h.budgets.Delete(key)
	}
}
