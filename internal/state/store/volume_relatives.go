package store

import (
	"cmp"
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

// From feature level 6, two volumes are also relatives if they lead to one location, and a generated volume is related to the services that
// may continue its own. These constants begin what takes the place of the stack in their keys. No stack has such a name.
const (
	locationRelation = "/"
	// Each of these relates by two of a service's name without its stack, its stack, its repository, and the path of the volume.
	nameAndStackRelation       = "*"
	nameAndPathRelation        = "+"
	nameAndRepositoryRelation  = "="
	repositoryAndStackRelation = "@"
	repositoryAndPathRelation  = "#"
	stackAndPathRelation       = "&"
)

// formatLocation returns the host directory, export or device to which definition leads, whatever its name, or "" if only its
// name selects its data. The result omits the options that do not select the data, such as a password or a protocol version.
func formatLocation(definition *api.VolumeDefinition) string {
	if definition.Kind == api.VolumeKind_VOLUME_KIND_HOST_PATH {
		return definition.Source
	}
	device, mountOptions := api.GetLabel(definition.Options, "device"), api.GetLabel(definition.Options, "o")
	switch {
	case device == "" || definition.External || slices.Contains([]string{"tmpfs", "ramfs"}, api.GetLabel(definition.Options, "type")):
		return ""
	case !strings.Contains(device, "/"):
		// The options of a file system such as overlay name its directories.
		return device + " " + mountOptions
	case device[0] == ':':
		for option := range strings.SplitSeq(mountOptions, ",") {
			if address, found := strings.CutPrefix(option, "addr="); found {
				return address + path.Clean(device)
			}
		}
	case strings.HasPrefix(device, "//"):
		return "/" + path.Clean(device)
	}
	return path.Clean(device)
}

// ListPatternsAtLocation iterates over the names, with {{.Task.Slot}} unexpanded, of the volumes that lead to the same host
// directory, export or device as a new volume of b.
func (c *volumeCatalog) ListPatternsAtLocation(b *Binding) iter.Seq[string] {
	return c.ListPatterns(locationRelation, formatLocation(b.MakeDefinition(1)))
}

// generatedNameInfix follows the service's name in the pattern of a generated volume.
const generatedNameInfix = ".{{"

// TrimStack returns serviceName without the prefix of stack.
func TrimStack(serviceName, stack string) string { return strings.TrimPrefix(serviceName, stack+"_") }

// getGeneratingService returns the name of the service after which the volume with definition is named, if clients have generated it.
func getGeneratingService(definition *api.VolumeDefinition) (serviceName string, found bool) {
	serviceName, _, found = strings.Cut(cmp.Or(definition.Pattern, definition.Name), generatedNameInfix)
	return serviceName, found && definition.Kind == api.VolumeKind_VOLUME_KIND_IMAGE_PATH
}

// GetShortServiceName returns the name, without its stack, of the service of the generated volume with definition.
func GetShortServiceName(definition *api.VolumeDefinition) string {
	serviceName, _ := getGeneratingService(definition)
	return TrimStack(serviceName, definition.Stack)
}

// listLevel6RelativeKeys returns the keys of definition under locationRelation, and under the relations that need only its service's name.
func listLevel6RelativeKeys(definition *api.VolumeDefinition) (keys []string) {
	pattern := cmp.Or(definition.Pattern, definition.Name)
	if location := formatLocation(definition); location != "" {
		keys = append(keys, makeRelativeKey(locationRelation, location, pattern))
	}
	if serviceName, found := getGeneratingService(definition); found {
		keys = append(keys, makeRelativeKey(nameAndStackRelation, serviceName, pattern),
			makeRelativeKey(nameAndPathRelation+GetShortServiceName(definition), definition.Origin, pattern))
	}
	return keys
}

// indexLastWriter adds v, which may be nil, to the relatives of its last removed writer with delta 1, or removes it with -1.
func (c *volumeCatalog) indexLastWriter(v *VolumeObject, delta int) {
	if v == nil || v.LastRepository == "" {
		return
	}
	pattern := cmp.Or(v.Definition.Pattern, v.Definition.Name)
	c.countRelative(makeRelativeKey(nameAndRepositoryRelation+GetShortServiceName(v.Definition), v.LastRepository, pattern), delta)
	c.countRelative(makeRelativeKey(repositoryAndStackRelation+v.LastRepository, v.LastStack, pattern), delta)
	c.countRelative(makeRelativeKey(repositoryAndPathRelation+v.LastRepository, v.Definition.Origin, pattern), delta)
	c.countRelative(makeRelativeKey(stackAndPathRelation+v.LastStack, v.Definition.Origin, pattern), delta)
}

// relativeQuery selects the keys that begin with relation and value. description says in a rejection how their volumes are related.
type relativeQuery struct{ relation, value, description string }

// listRelatives iterates over the patterns that start with prefix and match one of queries, with the description of that query.
func (c *volumeCatalog) listRelatives(prefix string, queries ...relativeQuery) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for _, query := range queries {
			for pattern := range c.listPatternsWithPrefix(query.relation, query.value, prefix) {
				if !yield(pattern, query.description) {
					return
				}
			}
		}
	}
}

