package api

import "slices"

// The state machine depends on the results of this file.

// FindCredentialsIndex returns the index in x.Secrets of the registry credentials with which a worker pulls, or -1.
func (x *TaskSpec) FindCredentialsIndex() int {
	return slices.IndexFunc(x.GetSecrets(), (*SecretReference).GetRegistryCredentials)
}

// FindCredentials returns the reference at FindCredentialsIndex, or nil.
func (x *TaskSpec) FindCredentials() *SecretReference {
	if index := x.FindCredentialsIndex(); index >= 0 {
		return x.Secrets[index]
	}
	return nil
}

// FindAlternate returns a reference to the alternate version of x, or nil if it has none. x may be nil.
func (x *SecretReference) FindAlternate() *SecretReference {
	if x.GetAlternateVersion() == 0 {
		return nil
	}
	return &SecretReference{Name: x.Name, Version: x.AlternateVersion, Digest: x.AlternateDigest, RegistryCredentials: true}
}

// SetAlternate makes the version of other the alternate one of x. A nil other removes that.
func (x *SecretReference) SetAlternate(other *SecretReference) {
	x.AlternateVersion, x.AlternateDigest = other.GetVersion(), other.GetDigest()
}

// ListSecretVersions returns a reference to each secret version that a task needs: x.Secrets, followed by the alternate
// version of its registry credentials if they have one. The result must not be modified.
func (x *TaskSpec) ListSecretVersions() []*SecretReference {
	if alternate := x.FindCredentials().FindAlternate(); alternate != nil {
		return append(slices.Clip(x.Secrets), alternate)
	}
	return x.GetSecrets()
}
