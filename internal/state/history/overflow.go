package history

import (
	"github.com/quorate/quorate/api"
)

// No command can be rejected for the events that the cluster writes by itself. Each such event therefore has an owner,
// which is the operator that caused it. Beyond that operator's budget it goes to the overflow of its stream, where it
// displaces only other events beyond a budget.

// ownedStream identifies the budget of an operator in a stream that has an overflow.
type ownedStream struct {
	owner  string
	stream api.EventStream
}

// openCharge is what the current block takes from one budget. An owner may overdraw a budget by one block.
type openCharge struct {
	ownedStream
	isExhausted bool
	sizeBytes   int
	timeMs      int64
}

// encodeKey differs from every result of encodeBudgetKey in its last byte, because no stream has budgets of both kinds.
func (o ownedStream) encodeKey() string { return o.owner + string(rune(o.stream)) }

// AppendOwned is Append for an event of a stream that has an overflow. It changes event.Stream to that overflow if owner
// had no budget at the start of the block.
func (h *History) AppendOwned(owner string, event *api.Event) {
	charge := h.openCharge(ownedStream{owner, event.Stream}, event.TimeMs)
	if charge.isExhausted {
		event.Stream = event.Stream.GetOverflow()
		h.Append(event)
		return
	}
	charge.sizeBytes += h.Append(event)
}

func (h *History) openCharge(key ownedStream, timeMs int64) *openCharge {
	// Consecutive events mostly have one owner.
	if count := len(h.charges); count > 0 && h.charges[count-1].ownedStream == key {
		return h.charges[count-1]
	}
	charge := h.chargesByKey[key]
	if charge == nil {
		if h.chargesByKey == nil {
			h.chargesByKey = map[ownedStream]*openCharge{}
		}
		charge = &openCharge{ownedStream: key, isExhausted: h.getDelayMs(key.encodeKey(), key.stream, timeMs) > 0, timeMs: timeMs}
		h.charges, h.chargesByKey[key] = append(h.charges, charge), charge
	}
	return charge
}

func (h *History) closeCharges() {
	for _, charge := range h.charges {
		if !charge.isExhausted {
			h.chargeBytes(charge.encodeKey(), charge.stream, charge.sizeBytes, charge.timeMs)
		}
	}
	h.charges, h.chargesByKey = nil, nil
}

// isUnusedOverflow holds for every overflow below feature level 5. Such a stream is in no hash.
func (s *stream) isUnusedOverflow() bool { return s.info.Stream.IsOverflow() && s.info.Head == nil }
