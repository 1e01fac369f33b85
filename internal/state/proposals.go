package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/stable"
)

// Above a threshold of 1, an api.AccessChange applies only as part of a proposal. No single administrator can delete or
// outdate another's proposal, because the holder of a stolen key would then prevent its removal.

func (c *clusterContext) getApprovalThreshold() int {
	return int(max(c.membership.ApprovalThreshold, 1))
}

// checkApproved rejects an operation that needs a proposal.
func (c accessController) checkApproved(request *request, operation *api.Operation) error {
	if c.getApprovalThreshold() == 1 || request.isApproved || operation.ToAccessChange() == nil {
		return nil
	}
	if suspend := operation.GetSuspendOperator(); suspend != nil {
		if operator, _ := c.operators.byName.Get(suspend.Name); !isAdministrator(operator) {
			return nil
		}
	}
	return rejection.New(api.ResultCode_RESULT_CODE_APPROVAL_REQUIRED, "%s needs the approval of %d administrators",
		findDefinition(operation).action, c.getApprovalThreshold())
}

func (c accessController) setApprovalThreshold(request *request, threshold uint32) error {
	if threshold == 0 {
		return errors.New("the approval threshold is 0, expected at least 1")
	}
	if count := c.operators.permanentAdministratorCount; uint64(threshold) > uint64(count) {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
			"an approval threshold of %d needs as many active admins without an expiry, and the cluster has %d", threshold, count)
	}
	c.membership = c.membership.CloneVT()
	c.membership.ApprovalThreshold = threshold
	for _, proposal := range c.listProposals(c.isOpen) {
		c.discardProposal(request, proposal, "the approval threshold has been set")
	}
	return nil
}

func (c accessController) listProposals(predicate func(*api.Proposal) bool) (proposals []*api.Proposal) {
	for _, proposal := range c.proposals.All() {
		if predicate(proposal) {
			proposals = append(proposals, proposal)
		}
	}
	return proposals
}

func (c accessController) isOpen(proposal *api.Proposal) bool {
	return proposal.GetExpiresAtMs() > c.header.TimeMs
}

func (c accessController) findProposal(id []byte) (*api.Proposal, error) {
	if proposal, _ := c.proposals.Get(string(id)); c.isOpen(proposal) {
		return proposal, nil
	}
	return nil, rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND,
		"proposal %.32x is not open: it has applied, expired or been withdrawn, or a later change has discarded it", id)
}

func (c accessController) discardProposal(request *request, proposal *api.Proposal, reason string) {
	c.proposals.Delete(string(proposal.Id))
	request.addEvent(eventClassAccess, "proposal.discard", fmt.Sprintf("%x", proposal.Id), reason)
}

// checkNotProposed keeps a join token or a worker, which need no approval, from taking a key or an operator's name that an
// open proposal needs. signerName is empty for a worker.
func (c accessController) checkNotProposed(signerName string, key []byte) error {
	for _, proposal := range c.listProposals(c.isOpen) {
		for _, change := range proposal.Changes {
			operator, learner := change.GetAddOperator(), change.GetBeginReplacement().GetNewcomer()
			if operator != nil && (operator.Name == signerName || bytes.Equal(operator.Key, key)) || learner != nil && bytes.Equal(learner.SigningKey, key) {
				return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "the key or the name belongs to the open proposal %x", proposal.Id)
			}
		}
	}
	return nil
}

func checkOnlyOperation(request *request, action string) error {
	if len(request.operations) > 1 {
		return fmt.Errorf("%s must be the only operation of its command", action)
	}
	return nil
}

func (s *State) createProposal(parent *request, changes []*api.AccessChange) error {
	proposal := &api.Proposal{
		Id: parent.command.ID[:], Changes: changes, Approvers: []string{parent.signer.name}, ExpiresAtMs: s.header.TimeMs + proposalLifetimeMs,
	}
	if err := checkOnlyOperation(parent, "proposal.create"); err != nil {
		return err
	}
	own := s.getAccess().listProposals(func(other *api.Proposal) bool {
		return s.getAccess().isOpen(other) && other.Approvers[0] == parent.signer.name
	})
	switch {
	case len(changes) == 0 || len(changes) > maxProposalChanges || proposal.SizeVT() > maxProposalBytes:
		return fmt.Errorf("the proposal has %d changes in %d bytes, expected 1 to %d in at most %d",
			len(changes), proposal.SizeVT(), maxProposalChanges, maxProposalBytes)
	case s.getApprovalThreshold() == 1:
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "the approval threshold is 1, so the changes need no proposal")
	case len(own) >= maxOpenProposals:
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "operator %q has %d open proposals, which is the limit", parent.signer.name, len(own))
	}
	// Nobody is asked to approve changes that cannot apply.
	trialRequest := s.newRequest(parent.command, parent.signer)
	err := s.fork().applyProposal(trialRequest, proposal)
	parent.scanCost += trialRequest.scanCost
	if err != nil {
		return err
	}
	for _, expired := range s.getAccess().listProposals(func(other *api.Proposal) bool { return !s.getAccess().isOpen(other) }) {
		s.proposals.Delete(string(expired.Id))
	}
	// The copy does not retain the memory of the command.
	s.proposals.Set(string(proposal.Id), proposal.CloneVT())
	return nil
}

