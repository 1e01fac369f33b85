package workload

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client/images"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/compose"
	"github.com/quorate/quorate/internal/spec/registry"
	"github.com/quorate/quorate/internal/state/spec"
)

// Below feature level 5, the managers do not know which volume a service means, so a deploy of a stack looks for
// apparent renames. From that level they reject what is ambiguous, and nothing in this file runs.

// checkRenamesBelowLevel5 applies checkRenames if the cluster of current, the result of readStackInputs, needs it.
func checkRenamesBelowLevel5(ctx context.Context, conn *app.Connection, stack *compose.Stack, current *api.QueryResult, prune bool) error {
	if current.Cluster.GetFeatureLevel() >= api.VolumeObjectsFeatureLevel {
		return nil
	}
	return checkRenames(stack, current.Services, prune, sync.OnceValues(func() (*api.QueryResult, error) { return readStackPlacement(ctx, conn, stack.Name) }))
}

// checkRenames compares each service that the files of stack no longer have with each that they create.
// It calls readPlacement, which returns the result of readStackPlacement, only for an apparent rename without prune.
func checkRenames(stack *compose.Stack, current []*api.ServiceInfo, prune bool, readPlacement func() (*api.QueryResult, error)) error {
	created := slices.Clone(stack.Services)
	var omitted []*api.ServiceInfo
	for _, existing := range current {
		if index := slices.IndexFunc(created, func(spec *api.ServiceSpec) bool { return spec.Name == existing.GetSpec().GetName() }); index >= 0 {
			created = slices.Delete(created, index, index+1)
		} else if existing.GetSpec().GetStack() == stack.Name {
			omitted = append(omitted, existing)
		}
	}
	for _, existing := range omitted {
		for _, createdSpec := range created {
			if prune {
				if err := images.CheckRename(existing.Spec, createdSpec); err != nil {
					return err
				}
			} else if refusal := checkRetainedService(existing.Spec, createdSpec, current); refusal != nil {
				if cluster, err := readPlacement(); err != nil || !selectsOtherWorkers(createdSpec, existing, cluster) {
					return cmp.Or(err, refusal)
				}
			}
		}
	}
	return nil
}

// timeZonePaths hold no data of a service, although stack files often mount them without `ro`.
var timeZonePaths = []string{"/etc/localtime", "/etc/timezone"}

// checkRetainedService returns an error if created may be retained under a new name, and the managers would not make it wait
// for the data. Only a client knows that the stack's files no longer have retained. current holds the stack's services.
func checkRetainedService(retained, created *api.ServiceSpec, current []*api.ServiceInfo) error {
	sources, createdSources := mapDataSources(retained), mapDataSources(created)
	if retained.Job || created.Job || hasUnmatchedMount(sources, createdSources) && hasUnmatchedMount(createdSources, sources) {
		return nil
	}
	hasSameImage := getImageName(retained) == getImageName(created)
	hasSameProgram := hasSameImage && slices.Equal(retained.GetTask().GetCommand(), created.GetTask().GetCommand())
	// The managers take two writers of a host path for unrelated if each writes a volume or host path of its own.
	isDelayed := hasSameProgram && (!writesOwnSource(retained, created) || !writesOwnSource(created, retained))
	isStopped := retained.Replicas != nil && retained.GetReplicas() == 0 && !retained.Global
	for _, target := range slices.Sorted(maps.Keys(sources)) {
		var advice string
		_, hasTarget := createdSources[target]
		switch source := sources[target]; {
		case source == "" && (hasSameImage || hasTarget && mayHaveMovedImage(retained, created)) && !hasExplicitMount(created, target):
			advice = "to keep the data, add --prune and mount the volume with the name " + api.FormatImageVolumeName(retained.Name, target)
		case hasSource(createdSources, source) && !isDelayed && !isStopped && (path.IsAbs(source) || !hasSameProgram && isWrittenByJob(source, current)):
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
		case slices.Contains(timeZonePaths, path.Clean(mount.Source)):
		case mount.Source == api.FormatImageVolumeName(service.Name, target):
			sources[target] = ""
		default:
			sources[target] = path.Clean(mount.Source)
		}
	}
	return sources
}

// hasSource reports whether sources, a result of mapDataSources, has the named volume or host path source at any target.
func hasSource(sources map[string]string, source string) bool {
	return source != "" && slices.Contains(slices.Collect(maps.Values(sources)), source)
}

