package compose

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

// checkJobCount fails if change gives a job a new task that would not run, because desired states no replica count and existing,
// which may be nil, has 0. The deploy would succeed, and update the services that depend on the job's completion. A restore of a
// removed job leaves that count, but so does an operator who wants no run, so the deploy cannot choose another one.
func checkJobCount(desired, existing *api.ServiceSpec, change Change) error {
	keepsZeroReplicas := existing != nil && existing.GetReplicas() == 0 && desired.Replicas == nil && !desired.Global
	changesTask := slices.ContainsFunc(change.Fields, func(field FieldChange) bool {
		isSecretVersion := strings.HasPrefix(field.Path, "task.secrets[") && strings.HasSuffix(field.Path, ".version")
		return strings.HasPrefix(field.Path, "task.") && !isSecretVersion
	})
	if !desired.Job || desired.Schedule != nil || !keepsZeroReplicas || !changesTask {
		return nil
	}
	return fmt.Errorf("job %q has 0 replicas, so its changed task would not run: state `deploy.replicas`, with 1 to run it or 0 to skip it", desired.Name)
}
