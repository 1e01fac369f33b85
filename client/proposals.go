package client

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// ProposedError reports that operations have not applied, and wait in a proposal for other administrators.
type ProposedError struct {
	ID certificate.Hash
}

// Error implements error.
func (e *ProposedError) Error() string {
	return fmt.Sprintf("the change needs approval, and is stored as proposal %s", e.ID)
}

// Propose stores operations, each an api.AccessChange, for other administrators to approve. The proposal's ID is
// Outcome.CommandID.
func (c *Client) Propose(ctx context.Context, operations ...*api.Operation) Outcome {
	return c.proposeIf(ctx, nil, operations)
}

func (c *Client) proposeIf(ctx context.Context, preconditions *api.Preconditions, operations []*api.Operation) Outcome {
	create := &api.CreateProposal{}
	for index, operation := range operations {
		change := operation.ToAccessChange()
		if change == nil {
			return newRefusedOutcome(fmt.Errorf("operation %d of %d needs no approval, so a proposal cannot hold it: send it separately", index+1, len(operations)))
		}
		create.Changes = append(create.Changes, change)
	}
	return c.ExecuteIf(ctx, preconditions, &api.Operation{Kind: &api.Operation_CreateProposal{CreateProposal: create}})
}

// ExecuteOrPropose is Execute, followed by Propose if the cluster requires approvals. Once the proposal is stored, the
// outcome has StatusProposed and a *ProposedError.
func (c *Client) ExecuteOrPropose(ctx context.Context, operations ...*api.Operation) Outcome {
	return c.ExecuteOrProposeIf(ctx, nil, operations...)
}

// ExecuteOrProposeIf is ExecuteOrPropose with the preconditions of SubmitIf. They hold when the proposal is stored, and a
// later proposal that changes the same operator or grant discards it.
func (c *Client) ExecuteOrProposeIf(ctx context.Context, preconditions *api.Preconditions, operations ...*api.Operation) Outcome {
	outcome := c.ExecuteIf(ctx, preconditions, operations...)
	if GetResultCode(outcome.Err) != api.ResultCode_RESULT_CODE_APPROVAL_REQUIRED {
		return outcome
	}
	if outcome = c.proposeIf(ctx, preconditions, operations); outcome.Err == nil {
		outcome.Status, outcome.Err = StatusProposed, &ProposedError{ID: outcome.CommandID}
	}
	return outcome
}

// GetProposal returns an open proposal. Its changes never differ between two calls. It fails if they have a field that
// this release does not know, because the caller could not show all that it approves.
func (c *Client) GetProposal(ctx context.Context, id certificate.Hash) (*api.Proposal, error) {
	result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_PROPOSALS, CommandId: id[:]})
	if err != nil {
		return nil, err
	}
	if len(result.Proposals) != 1 {
		return nil, fmt.Errorf("the result for proposal %s holds %d proposals", id, len(result.Proposals))
	}
	proposal, known := result.Proposals[0], &api.Proposal{}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(api.Encode(proposal), known); err != nil || known.SizeVT() != proposal.SizeVT() {
		return nil, fmt.Errorf("proposal %s has fields of a later release: upgrade this program", id)
	}
	return proposal, nil
}

// ApproveProposal adds the approval of the client's key. The approval that reaches the threshold applies the changes.
func (c *Client) ApproveProposal(ctx context.Context, id certificate.Hash) Outcome {
	return c.Execute(ctx, &api.Operation{Kind: &api.Operation_ApproveProposal{ApproveProposal: &api.ApproveProposal{Id: id[:]}}})
}

// WithdrawProposal takes the approval of the client's key back. If that key made the proposal, it is deleted.
func (c *Client) WithdrawProposal(ctx context.Context, id certificate.Hash) Outcome {
	return c.Execute(ctx, &api.Operation{Kind: &api.Operation_WithdrawProposal{WithdrawProposal: &api.WithdrawProposal{Id: id[:]}}})
}

// SuspendOperator takes all rights from an operator's key. Unless that is an administrator's, it needs no approval.
func (c *Client) SuspendOperator(ctx context.Context, name string) Outcome {
	return c.ExecuteOrPropose(ctx, &api.Operation{Kind: &api.Operation_SuspendOperator{SuspendOperator: &api.SuspendOperator{Name: name}}})
}
