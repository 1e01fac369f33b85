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
	scope []int
}

// includedFile is all that determines the layer of an included file.
type includedFile struct {
	path, directory string
	environment     types.Mapping
}

// omitIncludedFiles returns the files that no include has read yet. A second read would undo the overrides since the first.
func (r *layerReader) omitIncludedFiles(files []File, directory string, environment types.Mapping) []File {
	return slices.DeleteFunc(files, func(file File) bool {
		isIncluded := slices.ContainsFunc(r.included, func(other includedFile) bool {
			return other.path == file.Path && other.directory == directory && maps.Equal(other.environment, environment)
		})
		if !isIncluded {
			r.included = append(r.included, includedFile{file.Path, directory, environment})
		}
		return isIncluded
	})
}

// appendLayer adds layer, and removes from the earlier ones what it replaces. A file overrides those that precede it in
// its list, and extends those that it includes. Files that are included side by side must not contradict each other.
func (r *layerReader) appendLayer(layer mapping, path string, resetPaths [][]string) error {
	for index, earlier := range r.layers {
		origin := r.origins[index]
		sharedDepth := min(len(origin.scope), len(r.scope))
		if !slices.Equal(origin.scope[:sharedDepth], r.scope[:sharedDepth]) {
			if key := findContradiction(earlier, layer); key != "" {
				return fmt.Errorf("%s: the included file %s defines it differently: rename one of the two", key, origin.path)
			}
		}
		replacedSections := []string{"secrets", "configs", "volumes", "networks"}
		if len(origin.scope) > len(r.scope) {
			// A file repeats the declaration of an included volume or network in order to use it.
			replacedSections = replacedSections[:2]
		}
		removeReplacedValues(earlier, layer, resetPaths, replacedSections)
	}
	r.layers, r.origins = append(r.layers, layer), append(r.origins, layerOrigin{path, r.scope})
	return nil
}

// findContradiction returns the key of an object that both layers define, and differently, or "".
func findContradiction(earlier, later mapping) string {
	for _, section := range []string{"services", "secrets", "configs", "volumes", "networks"} {
		earlierObjects, laterObjects := getMapping(earlier, section), getMapping(later, section)
		for _, name := range slices.Sorted(maps.Keys(laterObjects)) {
			first, second := getMapping(earlierObjects, name), getMapping(laterObjects, name)
			if _, found := earlierObjects[name]; found && len(first)+len(second) > 0 && !reflect.DeepEqual(first, second) {
				return section + "." + name
			}
		}
	}
	return ""
}
