package state

import (
	"cmp"
	"fmt"
	"math"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
)

// The invariant of this file: at least as many administrators as the approval threshold are permanent, so that no
// expiry leaves the cluster unable to change its operators.

// FindOperator returns the operator that has key, unless it has expired or is suspended.
func (s *State) FindOperator(key certificate.PublicKey) (*api.Operator, bool) {
	return s.getAccess().findOperator(key)
}

func (c accessController) findOperator(key certificate.PublicKey) (*api.Operator, bool) {
	if operator, found := c.operators.byKey.Get(string(key[:])); found && c.isActive(operator) {
		return operator, true
	}
	return nil, false
}

// ExplainInactiveKey returns the words that follow "key K " in the refusal of an expired or suspended operator, and
// precede its verb. For any other key it returns "".
func (s *State) ExplainInactiveKey(key certificate.PublicKey) string {
	switch operator, found := s.operators.byKey.Get(string(key[:])); {
	case !found || s.getAccess().isActive(operator):
		return ""
	case operator.Suspended:
		return "is suspended, and so "
	default:
		return "has expired, and so "
	}
}

func (c accessController) isActive(operator *api.Operator) bool {
	return !operator.Suspended && (operator.ExpiresAtMs == 0 || operator.ExpiresAtMs > c.header.TimeMs)
}

func isAdministrator(operator *api.Operator) bool { return operator.GetRole() == api.Role_ROLE_ADMIN }

func isPermanentAdministrator(operator *api.Operator) bool {
	return isAdministrator(operator) && !operator.Suspended && operator.ExpiresAtMs == 0
}

func (c accessController) findOperatorByName(name string) (*api.Operator, error) {
	operator, found := c.operators.byName.Get(name)
	if !found {
		return nil, rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "operator %.64q does not exist", name)
	}
	return operator, nil
}

func (c accessController) addOperator(operator *api.Operator) error {
	if err := spec.ValidateName("operator", operator.GetName()); err != nil {
		return err
	}
	if operator.ServicePrefix != "" {
		if err := spec.ValidateName("service prefix", operator.ServicePrefix); err != nil {
			return err
		}
	}
	switch {
	case operator.BackupOnly && (operator.Role != api.Role_ROLE_UNSPECIFIED || operator.ServicePrefix != ""):
		return stable.Errorf("operator %q may only take backups, which hold the whole cluster, so it can have no other role and no prefix", operator.Name)
	case !operator.BackupOnly && (operator.Role < api.Role_ROLE_VIEWER || operator.Role > api.Role_ROLE_ADMIN):
		return stable.Errorf("operator %q has role %d, expected viewer, scaler, deployer or admin", operator.Name, operator.Role)
	case isAdministrator(operator) && operator.ServicePrefix != "":
		return stable.Errorf("operator %q cannot have both the role admin and a service prefix: an admin can add operators without one", operator.Name)
	case c.operators.byName.Has(operator.Name):
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "operator %q already exists", operator.Name)
	case c.joinTokens.byName.Has(operator.Name):
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "the name %q belongs to a join token, and events name both as signers", operator.Name)
	case c.operators.byName.Len() >= MaxOperators:
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "the cluster has %d operators, which is the limit", MaxOperators)
	}
	if err := cmp.Or(c.checkKeyUnused(operator.Key), c.validateExpiry(operator.ExpiresAtMs), c.validateBounds(operator)); err != nil {
		return err
	}
	// A command with an unknown field is rejected before it gets here.
	operator = operator.CloneVT()
	if operator.AddedAfterEvent = 0; operator.ServicePrefix != "" && !c.IsBelowLevel4() {
		operator.AddedAfterEvent = c.header.EventCount
	}
	c.setOperator(operator)
	c.getStore().TrackPrefix(operator.ServicePrefix, 1)
	return nil
}

func (c accessController) validateExpiry(expiresAtMs int64) error {
	if expiresAtMs != 0 && expiresAtMs <= c.header.TimeMs {
		return fmt.Errorf("expires_at_ms is %d, expected 0 or more than the cluster time %d", expiresAtMs, c.header.TimeMs)
	}
	return nil
}

