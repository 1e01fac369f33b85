package api

import "slices"

// BlocksTasks reports whether p, which may be nil, keeps any kind of task off its worker.
func (p *WorkerProblem) BlocksTasks() bool {
	return p.GetScope() != ProblemScope_PROBLEM_SCOPE_UNSPECIFIED || p.GetBlocksStandIns() || p.GetBlocksSecretFiles()
}

// HasSecretFiles reports whether a task of t needs room in its worker's secrets directory, for a secret or a config.
// The state machine uses this function, so its results must not change.
func (t *TaskSpec) HasSecretFiles() bool {
	isFile := func(secret *SecretReference) bool { return !secret.GetRegistryCredentials() }
	return len(t.GetContainer().GetConfigs()) > 0 || slices.ContainsFunc(t.GetSecrets(), isFile)
}