// hasUnmatchedMount reports whether sources has a named volume or host path whose source and target otherSources both lacks.
func hasUnmatchedMount(sources, otherSources map[string]string) bool {
	for target, source := range sources {
		if _, hasTarget := otherSources[target]; source != "" && !hasTarget && !hasSource(otherSources, source) {
			return true
		}
	}
	return false
}

// writesOwnSource reports whether service writes a host path or a named volume, local or shared, that other does not mount.
func writesOwnSource(service, other *api.ServiceSpec) bool {
	return slices.ContainsFunc(service.GetTask().GetContainer().GetMounts(), func(mount *api.Mount) bool {
		isNamed := mount.Source != "" && mount.Source != api.FormatImageVolumeName(service.Name, mount.Target)
		hasSameSource := func(otherMount *api.Mount) bool { return path.Clean(otherMount.Source) == path.Clean(mount.Source) }
		return isNamed && !mount.ReadOnly && mount.ResolveScope() != api.MountScope_MOUNT_SCOPE_DISPOSABLE &&
			!slices.ContainsFunc(other.GetTask().GetContainer().GetMounts(), hasSameSource)
	})
}

// mayHaveMovedImage reports whether the images of retained and created have the same digest, or the same last component of their names.
func mayHaveMovedImage(retained, created *api.ServiceSpec) bool {
	_, digest, hasDigest := strings.Cut(retained.GetTask().GetImage(), "@")
	return hasDigest && strings.HasSuffix(created.GetTask().GetImage(), "@"+digest) ||
		path.Base(getImageName(retained)) == path.Base(getImageName(created))
}

// hasExplicitMount reports whether service names the data at target, or declares it disposable. A deploy without the registry
// generates no volume, so an absent or anonymous mount counts as a generated one.
func hasExplicitMount(service *api.ServiceSpec, target string) bool {
	return slices.ContainsFunc(service.GetTask().GetContainer().GetMounts(), func(mount *api.Mount) bool {
		isNamed := mount.Source != "" && mount.Source != api.FormatImageVolumeName(service.Name, target)
		isDisposable := mount.Type == api.MountType_MOUNT_TYPE_TMPFS || mount.Scope == api.MountScope_MOUNT_SCOPE_DISPOSABLE
		return path.Clean(mount.Target) == target && (isNamed || isDisposable)
	})
}

// readStackPlacement returns the tasks of the stack with stackName, and all workers.
func readStackPlacement(ctx context.Context, conn *app.Connection, stackName string) (*api.QueryResult, error) {
	tasks, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Stack: stackName})
	if err != nil {
		return nil, err
	}
	workers, err := conn.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS})
	return &api.QueryResult{Tasks: tasks.Tasks, Workers: workers.GetWorkers()}, err
}

// selectsOtherWorkers reports whether the constraints of created admit a worker, and none that has a task of retained.
// cluster is the result of readStackPlacement. The constraints of retained do not locate its data, because a pinned task
// stays on a worker that has lost a label. The location is unknown if retained is stopped or has a replica without a worker.
// If retained has such a pinned task, the workers that its constraints admit count as its own too.
func selectsOtherWorkers(created *api.ServiceSpec, retained *api.ServiceInfo, cluster *api.QueryResult) bool {
	hasTask, taskCount := map[string]bool{}, uint32(0)
	for _, task := range cluster.Tasks {
		if task.Service == retained.Spec.Name && task.Worker != "" {
			hasTask[task.Worker] = true
			taskCount++
		}
	}
	placement, err := spec.ParsePlacement(created.Placement)
	if err != nil || retained.PendingTasks > 0 || taskCount < max(retained.DesiredTasks, 1) {
		return false
	}
	retainedPlacement, err := spec.ParsePlacement(retained.Spec.Placement)
	if err != nil {
		return false
	}
	var admitsWorker, hasCommonWorker, hasExcludedTask bool
	for _, worker := range cluster.Workers {
		terms := spec.ListWorkerTerms(worker.GetSpec())
		switch isAdmitted, isUsed := placement.Admits(terms), hasTask[worker.GetSpec().GetName()]; {
		case isAdmitted && isUsed:
			return false
		case isAdmitted:
			admitsWorker, hasCommonWorker = true, hasCommonWorker || retainedPlacement.Admits(terms)
		case isUsed:
			hasExcludedTask = hasExcludedTask || !retainedPlacement.Admits(terms)
		}
	}
	return admitsWorker && (!hasExcludedTask || !hasCommonWorker)
}

func isWrittenByJob(source string, services []*api.ServiceInfo) bool {
	return slices.ContainsFunc(services, func(info *api.ServiceInfo) bool {
		return info.GetSpec().GetJob() && hasSource(mapDataSources(info.Spec), source)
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
