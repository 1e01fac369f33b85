package compose

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/consts"
	"github.com/compose-spec/compose-go/v2/loader"
	"github.com/compose-spec/compose-go/v2/tree"
	"github.com/compose-spec/compose-go/v2/types"
	"github.com/samber/lo"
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
	if err := cmp.Or(moveExtensions(model, nil, false), loader.Transform(model, decoded)); err != nil {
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
		// The merge can repeat an entry, which no single file may.
		p.extraHosts[name] = lo.Uniq(p.extraHosts[name])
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

// extensionPaths are the mappings in which extensionKey has an effect.
var extensionPaths = expandKeys("", "services.* services.*.volumes.[] volumes.*")

// moveExtensions moves the keys that start with x- to where the library's types expect extensions. Unlike the library's
// own function, it leaves all names alone, such as that of a network x-ray. hasNames is set if value, which is at keys, is one of
// namedMappings. It fails for an extensionKey that would have no effect. At the top level, one may hold anchors.
func moveExtensions(value any, keys []string, hasNames bool) (err error) {
	list, _ := value.([]any)
	for _, entry := range list {
		err = cmp.Or(err, moveExtensions(entry, append(keys, tree.PathMatchList), false))
	}
	parent, _ := value.(mapping)
	extensions := mapping{}
	for _, key := range slices.Sorted(maps.Keys(parent)) {
		childKeys := append(slices.Clip(keys), strings.ReplaceAll(key, ".", "_"))
		if hasNames || !strings.HasPrefix(key, "x-") {
			err = cmp.Or(err, moveExtensions(parent[key], childKeys, !hasNames && slices.Contains(namedMappings, key)))
			continue
		}
		if strings.EqualFold(key, extensionKey) && (key != extensionKey || len(keys) > 0 && !slices.ContainsFunc(extensionPaths, tree.NewPath(keys...).Matches)) {
			return fmt.Errorf("%s: the key has an effect only as %s, directly in a service, an entry of its volumes or a top-level volume, or at the top level",
				formatKey(childKeys), extensionKey)
		}
		extensions[key] = parent[key]
		delete(parent, key)
	}
	if len(extensions) > 0 {
		parent[consts.Extensions] = extensions
	}
	return err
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
			list.Content = list.Content[:len(entries)]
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
