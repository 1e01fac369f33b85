package compose

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// removeReplacedValues prepares two layers for the library's merge, which follows the rules of Docker Compose, so that
// the result follows those of `docker stack deploy`. resetPaths are the keys that later tags !reset or !override.
// The declarations in replacedSections are replaced as a whole.
func removeReplacedValues(earlier, later mapping, resetPaths [][]string, replacedSections []string) {
	for _, path := range resetPaths {
		deletePath(earlier, path)
		if len(path) == 4 && path[0] == "services" && path[2] == "environment" {
			// The removal of one variable also holds for its value in an env_file.
			delete(getMapping(getMapping(getMapping(earlier, "services"), path[1]), "env_file"), path[3])
		}
	}
	for _, section := range replacedSections {
		for name := range getMapping(later, section) {
			delete(getMapping(earlier, section), name)
		}
	}
	earlierServices, laterServices := getMapping(earlier, "services"), getMapping(later, "services")
	for name := range laterServices {
		if service := getMapping(earlierServices, name); service != nil {
			removeReplacedServiceValues(service, getMapping(laterServices, name))
		}
	}
}

// deletePath removes the value at path below parent. Its last key may be that of an entry in a list of KEY=VALUE.
func deletePath(parent mapping, path []string) {
	entries, isList := parent[path[0]].([]any)
	switch {
	case len(path) == 1:
		delete(parent, path[0])
	case len(path) == 2 && isList:
		parent[path[0]] = slices.DeleteFunc(entries, func(entry any) bool { return getEntryKey(path[0], entry) == path[1] })
	default:
		deletePath(getMapping(parent, path[0]), path[1:])
	}
}

func getEntryKey(listName string, entry any) string {
	key, _, _ := strings.Cut(fmt.Sprint(entry), "=")
	if listName == "extra_hosts" {
		key, _, _ = strings.Cut(key, ":")
	}
	return key
}

// checkResetsApplied fails if a list in layer still has a key that content tags !reset. The library merges extended
// services and the documents of one file, and applies that tag only to mappings. extendsLocally is set if a service of
// content extends another one of content.
func checkResetsApplied(layer mapping, content []byte, extendsLocally bool) error {
	paths, err := findResetPaths(content, "!reset")
	for _, path := range paths {
		// The library converts these two lists to mappings, which is too late only for a service of the same document.
		isConverted := extendsLocally && len(path) == 4 && path[0] == "services" && (path[2] == "networks" || path[2] == "depends_on")
		if hasListEntry(layer, path) || isConverted && hasMappingEntry(layer, path) {
			return newIgnoredResetError(path)
		}
	}
	return err
}

// hasListEntry reports whether path names an entry of a list of KEY=VALUE below parent.
func hasListEntry(parent mapping, path []string) bool {
	for ; len(path) > 2; path = path[1:] {
		parent = getMapping(parent, path[0])
	}
	entries, _ := parent[path[0]].([]any)
	return len(path) == 2 && slices.ContainsFunc(entries, func(entry any) bool { return getEntryKey(path[0], entry) == path[1] })
}

// newIgnoredResetError describes the tag !reset at path, which names an entry of a list.
func newIgnoredResetError(path []string) error {
	return fmt.Errorf("%s: !reset cannot remove this key from an extended service or an earlier document: "+
		"tag %s with !override, and list the keys to keep", strings.Join(path, "."), path[len(path)-2])
}

// listIdentities has, for each list of a service whose entries replace one another, what identifies an entry.
var listIdentities = map[string]func(entry mapping) string{
	"secrets": getSource,
	"configs": getSource,
	"ports": func(port mapping) string {
		protocol := strings.ToLower(fmt.Sprint(cmp.Or(port["protocol"], "tcp")))
		if published := fmt.Sprint(cmp.Or(port["published"], "")); published != "" && published != "0" {
			return published + "/" + protocol
		}
		return fmt.Sprintf(":%v/%s", port["target"], protocol)
	},
}

func getSource(entry mapping) string { return fmt.Sprint(entry["source"]) }

