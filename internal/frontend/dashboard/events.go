package dashboard

import (
	"encoding/hex"
	"slices"

	"github.com/quorate/quorate/api"
)

type eventRow struct {
	Number     uint64        `json:"number"`
	TimeMs     int64         `json:"time_ms"`
	Signer     string        `json:"signer"`
	Action     string        `json:"action"`
	IsRejected bool          `json:"is_rejected"`
	Target     string        `json:"target"`
	Message    string        `json:"message"`
	Changes    []*api.Change `json:"changes"`
}

// eventPage is the newest events before a number. An offset would not do, since each new event shifts all others.
type eventPage struct {
	Rows     []eventRow `json:"rows"`
	HasOlder bool       `json:"has_older"`
}

// describeEvents takes the result of a query whose limit is pageSize + 1.
func describeEvents(events []*api.Event, pageSize int) eventPage {
	page := eventPage{Rows: []eventRow{}, HasOlder: len(events) > pageSize}
	for _, event := range slices.Backward(events[max(0, len(events)-pageSize):]) {
		page.Rows = append(page.Rows, eventRow{
			Number: event.Number, TimeMs: event.TimeMs, Signer: event.Signer, Action: event.Action, Target: event.Target,
			IsRejected: event.Code != api.ResultCode_RESULT_CODE_APPLIED && event.Code != api.ResultCode_RESULT_CODE_UNSPECIFIED,
			Message:    event.Message, Changes: append([]*api.Change{}, event.Changes...),
		})
	}
	return page
}

type proposalRow struct {
	ID          string   `json:"id"`
	Approvers   []string `json:"approvers"`
	ExpiresAtMs int64    `json:"expires_at_ms"`
	Fields      []field  `json:"fields"`
}

func describeProposals(proposals []*api.Proposal) []proposalRow {
	rows := []proposalRow{}
	for _, proposal := range proposals {
		row := proposalRow{ID: hex.EncodeToString(proposal.Id), Approvers: append([]string{}, proposal.Approvers...), ExpiresAtMs: proposal.ExpiresAtMs, Fields: []field{}}
		for _, change := range proposal.Changes {
			row.Fields = append(row.Fields, flattenMessage(change)...)
		}
		rows = append(rows, row)
	}
	return rows
}
