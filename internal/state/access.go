package state

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
)

// signer is a key that may send commands.
type signer struct {
	name string
	// operator is nil for a join token.
	operator *api.Operator
}

// IsJoinToken reports whether key belongs to a join token. That includes a used-up or recently expired token, so
// that its holder can resend a command for the receipt, or learn why it cannot join.
func (s *State) IsJoinToken(key certificate.PublicKey) bool {
	signer, found := s.getAccess().findSigner(key)
	return found && signer.operator == nil
}

func (c accessController) findSigner(key certificate.PublicKey) (signer, bool) {
	if operator, found := c.findOperator(key); found {
		return signer{name: operator.Name, operator: operator}, true
	}
	if token, found := c.joinTokens.byKey.Get(string(key[:])); found && !c.isPastRetention(token) {
		return signer{name: token.Name}, true
	}
	return signer{}, false
}

func (c accessController) isPastRetention(token *api.JoinToken) bool {
	return token.ExpiresAtMs <= c.header.TimeMs-joinTokenRetentionMs
}

// checkKeyUnused validates a signing key that is about to gain rights. One key never has two kinds of rights, so
// that a stolen manager or worker key is worth nothing else.
func (c accessController) checkKeyUnused(encoded []byte) error {
	key, err := certificate.ParsePublicKey(encoded)
	if err != nil {
		return err
	}
	if holder := c.describeKeyHolder(key); holder != "" {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "key %s already belongs to %s", key, holder)
	}
	return nil
}

func (c accessController) describeKeyHolder(key certificate.PublicKey) string {
	if operator, found := c.operators.byKey.Get(string(key[:])); found {
		return stable.Sprintf("operator %q", operator.Name)
	}
	if token, found := c.joinTokens.byKey.Get(string(key[:])); found {
		return stable.Sprintf("join token %q", token.Name)
	}
	if index, found := c.Fleet().FindWorkerByKey(key); found {
		return stable.Sprintf("worker %q", c.Fleet().GetWorkerSpec(index).GetName())
	}
	if c.Fleet().IsRemovedWorker(key) {
		return "a worker that has been removed"
	}
	if retired, found := c.retiredKeys.Get(string(key[:])); retired.GetWasCancelled() {
		return "a manager of a cancelled replacement; create new keys with `quorate manager keygen` in empty directories"
	} else if found {
		return fmt.Sprintf("a manager of epoch %d", retired.Epoch)
	}
	replacement := c.membership.Replacement
	for _, manager := range slices.Concat(
		c.membership.Managers.GetManagers(), replacement.GetStagedManagers().GetManagers(), []*api.Manager{replacement.GetNewcomer()},
	) {
		if bytes.Equal(manager.GetSigningKey(), key[:]) {
			return stable.Sprintf("manager %q", manager.Name)
		}
	}
	return ""
}

// normalizeLabels validates labels, and returns sorted copies without unknown fields.
func normalizeLabels(labels []*api.Label) ([]*api.Label, error) {
	sorted, err := spec.NormalizeLabels(labels)
	var copies []*api.Label
	for _, label := range sorted {
		copies = append(copies, &api.Label{Key: label.GetKey(), Value: label.GetValue()})
	}
	return copies, err
}