// ListPredecessorPatterns iterates over the names, with {{.Task.Slot}} unexpanded and starting with prefix, of the generated volumes whose
// service has had two of the name, the stack and the repository of service. The second value names that service.
func (c *volumeCatalog) ListPredecessorPatterns(service *api.ServiceSpec, prefix string) iter.Seq2[string, string] {
	repository := service.GetTask().GetRepository()
	return c.listRelatives(prefix,
		relativeQuery{nameAndStackRelation, service.GetName(), "an earlier service with its name"},
		relativeQuery{repositoryAndStackRelation + repository, service.GetStack(), "a removed service with its image's repository"},
		relativeQuery{nameAndRepositoryRelation + TrimStack(service.GetName(), service.GetStack()), repository, "a service of another stack with its name and repository"})
}

// ListPredecessorPatternsAt is ListPredecessorPatterns for the volumes of the path origin whose service has had one of those three. The
// second value is a relative clause about the volume.
func (c *volumeCatalog) ListPredecessorPatternsAt(service *api.ServiceSpec, origin, prefix string) iter.Seq2[string, string] {
	return c.listRelatives(prefix,
		relativeQuery{nameAndPathRelation + TrimStack(service.GetName(), service.GetStack()), origin, "a service with this name has left in another stack"},
		relativeQuery{repositoryAndPathRelation + service.GetTask().GetRepository(), origin, "a removed service with this image's repository has left"},
		relativeQuery{stackAndPathRelation + service.GetStack(), origin, "a removed service has left for this path"})
}

// ListRemovedPatternsOfStack iterates over the names, with {{.Task.Slot}} unexpanded and starting with prefix, of the generated volumes of
// the path origin whose last removed writer has had stack, or likewise none.
func (c *volumeCatalog) ListRemovedPatternsOfStack(stack, origin, prefix string) iter.Seq[string] {
	return c.listPatternsWithPrefix(stackAndPathRelation+stack, origin, prefix)
}

// FindFirstVolume returns the volume that slot 1 mounts under pattern, or nil.
func (c *volumeCatalog) FindFirstVolume(pattern string) *VolumeObject {
	return c.FindVolume(expandSlot(pattern, 1))
}

// IsImplicit reports whether a client has generated the mount of b for a VOLUME path, and the spec says nothing else about its data.
func (b *Binding) IsImplicit() bool {
	return b.Kind == api.VolumeKind_VOLUME_KIND_IMAGE_PATH && b.Mount.GetScope() == api.MountScope_MOUNT_SCOPE_AUTO && !b.Mount.StatesVolumeKeys()
}
