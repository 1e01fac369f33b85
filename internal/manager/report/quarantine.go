package report

import (
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Quarantine takes a report whose execution has panicked, and the earlier ones of its signer, out of blocks and the
// leader's deadlines. The signer's next report counts again.
func (r *Inbox) Quarantine(report state.Report) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range r.recent[report.Signer] {
		if known := &r.recent[report.Signer][index]; known.body.Sequence <= report.Body.Sequence {
			known.isQuarantined = true
		}
	}
}

// Decode returns signed, which SelectForBlock has returned for parent, as a report of a block.
func (r *Inbox) Decode(parent *state.State, signed *statepb.SignedReport) (report state.Report, err error) {
	body := r.findVerified(parent.Managers().Epoch, signed)
	if body == nil {
		body, err = decodeReport(signed)
	}
	return state.Report{Signer: int(signed.Signer), Body: body, ByteCount: len(signed.Report)}, err
}
