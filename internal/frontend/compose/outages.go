package compose

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// OfflineRestarts holds the values of --offline-restart and x-quorate.offline_restart.
var OfflineRestarts = map[string]api.OfflineRestart{
	"none": api.OfflineRestart_OFFLINE_RESTART_NONE, "process": api.OfflineRestart_OFFLINE_RESTART_PROCESS,
}

// SetAutoRebalance omits the default, so that stating it makes no revision and needs no feature level.
func SetAutoRebalance(service *api.ServiceSpec, isEnabled bool) {
	if service.AutoRebalance = nil; !isEnabled {
		service.AutoRebalance = &isEnabled
	}
}

// ExplainOfflineRestart returns a notice if service asks for offline restarts and cannot get them, or "".
func ExplainOfflineRestart(service *api.ServiceSpec) string {
	if exclusion := spec.FindOfflineRestartExclusion(service); exclusion != "" {
		return "offline restarts have no effect with " + exclusion
	}
	return ""
}

// applyOutageSetting sets the key offline_restart or auto_rebalance, and ignores any other name.
func applyOutageSetting(service *api.ServiceSpec, name, text string) error {
	switch name {
	case "offline_restart":
		var isKnown bool
		if service.OfflineRestart, isKnown = OfflineRestarts[strings.ToLower(text)]; !isKnown {
			return fmt.Errorf("%s is unknown, expected none or process", spec.Quote(text))
		}
	case "auto_rebalance":
		isEnabled, err := strconv.ParseBool(strings.ToLower(text))
		if err != nil {
			return fmt.Errorf("%s is not true or false", spec.Quote(text))
		}
		SetAutoRebalance(service, isEnabled)
	}
	return nil
}

// readStackDefaults returns a spec with the settings of the top-level extensionKey. Its other keys may hold anchors.
func (p *project) readStackDefaults() (*api.ServiceSpec, error) {
	defaults := &api.ServiceSpec{}
	settings, _ := p.Extensions[extensionKey].(mapping)
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if err := applyOutageSetting(defaults, name, fmt.Sprint(settings[name])); err != nil {
			return nil, fmt.Errorf("%s.%s: %w", extensionKey, name, err)
		}
	}
	return defaults, nil
}
