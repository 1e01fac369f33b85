package api

// FormatRole returns the name that users know an operator's role by.
func FormatRole(operator *Operator) string {
	if operator.GetBackupOnly() {
		return "backup"
	}
	return operator.GetRole().FormatName()
}

// FormatName returns the name that users know r by.
func (r Role) FormatName() string {
	if names := [...]string{"viewer", "scaler", "deployer", "admin"}; r >= Role_ROLE_VIEWER && r <= Role_ROLE_ADMIN {
		return names[r-Role_ROLE_VIEWER]
	}
	return "unspecified"
}

// ToOperation returns the operation that c stands for.
func (c *AccessChange) ToOperation() *Operation {
	operation := &Operation{}
	// Each field of an AccessChange is a field of an Operation.
	_ = operation.UnmarshalVT(Encode(c))
	return operation
}

// ToAccessChange returns o as an AccessChange, or nil if it is another operation.
func (o *Operation) ToAccessChange() *AccessChange {
	switch o.GetKind().(type) {
	case *Operation_AddOperator, *Operation_RemoveOperator, *Operation_UpdateOperator, *Operation_SuspendOperator, *Operation_UpdateGrant,
		*Operation_BeginReplacement, *Operation_CancelReplacement, *Operation_SetFeatureLevel, *Operation_SetApprovalThreshold,
		*Operation_UpdateNetwork, *Operation_ShareNetwork, *Operation_UnshareNetwork:
		change := &AccessChange{}
		_ = change.UnmarshalVT(Encode(o)) // See ToOperation.
		return change
	}
	return nil
}

// The labels of a secret that a stack deploy has written.
const (
	// StackLabel names the stack.
	StackLabel = "quorate.stack"
	// FingerprintLabel holds what a SecretComparison tests.
	FingerprintLabel = "quorate.stack.shared-fingerprint"
)

// GetLabel returns the value of the label with key, or "".
func GetLabel(labels []*Label, key string) string {
	for _, label := range labels {
		if label.GetKey() == key {
			return label.GetValue()
		}
	}
	return ""
}
