package compose

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// ListIneffectiveSettings returns a notice for each setting of service that the cluster accepts, but that has no effect.
func ListIneffectiveSettings(service *api.ServiceSpec) (notices []string) {
	if exclusion := spec.FindOfflineRestartExclusion(service); exclusion != "" {
		notices = append(notices, "offline restarts have no effect with "+exclusion)
	}
	if service.Schedule != nil && !service.Global && service.Replicas != nil && *service.Replicas == 0 {
		notices = append(notices, "a schedule skips every run while the job has 0 replicas, so state the number of tasks of each run")
	}
	task := service.GetTask()
	if task.GetGpus() == 0 && slices.ContainsFunc(task.GetEnv(), isGPUSelection) {
		notices = append(notices, fmt.Sprintf("NVIDIA_VISIBLE_DEVICES gives a task no GPU from feature level %d, so request a count with the key gpus or --gpus",
			api.WorkloadControlsFeatureLevel))
	}
	if slices.ContainsFunc(task.GetContainer().GetLogging().GetOptions(), isCacheLimit) {
		notices = append(notices, "Docker Engine ignores the log options cache-max-size, cache-max-file and cache-compress, and caches up to 100 MB")
	}
	return notices
}

func isGPUSelection(environmentEntry string) bool {
	value, isSelection := strings.CutPrefix(environmentEntry, "NVIDIA_VISIBLE_DEVICES=")
	return isSelection && !slices.Contains([]string{"", "none", "void"}, value)
}

func isCacheLimit(logOption *api.Label) bool {
	return slices.Contains([]string{"cache-max-size", "cache-max-file", "cache-compress"}, logOption.GetKey())
}
