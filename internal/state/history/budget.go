package history

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A budget is a token bucket of event bytes for one key in one stream. It is stored as the time at which it is full
// again, and a full one is not stored. A key may overdraw it by one command.

const microsecondsPerSecond = 1_000_000

func encodeBudgetKey(signer certificate.PublicKey, stream api.EventStream) string {
	var key [len(signer) + 1]byte
	key[copy(key[:], signer[:])] = byte(stream)
	return string(key[:])
}

// GetBudgetDelayMs returns how long after timeMs signer has a budget in stream again, or 0 if it has one.
func (h *History) GetBudgetDelayMs(signer certificate.PublicKey, stream api.EventStream, timeMs int64) int64 {
	return h.getDelayMs(encodeBudgetKey(signer, stream), stream, timeMs)
}

func (h *History) getDelayMs(key string, stream api.EventStream, timeMs int64) int64 {
	budget, _ := h.budgets.Get(key)
	limits := h.limits.streams[stream]
	return max(0, budget.GetFullAtUs()/1000-timeMs-1000*limits.burstBytes/limits.bytesPerSecond)
}

// ChargeBudget takes the size of event from signer's budget in the event's stream.
func (h *History) ChargeBudget(signer certificate.PublicKey, event *api.Event) {
	// The event has no sequence yet, which is at most its number.
	size := getRecordSize(event) + (&api.Event{Sequence: event.Number}).SizeVT()
	h.chargeBytes(encodeBudgetKey(signer, event.Stream), event.Stream, size, event.TimeMs)
}

func (h *History) chargeBytes(key string, stream api.EventStream, size int, timeMs int64) {
	budget, _ := h.budgets.Get(key)
	costUs := int64(size)*microsecondsPerSecond/h.limits.streams[stream].bytesPerSecond + 1
	h.budgets.Set(key, &statepb.EventBudget{FullAtUs: max(budget.GetFullAtUs(), 1000*timeMs) + costUs, ReportedAtMs: budget.GetReportedAtMs()})
}

// ClaimBudgetReport reports whether an event about signer's exhausted budget in stream is due, and if so records it.
func (h *History) ClaimBudgetReport(signer certificate.PublicKey, stream api.EventStream, timeMs int64) bool {
	key := encodeBudgetKey(signer, stream)
	budget, _ := h.budgets.Get(key)
	if timeMs < budget.GetReportedAtMs()+budgetReportIntervalMs {
		return false
	}
	h.budgets.Set(key, &statepb.EventBudget{FullAtUs: budget.GetFullAtUs(), ReportedAtMs: timeMs})
	return true
}

func (h *History) sweepBudgets(timeMs int64) {
	var fullKeys []string
	for key, budget := range h.budgets.All() {
		if budget.FullAtUs <= 1000*timeMs {
			fullKeys = append(fullKeys, key)
		}
	}
	for _, key := range fullKeys {
		h.budgets.Delete(key)
	}
}
