package compose

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/compose-spec/compose-go/v2/types"
)

// layerOrigin is the file of a layer, with layerReader.scope at its read.
type layerOrigin struct {
	path  string
	scope []includeEntry
	// includers holds the paths of all files that include it, also through an include that did not read it again.
	includers []string
	// original is the layer before any merge removed values from it.
	original mapping
}

// includeEntry identifies an entry of include. fileNumber is layerReader.fileCount at the read of the file that has it.
type includeEntry struct{ fileNumber, index int }

// areSiblingScopes reports whether two scopes diverge at different entries of one file's include.
func areSiblingScopes(first, second []includeEntry) bool {
	for depth := range min(len(first), len(second)) {
		if first[depth] != second[depth] {
			return first[depth].fileNumber == second[depth].fileNumber
		}
	}
	return false
}

// includedFile is all that determines the layer of an included file.
type includedFile struct {
	path, directory string
	environment     types.Mapping
}

// omitIncludedFiles returns the files that no include has read yet. A second read would undo the overrides since the first.
func (r *layerReader) omitIncludedFiles(files []File, directory string, environment types.Mapping, includers []string) []File {
	return slices.DeleteFunc(files, func(file File) bool {
		isIncluded := slices.ContainsFunc(r.included, func(other includedFile) bool {
			return other.path == file.Path && other.directory == directory && maps.Equal(other.environment, environment)
		})
		if !isIncluded {
			r.included = append(r.included, includedFile{file.Path, directory, environment})
			return false
		}
		for index, origin := range r.origins {
			if origin.path == file.Path || slices.Contains(origin.includers, file.Path) {
				r.origins[index].includers = slices.Compact(slices.Sorted(slices.Values(slices.Concat(origin.includers, includers))))
			}
		}
		return true
	})
}

// appendLayer adds layer, and removes from the earlier ones what it replaces. A file overrides those that precede it in
// its list, and extends those that it includes. Files that are included side by side must not contradict each other.
func (r *layerReader) appendLayer(layer mapping, path string, includers []string, resetPaths [][]string) error {
	original := cloneValue(layer).(mapping)
	for index, earlier := range r.layers {
		origin := r.origins[index]
		isIncluded := slices.Contains(origin.includers, path)
		if !isIncluded && areSiblingScopes(origin.scope, r.scope) {
			if key := findContradiction(earlier, origin.original, original); key != "" {
				return fmt.Errorf("%s: the included file %s defines it differently: rename one of the two", key, origin.path)
			}
		}
		replacedSections := []string{"secrets", "configs", "volumes", "networks"}
		if isIncluded {
			// A file repeats the declaration of an included volume or network in order to use it.
			replacedSections = replacedSections[:2]
		}
		removeReplacedValues(earlier, layer, resetPaths, replacedSections)
	}
	r.layers, r.origins = append(r.layers, layer), append(r.origins, layerOrigin{path, r.scope, includers, original})
	return nil
}

// findContradiction returns the key of an object that both layers define, and differently, or "". It compares the
// values of original, and skips the objects that have since been removed from earlier.
func findContradiction(earlier, original, later mapping) string {
	for _, section := range []string{"services", "secrets", "configs", "volumes", "networks"} {
		earlierObjects, laterObjects := getMapping(earlier, section), getMapping(later, section)
		for _, name := range slices.Sorted(maps.Keys(laterObjects)) {
			first, second := getMapping(getMapping(original, section), name), getMapping(laterObjects, name)
			if _, found := earlierObjects[name]; found && len(first)+len(second) > 0 && !reflect.DeepEqual(first, second) {
				return section + "." + name
			}
		}
	}
	return ""
}

// cloneValue returns a deep copy of a YAML value.
func cloneValue(value any) any {
	switch typed := value.(type) {
	case mapping:
		cloned := maps.Clone(typed)
		for key, child := range typed {
			cloned[key] = cloneValue(child)
		}
		return cloned
	case []any:
		cloned := slices.Clone(typed)
		for index, child := range typed {
			cloned[index] = cloneValue(child)
		}
		return cloned
	}
	return value
}
