package spec

import "github.com/quorate/quorate/api"

// EqualsExceptSecretVersions reports whether two task specs differ at most in the versions of their secrets.
func EqualsExceptSecretVersions(a, b *api.TaskSpec) bool {
	if len(a.GetSecrets()) == 0 || a == b {
		return a.EqualVT(b)
	}
	return clearSecretVersions(a).EqualVT(clearSecretVersions(b))
}

// ServiceEqualsExceptSecretVersions is EqualsExceptSecretVersions for service specs.
func ServiceEqualsExceptSecretVersions(a, b *api.ServiceSpec) bool {
	if len(a.GetTask().GetSecrets()) == 0 || !EqualsExceptSecretVersions(a.GetTask(), b.GetTask()) {
		return false
	}
	a = a.CloneVT()
	a.Task = b.GetTask()
	return a.EqualVT(b)
}

// clearSecretVersions returns a copy of task whose secret references have no version.
func clearSecretVersions(task *api.TaskSpec) *api.TaskSpec {
	task = task.CloneVT()
	for _, reference := range task.GetSecrets() {
		reference.Version, reference.Digest = 0, nil
		reference.SetAlternate(nil)
	}
	return task
}

// ClearCredentialsVersion returns task if it has no registry credentials, and otherwise a copy without their versions.
func ClearCredentialsVersion(task *api.TaskSpec) *api.TaskSpec {
	if index := task.FindCredentialsIndex(); index >= 0 {
		task = task.CloneVT()
		task.Secrets[index].Version, task.Secrets[index].Digest = 0, nil
		task.Secrets[index].SetAlternate(nil)
	}
	return task
}
