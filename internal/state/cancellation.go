package state

import (
	"fmt"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// anySigner takes the place of the signer in the key of an administrator's cancellation.
var anySigner certificate.PublicKey

func encodeCancellationKey(signer certificate.PublicKey, commandID []byte) string {
	return string(signer[:]) + string(commandID)
}

// cancelCommand records that commandID is to be rejected. The command's signer is unknown until it arrives, so the
// record of an operator below the role admin matches only commands of that operator's key.
func (c sessionController) cancelCommand(request *request, commandID []byte) error {
	if err := checkOnlyOperation(request, "command.cancel"); err != nil {
		return err
	}
	if size := len(certificate.Hash{}); len(commandID) != size {
		return fmt.Errorf("command_id has %d bytes, expected %d", len(commandID), size)
	}
	scope := request.command.Signer
	if isAdministrator(request.signer.operator) {
		scope = anySigner
	}
	if result, signer, found := c.sessions.findResultInBlock(commandID); found {
		if scope != anySigner && scope != signer {
			return rejection.New(api.ResultCode_RESULT_CODE_PERMISSION_DENIED, "another key signed command %x, so only an administrator may cancel it", commandID)
		}
		if result.Code != api.ResultCode_RESULT_CODE_APPLIED {
			return nil
		}
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "command %x has already applied, at height %d", commandID, result.Height)
	}
	keys, _ := listKeysFrom(c.cancellations, string(scope[:]), maxSignerCancellations)
	if len(keys) == maxSignerCancellations && strings.HasPrefix(keys[len(keys)-1], string(scope[:])) {
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "operator %q has reached the limit of %d unexpired cancellations",
			request.signer.name, maxSignerCancellations)
	}
	// Cluster time may lag after an outage. The canceled command was signed before this one's session expires.
	expiresAtMs := request.command.Session.ExpiresAtMs + api.MaxSessionLifetime.Milliseconds()
	c.cancellations.Set(encodeCancellationKey(scope, commandID), &statepb.Cancellation{ExpiresAtMs: expiresAtMs})
	if c.getContextRules().protectsAdministrators() {
		// The record of anySigner does not match the administrator's own commands either.
		c.cancellations.Set(encodeCancellationKey(request.command.Signer, commandID), &statepb.Cancellation{ExpiresAtMs: expiresAtMs})
	}
	return nil
}

// protectsAdministrators reports whether an administrator's votes on proposals are exempt from the cancellations of
// others. A faulty leader can reveal a command's ID and delay it, so the thief of one key could block its own removal.
func (c currentContextRules) protectsAdministrators() bool {
	return c.getApprovalThreshold() > 1
}

func isProposalVote(operation *api.Operation) bool {
	return operation.GetCreateProposal() != nil || operation.GetApproveProposal() != nil || operation.GetWithdrawProposal() != nil
}

func (c sessionController) isCanceled(command *Command) bool {
	switch {
	case c.cancellations.Len() == 0:
		return false
	case c.cancellations.Has(encodeCancellationKey(command.Signer, command.ID[:])):
		return true
	}
	// A vote beside other operations would exempt those too.
	operations := command.Body.Operations
	isExempt := c.getContextRules().protectsAdministrators() && len(operations) == 1 && isProposalVote(operations[0])
	return !isExempt && c.cancellations.Has(encodeCancellationKey(anySigner, command.ID[:]))
}

// sweepCancellations visits one row, which the height selects.
func (c sessionController) sweepCancellations() {
	if count := uint64(c.cancellations.Len()); count > 0 {
		if key, row, _ := c.cancellations.GetAt(int(c.header.Height % count)); row.ExpiresAtMs <= c.header.TimeMs {
			c.cancellations.Delete(key)
		}
	}
}
