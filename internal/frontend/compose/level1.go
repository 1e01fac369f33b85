package compose

import "github.com/quorate/quorate/api"

// reduceToLevel1 removes from task what a cluster at feature level 1 rejects, so that deploys work during an upgrade.
func reduceToLevel1(task *api.TaskSpec) (notices []string) {
	if task.StopDelayMs != nil || task.EntrypointLength != nil {
		notices = []string{"the stop delay and an entrypoint that outlasts --args need `quorate feature-level 2`"}
	}
	task.EntrypointLength, task.Container, task.Networks, task.StopDelayMs = nil, nil, nil, nil
	for _, secret := range task.Secrets {
		secret.Directory, secret.Uid, secret.Gid, secret.Mode = "", 0, 0, 0
	}
	if check := task.HealthCheck; check.GetImageCommand() || check.GetDisabled() {
		task.HealthCheck = nil
	} else if check != nil {
		check.StartIntervalMs = 0
	}
	return notices
}
