package swarmapi

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// filters maps the name of each filter of a request to its values.
type filters map[string][]string

// parseFilters accepts both of the engine's encodings: {"name":["web"]} and {"name":{"web":true}}. Ignoring a filter outside
// supported would return objects that the client has excluded.
func parseFilters(encoded string, supported ...string) (filters, error) {
	parsed := filters{}
	if encoded != "" && json.Unmarshal([]byte(encoded), &parsed) != nil {
		var sets map[string]map[string]bool
		if err := json.Unmarshal([]byte(encoded), &sets); err != nil {
			return nil, fmt.Errorf("the parameter filters is invalid: %w", err)
		}
		for name, values := range sets {
			parsed[name] = slices.Sorted(maps.Keys(values))
		}
	}
	for name := range parsed {
		if !slices.Contains(supported, name) {
			return nil, fmt.Errorf("the filter %q is not supported, expected one of %s", name, strings.Join(supported, ", "))
		}
	}
	return parsed, nil
}

// matchesAny reports whether the filter with name has no value, or one for which match(actual, value) holds.
func (f filters) matchesAny(name, actual string, match func(actual, value string) bool) bool {
	return len(f[name]) == 0 || slices.ContainsFunc(f[name], func(value string) bool { return match(actual, value) })
}

func isEqual(actual, value string) bool { return actual == value }

// matchesLabels reports whether labels has every KEY or KEY=VALUE of the filter "label".
func (f filters) matchesLabels(labels map[string]string) bool {
	for _, term := range f["label"] {
		key, expected, hasValue := strings.Cut(term, "=")
		if actual, found := labels[key]; !found || hasValue && actual != expected {
			return false
		}
	}
	return true
}
