package history

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A budget is a token bucket of event bytes for one key in one stream. It is stored as the time at which it is full
// again, and a full one is not stored. A key may overdraw it by one command.

const microsecondsPerSecond = 1_000_000

// Account is a key that writes events.
type Account struct {
	Key certificate.PublicKey
	// IsTenant selects the slower refill of an operator with a prefix.
	IsTenant bool
}

func (h *History) getRefillRate(signer Account, stream api.EventStream) (bytesPerSecond int64) {
	if signer.IsTenant && stream == api.EventStream_EVENT_STREAM_COMMANDS {
		return tenantCommandBytesPerSecond
	}
	return h.limits.streams[stream].bytesPerSecond
}

func encodeBudgetKey(signer Account, stream api.EventStream) string {
	return string(append(signer.Key[:], byte(stream)))
}

// GetBudgetDelayMs returns how long after timeMs signer has a budget in stream again, or 0 if it has one.
func (h *History) GetBudgetDelayMs(signer Account, stream api.EventStream, timeMs int64) int64 {
	budget, _ := h.budgets.Get(encodeBudgetKey(signer, stream))
	burstMs := 1000 * h.limits.streams[stream].burstBytes / h.getRefillRate(signer, stream)
	return max(0, budget.GetFullAtUs()/1000-timeMs-burstMs)
}

// ChargeBudget takes the size of event from signer's budget in the event's stream.
func (h *History) ChargeBudget(signer Account, event *api.Event) {
	key := encodeBudgetKey(signer, event.Stream)
	budget, _ := h.budgets.Get(key)
	// The event has no sequence yet, which is at most its number.
	size := getRecordSize(event) + (&api.Event{Sequence: event.Number}).SizeVT()
	costUs := int64(size)*microsecondsPerSecond/h.getRefillRate(signer, event.Stream) + 1
	h.budgets.Set(key, &statepb.EventBudget{FullAtUs: max(budget.GetFullAtUs(), 1000*event.TimeMs) + costUs, ReportedAtMs: budget.GetReportedAtMs()})
}

// ClaimBudgetReport reports whether an event about signer's exhausted budget in stream is due, and if so records it.
func (h *History) ClaimBudgetReport(signer Account, stream api.EventStream, timeMs int64) bool {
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