func (s *State) approveProposal(request *request, id []byte) error {
	if err := checkOnlyOperation(request, "proposal.approve"); err != nil {
		return err
	}
	proposal, err := s.getAccess().findProposal(id)
	if err != nil {
		return err
	}
	if slices.Contains(proposal.Approvers, request.signer.name) {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "operator %q has already approved proposal %x: another administrator must", request.signer.name, id)
	}
	proposal = proposal.CloneVT()
	proposal.Approvers = append(proposal.Approvers, request.signer.name)
	activeCount := 0
	for _, name := range proposal.Approvers {
		// Any change of an approver other than its expiry discards the proposal.
		if approver, found := s.operators.byName.Get(name); found && s.getAccess().isActive(approver) {
			activeCount++
		}
	}
	if activeCount < s.getApprovalThreshold() {
		s.proposals.Set(string(id), proposal)
		return nil
	}
	trial := s.fork()
	trial.proposals.Delete(string(id))
	if err := trial.applyProposal(request, proposal); err != nil {
		return err
	}
	*s = *trial
	s.getAccess().discardStaleProposals(request, proposal)
	return nil
}

// applyProposal applies the changes of proposal. After an error, s must be discarded.
func (s *State) applyProposal(request *request, proposal *api.Proposal) error {
	request.isApproved = true
	for index, change := range proposal.Changes {
		eventIndex := len(request.events)
		if err := s.applyOperation(request, change.ToOperation()); err != nil {
			return stable.Errorf("change %d of %d: %w", index+1, len(proposal.Changes), err)
		}
		event := request.events[eventIndex].event
		event.Message = strings.TrimPrefix(event.Message+"; approved by "+strings.Join(proposal.Approvers, ", "), "; ")
	}
	return nil
}

// discardStaleProposals discards the proposals that concern something that applied has changed, their approvers included.
func (c accessController) discardStaleProposals(request *request, applied *api.Proposal) {
	changed := listSubjects(applied)
	for _, other := range c.listProposals(c.isOpen) {
		subjects := listSubjects(other)
		for _, name := range other.Approvers {
			subjects = append(subjects, "operator "+name)
		}
		if index := slices.IndexFunc(subjects, func(subject string) bool { return slices.Contains(changed, subject) }); index >= 0 {
			c.discardProposal(request, other, fmt.Sprintf("proposal %x has changed the %s", applied.Id, subjects[index]))
		}
	}
}

// listSubjects names what each change of proposal writes, such as "operator alice" or "replacement".
func listSubjects(proposal *api.Proposal) (subjects []string) {
	for _, change := range proposal.Changes {
		operation := change.ToOperation()
		subject, _, _ := strings.Cut(findDefinition(operation).action, ".")
		if subject == "operator" || subject == "grant" {
			subject += " " + getTarget(operation)
		}
		if share, unshare := operation.GetShareNetwork(), operation.GetUnshareNetwork(); share != nil || unshare != nil {
			subject = "share of network " + getTarget(operation) + " with prefix " + share.GetPrefix() + unshare.GetPrefix()
		}
		subjects = append(subjects, subject)
	}
	return subjects
}

func (c accessController) withdrawProposal(request *request, id []byte) error {
	proposal, err := c.findProposal(id)
	if err != nil {
		return err
	}
	switch index := slices.Index(proposal.Approvers, request.signer.name); index {
	case -1:
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "operator %q has not approved proposal %x, so it has nothing to withdraw", request.signer.name, id)
	case 0:
		c.proposals.Delete(string(id))
	default:
		proposal = proposal.CloneVT()
		proposal.Approvers = slices.Delete(proposal.Approvers, index, index+1)
		c.proposals.Set(string(id), proposal)
	}
	return nil
}

func (c accessController) queryProposals(reader *api.Operator, query *api.Query, result *api.QueryResult) error {
	if !isAdministrator(reader) {
		return rejection.New(api.ResultCode_RESULT_CODE_PERMISSION_DENIED, "listing proposals needs the role admin, and operator %q has the role %s",
			reader.Name, api.FormatRole(reader))
	}
	if len(query.CommandId) > 0 {
		proposal, err := c.findProposal(query.CommandId)
		result.Proposals = []*api.Proposal{proposal}
		return err
	}
	result.Proposals, result.NextPageToken = fillPage(func(yield func(string, *api.Proposal) bool) {
		for id, proposal := range c.proposals.Ascend(string(query.PageToken)) {
			if c.isOpen(proposal) && !yield(id, proposal) {
				return
			}
		}
	}, query.Limit)
	return nil
}
