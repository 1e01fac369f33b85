package compose

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/template"
	"github.com/compose-spec/compose-go/v2/tree"
)

// enforcedKeys lists every key that has an effect. All others are reported, also those that the Compose
// specification gains later.
var enforcedKeys = slices.Concat(
	expandKeys("", "name version"),
	expandKeys("secrets.*.", "name file environment external labels labels.* labels.[]"),
	expandKeys("services.*.", "image command entrypoint environment environment.* environment.[] "+
		"env_file.[].* working_dir stop_grace_period stop_signal scale profiles.[] secrets.[].source secrets.[].target "+
		"ports.[].target ports.[].published ports.[].protocol ports.[].mode"),
	expandKeys("services.*.healthcheck.", "test test.[] interval timeout retries start_period disable"),
	expandKeys("services.*.deploy.", "mode replicas labels labels.* labels.[] update_config.* rollback_config.* restart_policy.* "+
		"placement.constraints.[] placement.preferences.[].spread placement.max_replicas_per_node "+
		"resources.reservations.cpus resources.reservations.memory"),
)

func expandKeys(prefix, keys string) (paths []tree.Path) {
	for key := range strings.FieldsSeq(keys) {
		paths = append(paths, tree.Path(prefix+key))
	}
	return paths
}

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

func (n *noticeSet) addUnenforcedKey(path tree.Path) {
	// Path.String restores the dots within one part, such as a service's name.
	parts := path.Parts()
	if len(parts) < 3 || parts[0] != "services" {
		addName(&n.servicesByKey, "top-level "+path.String())
		return
	}
	key := strings.ReplaceAll(tree.NewPath(parts[2:]...).String(), "."+tree.PathMatchList, "")
	addName(&n.servicesByKey, key, tree.Path(parts[1]).String())
}

// addUnsetVariables notes the variables of text that are unset and have no default.
func (n *noticeSet) addUnsetVariables(text string, lookup template.Mapping) {
	if !strings.Contains(text, "$") {
		return
	}
	for name, variable := range template.ExtractVariables(map[string]any{"": text}, template.DefaultPattern) {
		hasEmptyDefault := strings.Contains(text, "{"+name+":-}") || strings.Contains(text, "{"+name+"-}")
		if _, found := lookup(name); !found && variable.DefaultValue == "" && variable.PresenceValue == "" && !hasEmptyDefault {
			n.add("unset variables were replaced by the empty string", name)
		}
	}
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
