package compose

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/consts"
	"github.com/compose-spec/compose-go/v2/loader"
	"github.com/compose-spec/compose-go/v2/types"
	"go.yaml.in/yaml/v3"
)

// project is the merged stack files.
type project struct {
	*types.Project
	// extraHosts has the entries HOSTNAME:ADDRESS of each service in the order of the files, which types.HostsList loses.
	extraHosts map[string][]string
	// unenforced holds the keys that are not in enforcedKeys.
	unenforced []loader.UnsupportedAttribute
}

// decodeModel sets the other fields of p from the merged files.
func (p *project) decodeModel(model mapping) error {
	delete(model, "name")
	decoded := &types.Project{}
	moveExtensions(model, false)
	if err := loader.Transform(model, decoded); err != nil {
		return err
	}
	p.extraHosts = map[string][]string{}
	for name, service := range decoded.Services {
		stated := getList(model, []string{"services", name, "extra_hosts"})
		if stated == nil {
			// A mapping has no order of host names.
			entries := service.ExtraHosts.AsList(":")
			slices.SortStableFunc(entries, func(left, right string) int { return strings.Compare(getHostname(left), getHostname(right)) })
			p.extraHosts[name] = entries
		}
		for _, entry := range stated {
			// Transform has accepted the entry.
			hosts, _ := types.NewHostsList([]string{fmt.Sprint(entry)})
			p.extraHosts[name] = append(p.extraHosts[name], hosts.AsList(":")...)
		}
	}
	var err error
	p.Project, err = decoded.WithProfiles(nil)
	return err
}

func getHostname(extraHost string) string {
	hostname, _, _ := strings.Cut(extraHost, ":")
	return hostname
}

// namedMappings are the keys of the mappings whose own keys the user chooses.
var namedMappings = strings.Fields("services volumes networks secrets configs models jobs depends_on environment labels annotations " +
	"extra_hosts sysctls ulimits driver_opts options storage_opt args additional_contexts aux_addresses")

// moveExtensions moves the keys that start with x- to where the library's types expect extensions. Unlike the library's
// own function, it leaves all names alone, such as that of a network x-ray. hasNames is set if value is one of namedMappings.
func moveExtensions(value any, hasNames bool) {
	if list, isList := value.([]any); isList {
		for _, entry := range list {
			moveExtensions(entry, false)
		}
	}
	parent, _ := value.(mapping)
	extensions := mapping{}
	for key, child := range parent {
		if !hasNames && strings.HasPrefix(key, "x-") {
			extensions[key] = child
			delete(parent, key)
		} else {
			moveExtensions(child, !hasNames && slices.Contains(namedMappings, key))
		}
	}
	if len(extensions) > 0 {
		parent[consts.Extensions] = extensions
	}
}

// formatDocument returns a stack file that deploys what p does. isInterpolated is set if each $ in p is literal.
func (p *project) formatDocument(isInterpolated bool) ([]byte, error) {
	content, err := p.MarshalYAML()
	if err != nil {
		return nil, err
	}
	var document yaml.Node
	if err := yaml.Unmarshal(content, &document); err != nil {
		return nil, err
	}
	for name, entries := range p.extraHosts {
		if list := findNode(document.Content[0], "services", name, "extra_hosts"); list != nil {
			for index, entry := range entries {
				list.Content[index].SetString(strings.Replace(entry, ":", "=", 1))
			}
		}
	}
	if isInterpolated {
		escapeValues(&document)
	}
	var output bytes.Buffer
	encoder := yaml.NewEncoder(&output)
	encoder.SetIndent(2)
	err = encoder.Encode(&document)
	return output.Bytes(), err
}

// findNode returns the value at keys below the mapping node, or nil.
func findNode(node *yaml.Node, keys ...string) *yaml.Node {
	if len(keys) == 0 {
		return node
	}
	for pair := range slices.Chunk(node.Content, 2) {
		if pair[0].Value == keys[0] {
			return findNode(pair[1], keys[1:]...)
		}
	}
	return nil
}

// escapeValues leaves the keys of mappings, which are not interpolated.
func escapeValues(node *yaml.Node) {
	node.Value = escapeVariables(node.Value)
	for index, child := range node.Content {
		if node.Kind != yaml.MappingNode || index%2 == 1 {
			escapeValues(child)
		}
	}
}
