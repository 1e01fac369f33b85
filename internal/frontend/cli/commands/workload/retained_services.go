package workload

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/spec/registry"
)

// checkRetainedService returns an error if created may be retained under a new name, and the managers would not make it wait
// for the data. Only a client knows that the stack's files no longer have retained. current holds the stack's services.
func checkRetainedService(retained, created *api.ServiceSpec, current []*api.ServiceInfo) error {
	sources := mapDataSources(retained)
	if retained.Job || created.Job || !maps.Equal(sources, mapDataSources(created)) {
		return nil
	}
	hasSameImage := getImageName(retained) == getImageName(created)
	hasSameProgram := hasSameImage && slices.Equal(retained.GetTask().GetCommand(), created.GetTask().GetCommand())
	isStopped := retained.Replicas != nil && retained.GetReplicas() == 0 && !retained.Global
	for _, target := range slices.Sorted(maps.Keys(sources)) {
		var advice string
		switch source := sources[target]; {
		case source == "" && hasSameImage:
			advice = "to keep the data, add --prune and mount the volume with the name " + api.FormatImageVolumeName(retained.Name, target)
		case source != "" && !hasSameProgram && !isStopped && (path.IsAbs(source) || isWrittenByJob(source, current)):
			advice = "to rename it, add --prune"
		default:
			continue
		}
		return fmt.Errorf("the new service %q may replace %q, which is not in the files and has data at %q; %s; "+
			"to run both, deploy them together, with -c for each file", created.Name, retained.Name, target, advice)
	}
	return nil
}

// mapDataSources returns the source of each writable local mount of service by its target, or "" for a generated volume.
func mapDataSources(service *api.ServiceSpec) map[string]string {
	sources := map[string]string{}
	for _, mount := range service.GetTask().GetContainer().GetMounts() {
		switch target := path.Clean(mount.Target); {
		case mount.ReadOnly || mount.Source == "" || mount.ResolveScope() != api.MountScope_MOUNT_SCOPE_LOCAL:
		case mount.Source == api.FormatImageVolumeName(service.Name, target):
			sources[target] = ""
		default:
			sources[target] = path.Clean(mount.Source)
		}
	}
	return sources
}

func isWrittenByJob(source string, services []*api.ServiceInfo) bool {
	return slices.ContainsFunc(services, func(info *api.ServiceInfo) bool {
		return info.GetSpec().GetJob() && slices.Contains(slices.Collect(maps.Values(mapDataSources(info.Spec))), source)
	})
}

// getImageName returns the image of service without its tag and digest.
func getImageName(service *api.ServiceSpec) string {
	parsed, err := registry.ParseImage(service.GetTask().GetImage())
	if err != nil {
		return service.GetTask().GetImage()
	}
	return parsed.Name()
}
