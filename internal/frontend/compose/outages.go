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

// outageKeysByLetters maps each top-level setting, without keySeparators, to its key.
var (
	outageKeysByLetters = map[string]string{"offlinerestart": "offline_restart", "autorebalance": "auto_rebalance"}
	keySeparators       = strings.NewReplacer("-", "", "_", "")
)

// SetAutoRebalance omits the default, so that stating it makes no revision and needs no feature level.
func SetAutoRebalance(service *api.ServiceSpec, isEnabled bool) {
	if service.AutoRebalance = nil; !isEnabled {
		service.AutoRebalance = &isEnabled
	}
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
func (p *project) readStackDefaults(notices *noticeSet) (*api.ServiceSpec, error) {
	defaults := &api.ServiceSpec{}
	settings, hasSettings := p.Extensions[extensionKey].(mapping)
	if text, isText := p.Extensions[extensionKey].(string); isText && strings.Contains(text, "\u00a0") {
		return nil, fmt.Errorf("%s: expected a mapping, and the value has a no-break space in place of a space", extensionKey)
	} else if !hasSettings && p.Extensions[extensionKey] != nil {
		return nil, fmt.Errorf("%s: expected a mapping; put other anchors under another key that starts with x-", extensionKey)
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		var err error
		_, isMapping := settings[name].(mapping)
		switch expected, isSetting := outageKeysByLetters[keySeparators.Replace(strings.ToLower(name))]; {
		case name == expected:
			err = applyOutageSetting(defaults, name, fmt.Sprint(settings[name]))
		case isSetting:
			err = fmt.Errorf("unknown key, expected %s", expected)
		case !isMapping && !p.hasServiceWithSetting(name):
			notices.add("only offline_restart and auto_rebalance have an effect in a top-level "+extensionKey+", so state these in each service", name)
		}
		if err != nil {
			return nil, fmt.Errorf("%s.%s: %w", extensionKey, name, err)
		}
	}
	return defaults, nil
}

// hasServiceWithSetting reports whether the extensionKey of a service has name, as it does if it is an alias of the top-level one.
func (p *project) hasServiceWithSetting(name string) bool {
	for _, service := range p.Services {
		if settings, _ := service.Extensions[extensionKey].(mapping); settings[name] != nil {
			return true
		}
	}
	return false
}
