package compose

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"path"
	"reflect"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/interpolation"
	"github.com/compose-spec/compose-go/v2/transform"
	"github.com/compose-spec/compose-go/v2/tree"
	"go.yaml.in/yaml/v3"

	"github.com/quorate/quorate/internal/state/spec"
)

// keyedLists has the lists of which the library keeps only the last entry with each identity. Each function takes an
// entry in the long syntax, and describes its identity.
var keyedLists = map[tree.Path]func(entry any) string{
	"services.*.volumes":       describeTarget("/"),
	"services.*.configs":       describeTarget("/"),
	"services.*.devices":       describeDevice,
	"services.*.secrets":       describeTarget(secretsDirectory),
	"services.*.tmpfs":         func(entry any) string { return describePrefix("the target", entry, ":") },
	"services.*.ports":         describePort,
	"services.*.environment":   describeKey,
	"services.*.labels":        describeKey,
	"services.*.sysctls":       describeKey,
	"services.*.deploy.labels": describeKey,
	"secrets.*.labels":         describeKey,
}

func describeKey(entry any) string { return describePrefix("the key", entry, "=") }

func describePrefix(subject string, entry any, separator string) string {
	prefix, _, _ := strings.Cut(fmt.Sprint(entry), separator)
	return subject + " " + spec.Quote(prefix)
}

func describeTarget(defaultDirectory string) func(any) string {
	return func(entry any) string {
		settings, _ := entry.(mapping)
		target := fmt.Sprint(cmp.Or(settings["target"], settings["source"]))
		if !path.IsAbs(target) {
			target = path.Join(defaultDirectory, target)
		}
		return "the target " + spec.Quote(path.Clean(target))
	}
}

func describeDevice(entry any) string {
	if text, isShort := entry.(string); isShort {
		source, rest, _ := strings.Cut(text, ":")
		target, _, _ := strings.Cut(rest, ":")
		entry = mapping{"target": cmp.Or(target, source)}
	}
	return describeTarget("/")(entry)
}

func describePort(entry any) string {
	port, _ := entry.(mapping)
	return fmt.Sprintf("the port %v:%v/%v", cmp.Or(port["published"], ""), port["target"], cmp.Or(port["protocol"], "tcp"))
}

// checkDuplicateEntries fails if a list in one document of content has two different entries with the same identity. It
// must read content itself, because the library drops the first of them before any hook runs. The library has accepted content.
// options is nil without interpolation.
func checkDuplicateEntries(content []byte, options *interpolation.Options) error {
	for decoder := yaml.NewDecoder(bytes.NewReader(content)); ; {
		var document mapping
		if decoder.Decode(&document) != nil {
			return nil
		}
		if options != nil {
			// The library has reported the errors of all values that it uses.
			document, _ = interpolation.Interpolate(document, *options)
		}
		for _, pattern := range slices.Sorted(maps.Keys(keyedLists)) {
			parts := pattern.Parts()
			objects := getMapping(document, parts[0])
			for _, name := range slices.Sorted(maps.Keys(objects)) {
				keys := slices.Concat(parts[:1], []string{name}, parts[2:])
				if identity := findDuplicateIdentity(document, keys, keyedLists[pattern]); identity != "" {
					return fmt.Errorf("%s: two different entries have %s: remove or correct one", strings.Join(keys, "."), identity)
				}
			}
		}
	}
}

// findDuplicateIdentity returns the identity that two different entries of the list at keys have, or "".
func findDuplicateIdentity(document mapping, keys []string, describe func(any) string) string {
	entriesByIdentity := map[string]any{}
	for _, stated := range getList(document, keys) {
		for _, entry := range expandEntry(stated, keys) {
			identity, settings := describe(entry), entry
			if port, isMapping := entry.(mapping); isMapping && keys[len(keys)-1] == "ports" {
				// Entries that differ only in host_ip or name are one port.
				settings = cmp.Or(port["mode"], "ingress")
			}
			if earlier, found := entriesByIdentity[identity]; found && !reflect.DeepEqual(earlier, settings) {
				return identity
			}
			entriesByIdentity[identity] = settings
		}
	}
	return ""
}

// expandEntry returns the long syntax of an entry of the list at keys. A range of ports has several entries.
func expandEntry(entry any, keys []string) []any {
	if _, isMapping := entry.(mapping); isMapping || !slices.Contains([]string{"volumes", "configs", "secrets", "ports"}, keys[2]) {
		return []any{entry}
	}
	// An entry that cannot be parsed has a variable, and stays without interpolation.
	document, _ := transform.Canonical(mapping{keys[0]: mapping{keys[1]: mapping{keys[2]: []any{entry}}}}, false)
	entries := getList(document, keys)
	for _, expanded := range entries {
		// The library adds this option and empty mappings to the short syntax of a mount.
		settings, _ := expanded.(mapping)
		delete(getMapping(settings, "bind"), "create_host_path")
		maps.DeleteFunc(settings, func(_ string, value any) bool { return reflect.DeepEqual(value, mapping{}) })
	}
	return entries
}

func getList(parent mapping, keys []string) []any {
	for _, key := range keys[:len(keys)-1] {
		parent = getMapping(parent, key)
	}
	entries, _ := parent[keys[len(keys)-1]].([]any)
	return entries
}
