package compose

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// UnsetEntryNotice precedes the names of variables that should take their values from the caller, which has none.
const UnsetEntryNotice = "environment entries without a value were omitted, because the variables are unset"

// noticeSet collects notices, each with the services or other names that it concerns.
type noticeSet struct {
	namesByText map[string][]string
	// servicesByKey holds the keys without effect. A top-level key has no services.
	servicesByKey map[string][]string
}

func addName(namesByKey *map[string][]string, key string, names ...string) {
	if *namesByKey == nil {
		*namesByKey = map[string][]string{}
	}
	(*namesByKey)[key] = append((*namesByKey)[key], names...)
}

func (n *noticeSet) add(text, name string) { addName(&n.namesByText, text, name) }

// addServiceKey notes that key has no effect in services.
func (n *noticeSet) addServiceKey(key string, services ...string) {
	addName(&n.servicesByKey, key, services...)
}

func formatNames(names []string, limit int) string {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	if len(names) > limit {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:limit], ", "), len(names)-limit)
	}
	return strings.Join(names, ", ")
}

func (n *noticeSet) formatLines() (lines []string) {
	var keys []string
	for _, key := range slices.Sorted(maps.Keys(n.servicesByKey)) {
		if services := n.servicesByKey[key]; len(services) > 0 {
			key += " (" + formatNames(services, maxNamedServices) + ")"
		}
		keys = append(keys, key)
	}
	if len(keys) > 0 {
		lines = append(lines, "these keys are not enforced: "+strings.Join(keys, "; "))
	}
	for _, text := range slices.Sorted(maps.Keys(n.namesByText)) {
		lines = append(lines, text+": "+formatNames(n.namesByText[text], maxServices))
	}
	return lines
}