func (c accessController) createJoinToken(request *request, token *api.JoinToken) error {
	if err := spec.ValidateName("join token", token.GetName()); err != nil {
		return err
	}
	if token.Region != "" {
		if err := spec.ValidateName("region", token.Region); err != nil {
			return err
		}
	}
	labels, err := normalizeLabels(token.Labels)
	if err != nil {
		return err
	}
	// The new token displaces those that are past retention, and an expired one of the same name.
	displaced := c.joinTokens.listMatching(func(other *api.JoinToken) bool {
		return c.isPastRetention(other) || other.Name == token.Name && other.ExpiresAtMs <= c.header.TimeMs
	})
	existing, exists := c.joinTokens.byName.Get(token.Name)
	switch {
	case token.ExpiresAtMs <= c.header.TimeMs:
		return stable.Errorf("join token %q has expires_at_ms %d, expected more than the cluster time %d", token.Name, token.ExpiresAtMs, c.header.TimeMs)
	case token.RemainingUses == 0:
		return stable.Errorf("join token %q has 0 uses, expected at least 1", token.Name)
	case exists && !slices.Contains(displaced, existing):
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "join token %q already exists", token.Name)
	case c.operators.byName.Has(token.Name):
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "the name %q belongs to an operator, and events name both as signers", token.Name)
	case c.joinTokens.byName.Len()-len(displaced) >= MaxJoinTokens:
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "the cluster has %d join tokens, which is the limit", MaxJoinTokens)
	}
	if err := cmp.Or(c.checkKeyUnused(token.Key), c.checkNotProposed(token.Name, token.Key)); err != nil {
		return err
	}
	for _, other := range displaced {
		c.joinTokens.delete(other)
		request.accessRevoked = true
	}
	stored := &api.JoinToken{
		Name: token.Name, Key: token.Key, ExpiresAtMs: token.ExpiresAtMs, RemainingUses: token.RemainingUses, Labels: labels, Region: token.Region,
	}
	if !c.IsBelowLevel4() {
		stored.Creator = request.signer.name
	}
	c.joinTokens.set(stored)
	return nil
}

func (c accessController) revokeJoinToken(name string) error {
	token, found := c.joinTokens.byName.Get(name)
	if !found {
		return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "join token %.64q does not exist", name)
	}
	c.joinTokens.delete(token)
	return nil
}

// discardJoinToken revokes token as a consequence of the operation in execution.
func (c accessController) discardJoinToken(request *request, token *api.JoinToken, reason string) {
	c.joinTokens.delete(token)
	request.addEvent(eventClassAccess, "join-token.revoke", token.Name, reason)
	request.accessRevoked = true
}

func (c accessController) joinWorker(request *request, join *api.JoinWorker) error {
	const denied = api.ResultCode_RESULT_CODE_PERMISSION_DENIED
	spec := join.Spec
	token, _ := c.joinTokens.byName.Get(request.signer.name)
	creator, _ := c.operators.byName.Get(token.Creator)
	switch {
	case creator != nil && !c.isActive(creator):
		return rejection.New(denied, "join token %q was created by operator %q, which is suspended or has expired", token.Name, creator.Name)
	case token.ExpiresAtMs <= c.header.TimeMs:
		return rejection.New(denied, "join token %q has expired", token.Name)
	case token.RemainingUses == 0:
		return rejection.New(denied, "join token %q has no uses left", token.Name)
	case spec == nil:
		return fmt.Errorf("worker.join has no worker spec")
	case len(spec.Labels) > 0:
		return rejection.New(denied, "a joining worker cannot choose labels: it gets those of join token %q", token.Name)
	case spec.Gpus > 0:
		return rejection.New(denied, "a joining worker cannot state GPUs: an administrator sets them with 'node update --gpus'")
	}
	if err := c.getContextRules().checkJoinProof(request, join); err != nil {
		return err
	}
	spec = spec.CloneVT()
	spec.Labels = token.Labels
	if token.Region != "" {
		spec.Region = token.Region
	}
	if err := c.addWorker(request.command.ID, spec); err != nil {
		return err
	}
	token = token.CloneVT()
	token.RemainingUses--
	c.joinTokens.set(token)
	return nil
}

func (c accessController) addWorker(commandID certificate.Hash, spec *api.WorkerSpec) error {
	if err := cmp.Or(c.checkKeyUnused(spec.GetKey()), c.checkNotProposed("", spec.GetKey())); err != nil {
		return stable.Errorf("worker %.64q: %w", spec.GetName(), err)
	}
	_, err := c.orchestrator.AddWorker(commandID, spec)
	return err
}

func (s *State) removeWorker(commandID certificate.Hash, operation *api.RemoveWorker) error {
	if s.orchestrator.ReleaseRemovedWorker(operation) {
		return nil
	}
	index, err := s.orchestrator.RemoveWorker(commandID, operation)
	if err == nil {
		// The next worker with this index can be evicted only by claims that are signed after this block.
		s.witnesses.suspects.Delete(index)
	}
	return err
}
