package compose

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// removeReplacedValues prepares two layers for the library's merge, which follows the rules of Docker Compose, so that
// the result follows those of `docker stack deploy`. resetPaths are the keys that later tags !reset or !override.
func removeReplacedValues(earlier, later mapping, resetPaths [][]string) {
	for _, path := range resetPaths {
		parent := earlier
		for _, key := range path[:len(path)-1] {
			parent = getMapping(parent, key)
		}
		delete(parent, path[len(path)-1])
	}
	for _, section := range []string{"secrets", "configs", "volumes", "networks"} {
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
	removeEmptyOverrides(earlier, later)
}

// removeEmptyOverrides makes an empty string or list, such as the result of an unset variable, keep the earlier value.
func removeEmptyOverrides(earlier, later mapping) {
	for key, value := range later {
		list, isList := value.([]any)
		switch {
		case earlier[key] == nil || key == "environment" || key == "labels" || key == "sysctls":
		case value == nil || isList && len(list) == 0 || !isList && getMapping(later, key) == nil && value == "":
			delete(later, key)
		default:
			removeEmptyOverrides(getMapping(earlier, key), getMapping(later, key))
		}
	}
}

// findResetPaths returns the keys of a stack file that have the tag !reset or !override.
func findResetPaths(content []byte) (paths [][]string, err error) {
	var document yaml.Node
	if err := yaml.Unmarshal(content, &document); err != nil {
		return nil, explainSyntaxError(content, err)
	}
	if len(document.Content) == 0 {
		return nil, errors.New("the file is empty")
	}
	var visitNode func(node *yaml.Node, path []string)
	visitNode = func(node *yaml.Node, path []string) {
		if len(path) > 0 && (node.Tag == "!reset" || node.Tag == "!override") {
			paths = append(paths, slices.Clone(path))
		}
		for index := 0; node.Kind == yaml.MappingNode && index < len(node.Content); index += 2 {
			visitNode(node.Content[index+1], append(path, node.Content[index].Value))
		}
	}
	visitNode(document.Content[0], nil)
	return paths, nil
}
