package client

import (
	"context"
	"errors"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// The actions of the events of proposals.
const (
	actionCreateProposal  = "proposal.create"
	actionApproveProposal = "proposal.approve"
)

// DescribeResult returns the outcome that the result of the command id shows by itself, as in a receipt. Below feature
// level 4, a result does not show that its command only stored a proposal.
func DescribeResult(id certificate.Hash, result *api.Result) Outcome {
	outcome := newExecutedOutcome(id, result, nil)
	if result.ProposalCreated {
		outcome.Status, outcome.Err = StatusProposed, &ProposedError{ID: id}
	}
	return outcome
}

// InterpretResult returns the present outcome of the command id, which has result. If the command stored a proposal, that
// is the outcome of the proposed changes: proposed while they wait, applied once approved, and otherwise rejected.
func (c *Client) InterpretResult(ctx context.Context, id certificate.Hash, result *api.Result) Outcome {
	isProposal, err := c.hasCreatedProposal(ctx, id, result)
	if err != nil {
		return newFailedLookup(id, err)
	}
	if !isProposal {
		return newExecutedOutcome(id, result, nil)
	}
	result = result.CloneVT()
	result.ProposalCreated = true
	_, _, err = c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_PROPOSALS, CommandId: id[:]})
	if err == nil {
		return DescribeResult(id, result)
	}
	if GetResultCode(err) != api.ResultCode_RESULT_CODE_NOT_FOUND {
		return newUnknownOutcome(id, errors.New("it stored a proposal, whose lookup was "+err.Error()))
	}
	approval, err := c.findFinalApproval(ctx, id)
	switch {
	case err != nil:
		return newFailedLookup(id, err)
	case approval == nil:
		result.Code, result.Message = api.ResultCode_RESULT_CODE_CONFLICT, "its proposal has expired, or was withdrawn or discarded"
	default:
		result.ProposalApplied, result.Height = true, approval.Height
	}
	return newExecutedOutcome(id, result, nil)
}

// hasCreatedProposal consults the events at the feature levels whose results do not say.
func (c *Client) hasCreatedProposal(ctx context.Context, id certificate.Hash, result *api.Result) (bool, error) {
	if result.ProposalCreated || result.Code != api.ResultCode_RESULT_CODE_APPLIED || len(result.ServiceVersions) > 0 {
		return result.ProposalCreated, nil
	}
	// The result may precede a raise of the level.
	events, err := c.listCommandEvents(ctx, id[:])
	if GetResultCode(err) == api.ResultCode_RESULT_CODE_PERMISSION_DENIED {
		// Such a key reads only its own results, and cannot propose.
		return false, nil
	}
	return slices.ContainsFunc(events, isProposalCreation), err
}

func isProposalCreation(event *api.Event) bool { return event.Action == actionCreateProposal }

func (c *Client) listCommandEvents(ctx context.Context, id []byte) ([]*api.Event, error) {
	result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS, CommandId: id})
	return result.GetEvents(), err
}

// findFinalApproval returns the event of the approval that applied the closed proposal id, or nil if none did.
func (c *Client) findFinalApproval(ctx context.Context, id certificate.Hash) (*api.Event, error) {
	var last *api.Event
	for event, err := range c.ListEvents(ctx, &api.Query{Stream: api.EventStream_EVENT_STREAM_ACCESS, Action: actionApproveProposal}) {
		if err != nil {
			return nil, err
		}
		if event.Target == id.String() {
			last = event
		}
	}
	if last != nil {
		// The events of the changes follow that of the approval which applies them.
		events, err := c.listCommandEvents(ctx, last.CommandId)
		if err != nil || len(events) > 1 {
			return last, err
		}
	}
	// A stream loses its oldest events first, so no approval is missing if the creation is still there.
	events, err := c.listCommandEvents(ctx, id[:])
	if err == nil && !slices.ContainsFunc(events, isProposalCreation) {
		err = errors.New("inconclusive: the events of the proposal have expired")
	}
	return nil, err
}
