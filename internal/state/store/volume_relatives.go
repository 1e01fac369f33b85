package store

import (
	"cmp"
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

// From feature level 6, two volumes are also relatives if they lead to one location, or if clients have generated them for
// services whose names differ only in the stack, or that had one repository. These constants take the place of the stack in their keys. No stack has such a name.
const (
	locationRelation = "/"
	serviceRelation  = "*"
	// repositoryRelation precedes the stack.
	repositoryRelation = "@"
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

func trimStack(serviceName, stack string) string { return strings.TrimPrefix(serviceName, stack+"_") }

// listLevel6RelativeKeys returns the keys of definition under locationRelation and serviceRelation.
func listLevel6RelativeKeys(definition *api.VolumeDefinition) (keys []string) {
	pattern := cmp.Or(definition.Pattern, definition.Name)
	if location := formatLocation(definition); location != "" {
		keys = append(keys, makeRelativeKey(locationRelation, location, pattern))
	}
	if serviceName, _, found := strings.Cut(pattern, generatedNameInfix); found && definition.Kind == api.VolumeKind_VOLUME_KIND_IMAGE_PATH {
		keys = append(keys, makeRelativeKey(serviceRelation, trimStack(serviceName, definition.Stack), pattern))
	}
	return keys
}

// ListGeneratedPatterns iterates over the names, with {{.Task.Slot}} unexpanded, of the volumes that clients have generated for a
// service with the name of service. With includesOtherStacks, the name may have another stack's prefix, or none.
func (c *volumeCatalog) ListGeneratedPatterns(service *api.ServiceSpec, includesOtherStacks bool) iter.Seq[string] {
	return func(yield func(string) bool) {
		relation, ownPrefix := makeRelativeKey(serviceRelation, trimStack(service.GetName(), service.GetStack()), ""), ""
		if !includesOtherStacks {
			ownPrefix = service.GetName() + generatedNameInfix
		}
		for key := range c.relatives.Ascend(relation + ownPrefix) {
			if pattern, found := strings.CutPrefix(key, relation); !found || !strings.HasPrefix(pattern, ownPrefix) || !yield(pattern) {
				return
			}
		}
	}
}

// indexRepository adds v, which may be nil, to the relatives of its last repository with delta 1, or removes it with -1.
func (c *volumeCatalog) indexRepository(v *VolumeObject, delta int) {
	if v != nil && v.LastRepository != "" {
		c.countRelative(makeRelativeKey(repositoryRelation+v.LastStack, v.LastRepository, cmp.Or(v.Definition.Pattern, v.Definition.Name)), delta)
	}
}

// ListPatternsOfRepository iterates over the names, with {{.Task.Slot}} unexpanded, of the generated volumes whose last
// removed writer had the repository of service, and its stack or likewise none.
func (c *volumeCatalog) ListPatternsOfRepository(service *api.ServiceSpec) iter.Seq[string] {
	return c.ListPatterns(repositoryRelation+service.GetStack(), service.GetTask().GetRepository())
}

// FindFirstVolume returns the volume that slot 1 mounts under pattern, or nil.
func (c *volumeCatalog) FindFirstVolume(pattern string) *VolumeObject {
	return c.FindVolume(expandSlot(pattern, 1))
}

// IsImplicit reports whether a client has generated the mount of b for a VOLUME path, and the spec says nothing else about its data.
func (b *Binding) IsImplicit() bool {
	return b.Kind == api.VolumeKind_VOLUME_KIND_IMAGE_PATH && b.Mount.GetScope() == api.MountScope_MOUNT_SCOPE_AUTO && !b.Mount.StatesVolumeKeys()
}