// setOperator stores operator, which nothing else refers to.
func (c accessController) setOperator(operator *api.Operator) {
	if operator.Bounds.SizeVT() == 0 {
		operator.Bounds = nil
	}
	c.operators.set(operator)
	if operator.ExpiresAtMs != 0 {
		*c.nextExpiryMs = min(*c.nextExpiryMs, operator.ExpiresAtMs)
	}
}

func (c accessController) deleteOperator(operator *api.Operator) {
	c.operators.delete(operator)
	c.getStore().TrackPrefix(operator.ServicePrefix, -1)
}

// checkDispensable rejects the removal, suspension or expiry of an administrator that the threshold needs.
func (c accessController) checkDispensable(operator *api.Operator) error {
	const conflict = api.ResultCode_RESULT_CODE_CONFLICT
	switch threshold := c.getApprovalThreshold(); {
	case !isPermanentAdministrator(operator) || c.operators.permanentAdministratorCount > threshold:
		return nil
	case c.operators.administratorCount == 1:
		return rejection.New(conflict, "operator %q is the last admin: add another admin first", operator.Name)
	default:
		return rejection.New(conflict, "without operator %q, fewer admins than the approval threshold of %d would be active and have no expiry: add another admin first",
			operator.Name, threshold)
	}
}

func (c accessController) removeOperator(request *request, name string) error {
	operator, err := c.findOperatorByName(name)
	if err == nil {
		err = c.checkDispensable(operator)
	}
	if err == nil {
		c.deleteOperator(operator)
		for _, token := range c.joinTokens.listCreatedBy(name) {
			c.discardJoinToken(request, token, stable.Sprintf("its creator %q has been removed", name))
		}
	}
	return err
}

func (c accessController) suspendOperator(name string) error {
	operator, err := c.findOperatorByName(name)
	if err == nil {
		err = c.checkDispensable(operator)
	}
	if err == nil {
		operator = operator.CloneVT()
		operator.Suspended = true
		c.setOperator(operator)
	}
	return err
}

func (c accessController) updateOperator(update *api.UpdateOperator) error {
	operator, err := c.findOperatorByName(update.GetName())
	switch {
	case err != nil:
		return err
	case update.ExpiresAtMs == nil && update.Bounds == nil && update.NoExec == nil && !update.Resume:
		return stable.Errorf("the update of operator %q sets nothing", operator.Name)
	case update.Resume && !operator.Suspended:
		// A proposal made in advance must not undo a later suspension.
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "operator %q is not suspended", operator.Name)
	case update.GetExpiresAtMs() != 0:
		if err := cmp.Or(c.validateExpiry(update.GetExpiresAtMs()), c.checkDispensable(operator)); err != nil {
			return err
		}
	}
	operator = operator.CloneVT()
	operator.Suspended = operator.Suspended && !update.Resume
	if update.ExpiresAtMs != nil {
		operator.ExpiresAtMs = *update.ExpiresAtMs
	}
	if update.NoExec != nil {
		operator.NoExec = *update.NoExec
	}
	if update.Bounds != nil {
		operator.Bounds = update.Bounds.CloneVT()
	}
	if err := c.validateBounds(operator); err != nil {
		return err
	}
	c.setOperator(operator)
	return nil
}

// listExpiredOperators returns the names of the operators that have expired since previousTimeMs.
func (c accessController) listExpiredOperators(previousTimeMs int64) (names []string) {
	if c.header.TimeMs < *c.nextExpiryMs {
		return nil
	}
	*c.nextExpiryMs = math.MaxInt64
	for name, operator := range c.operators.byName.All() {
		if operator.ExpiresAtMs > c.header.TimeMs {
			*c.nextExpiryMs = min(*c.nextExpiryMs, operator.ExpiresAtMs)
		} else if operator.ExpiresAtMs > previousTimeMs {
			names = append(names, name)
		}
	}
	return names
}

// disownEarlierEvents runs when feature level 4 begins. No earlier level has recorded whether an operator's name had another key.
func (c accessController) disownEarlierEvents() {
	for _, operator := range c.operators.listMatching(func(operator *api.Operator) bool { return operator.ServicePrefix != "" }) {
		operator = operator.CloneVT()
		operator.AddedAfterEvent = c.header.EventCount
		c.setOperator(operator)
	}
}