func removeReplacedServiceValues(earlier, later mapping) {
	for key, getIdentity := range listIdentities {
		earlierEntries, _ := earlier[key].([]any)
		laterEntries, _ := later[key].([]any)
		isReplaced := map[string]bool{}
		for _, entry := range laterEntries {
			isReplaced[getIdentity(entry.(mapping))] = true
		}
		if len(earlierEntries) > 0 {
			earlier[key] = slices.DeleteFunc(earlierEntries, func(entry any) bool { return isReplaced[getIdentity(entry.(mapping))] })
		}
	}
	for name, attachment := range getMapping(later, "networks") {
		if attachment != nil {
			delete(getMapping(getMapping(earlier, "networks"), name), "aliases")
		}
	}
	for name := range getMapping(later, "ulimits") {
		delete(getMapping(earlier, "ulimits"), name)
	}
	if check := getMapping(later, "healthcheck"); check["disable"] == true {
		delete(getMapping(earlier, "healthcheck"), "test")
	} else if check["test"] != nil {
		delete(getMapping(earlier, "healthcheck"), "disable")
	}
	removeEmptyOverrides(earlier, later)
}

// removeEmptyOverrides makes an empty string or list, such as the result of an unset variable, keep the earlier value.
func removeEmptyOverrides(earlier, later mapping) {
	for key, value := range later {
		list, isList := value.([]any)
		switch {
		case earlier[key] == nil || key == "environment" || key == "env_file" || key == "labels" || key == "sysctls":
		case value == nil || isList && len(list) == 0 || !isList && getMapping(later, key) == nil && value == "":
			delete(later, key)
		default:
			removeEmptyOverrides(getMapping(earlier, key), getMapping(later, key))
		}
	}
}

// findResetPaths returns the keys that have one of tags in any document of a stack file.
func findResetPaths(content []byte, tags ...string) ([][]string, error) {
	finder := resetFinder{tags: tags, pathsByNode: map[*yaml.Node][][]string{}}
	var paths [][]string
	for decoder, isFirst := yaml.NewDecoder(bytes.NewReader(content)), true; ; isFirst = false {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF) && isFirst:
			return nil, errors.New("the file is empty")
		case errors.Is(err, io.EOF):
			return slices.DeleteFunc(paths, func(path []string) bool { return len(path) == 0 }), nil
		case err != nil:
			return nil, explainSyntaxError(content, err)
		}
		for _, root := range document.Content {
			paths = append(paths, finder.listPaths(root)...)
		}
		if finder.keyCount > maxResetKeys {
			return nil, fmt.Errorf("the paths of the tags !reset and !override have more than %d keys, with aliases expanded", maxResetKeys)
		}
	}
}

// resetFinder visits each node once, however many aliases name it.
type resetFinder struct {
	tags        []string
	pathsByNode map[*yaml.Node][][]string
	keyCount    int
}

// listPaths returns the paths from node to the tagged values, through aliases and merge keys.
func (f *resetFinder) listPaths(node *yaml.Node) (paths [][]string) {
	node = cmp.Or(node.Alias, node)
	if slices.Contains(f.tags, node.Tag) {
		return [][]string{{}}
	}
	if known, isVisited := f.pathsByNode[node]; isVisited || node.Kind != yaml.MappingNode {
		return known
	}
	// This ends a cycle, which the library then reports.
	f.pathsByNode[node] = nil
	for pair := range slices.Chunk(node.Content, 2) {
		prefix, values := []string{pair[0].Value}, pair[1:]
		if pair[0].Tag == "!!merge" {
			prefix = nil
			if merged := cmp.Or(pair[1].Alias, pair[1]); merged.Kind == yaml.SequenceNode {
				values = merged.Content
			}
		}
		for _, value := range values {
			for _, path := range f.listPaths(value) {
				if f.keyCount += 1 + len(path); f.keyCount > maxResetKeys {
					return nil
				}
				paths = append(paths, slices.Concat(prefix, path))
			}
		}
	}
	f.pathsByNode[node] = paths
	return paths
}
