package oracle

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
)

const (
	slotPlaceholder    = "{{.Task.Slot}}"
	servicePlaceholder = "{{.Service.Name}}"
	nodePlaceholder    = "{{.Node.Hostname}}"

	// intentLabelPrefix and a mount's target name the service label that holds the volume which the operator means, if that is
	// not the one that the mount names. The state machine stores the label with each revision, and never interprets it.
	intentLabelPrefix = "intent"

	modeSlot   = api.InstanceMode_INSTANCE_MODE_SLOT
	modeWorker = api.InstanceMode_INSTANCE_MODE_WORKER
)

// The targets of the mounts that histories use. Each target has one kind of source.
const (
	namedTarget    = "/data"
	secondTarget   = "/logs"
	slotTarget     = "/part"
	serviceTarget  = "/own"
	nodeTarget     = "/node"
	pathTarget     = "/www"
	imageTarget    = "/var/lib/db"
	sharedTarget   = "/nfs"
	externalTarget = "/external"

	hostPath     = "/srv/www"
	externalName = "external"
)

var allTargets = []string{namedTarget, secondTarget, slotTarget, serviceTarget, nodeTarget, pathTarget, imageTarget, sharedTarget, externalTarget}

// buildMount returns the writable mount at target of the service serviceName, without keys.
func buildMount(serviceName, target string) *api.Mount {
	mount := &api.Mount{Target: target, Source: target[1:]}
	switch target {
	case slotTarget:
		mount.Source = "part-" + slotPlaceholder
	case serviceTarget:
		mount.Source = servicePlaceholder + "-own"
	case nodeTarget:
		mount.Source = "node-" + nodePlaceholder
	case pathTarget:
		mount.Type, mount.Source = api.MountType_MOUNT_TYPE_BIND, hostPath
	case imageTarget:
		mount.Source = api.FormatImageVolumeName(serviceName, target)
	case sharedTarget:
		mount.VolumeOptions = []*api.Label{{Key: "device", Value: ":/export"}, {Key: "o", Value: "addr=nfs.test"}, {Key: "type", Value: "nfs"}}
	case externalTarget:
		mount.External = true
	}
	applyIdentitySource(serviceName, mount)
	return mount
}

// setReadOnly also states the scope of a host path, because a read-only one is disposable by default.
func setReadOnly(mount *api.Mount) {
	if mount.ReadOnly = true; mount.Target == pathTarget {
		mount.Scope = api.MountScope_MOUNT_SCOPE_LOCAL
	}
}

func listMounts(spec *api.ServiceSpec) []*api.Mount { return spec.GetTask().GetContainer().GetMounts() }

func findMount(spec *api.ServiceSpec, target string) *api.Mount {
	if index := slices.IndexFunc(listMounts(spec), func(mount *api.Mount) bool { return mount.Target == target }); index >= 0 {
		return listMounts(spec)[index]
	}
	return nil
}

func hasReplicas(spec *api.ServiceSpec) bool { return spec.Global || spec.GetReplicas() > 0 }

func isWriter(spec *api.ServiceSpec, mount *api.Mount) bool { return !mount.ReadOnly && !spec.Job }

func hasSlotSource(mount *api.Mount) bool { return strings.Contains(mount.Source, slotPlaceholder) }

// getDefaultVolume returns the volume that mount uses unless it states one, with {{.Task.Slot}} unexpanded.
func getDefaultVolume(spec *api.ServiceSpec, mount *api.Mount) string {
	if mount.Target == pathTarget {
		return cmp.Or(spec.Stack, spec.Name) + ":" + mount.Source
	}
	return strings.ReplaceAll(mount.Source, servicePlaceholder, spec.Name)
}

// getNamedVolume returns the volume that mount states or implies.
func getNamedVolume(spec *api.ServiceSpec, mount *api.Mount) string {
	return cmp.Or(mount.Volume, getDefaultVolume(spec, mount))
}

// getIntendedVolume returns the volume whose data the operator expects at mount.
func getIntendedVolume(spec *api.ServiceSpec, mount *api.Mount) string {
	return cmp.Or(api.GetLabel(spec.Labels, intentLabelPrefix+mount.Target), getNamedVolume(spec, mount))
}

// setIntent records that the operator means volume at mount. An empty volume means the one that mount names.
func setIntent(spec *api.ServiceSpec, mount *api.Mount, volume string) {
	key := intentLabelPrefix + mount.Target
	spec.Labels = slices.DeleteFunc(spec.Labels, func(label *api.Label) bool { return label.Key == key })
	if volume != "" && volume != getNamedVolume(spec, mount) {
		spec.Labels = append(spec.Labels, &api.Label{Key: key, Value: volume})
		slices.SortFunc(spec.Labels, func(left, right *api.Label) int { return cmp.Compare(left.Key, right.Key) })
	}
}

// instanceName identifies one set of data. A global task's own data has the negated ID of its store as its number.
type instanceName struct {
	volume string
	number int
}

func (n instanceName) String() string {
	return api.FormatInstanceName(n.volume, uint32(max(n.number, 0)))
}

// resolveInstance returns the data that the operator expects at mount. slot is the negated store ID for a global service.
func resolveInstance(spec *api.ServiceSpec, mount *api.Mount, slot int) instanceName {
	slotText := strconv.Itoa(slot)
	if slot < 0 {
		slotText = nodePlaceholder
	}
	pattern := getIntendedVolume(spec, mount)
	name := instanceName{volume: strings.ReplaceAll(pattern, slotPlaceholder, slotText), number: 1}
	switch {
	case mount.Target == sharedTarget:
	case slot < 0:
		name.number = slot
	case mount.Instance != 0:
		name.number = int(mount.Instance)
	case mount.StatesInstance() || isWriter(spec, mount) && name.volume == pattern:
		name.number = slot
	}
	return name
}

// listInstances returns the data that the replicas of spec use at mount. A global service has none.
func listInstances(spec *api.ServiceSpec, mount *api.Mount) (names []instanceName) {
	for slot := 1; !spec.Global && slot <= int(spec.GetReplicas()); slot++ {
		names = append(names, resolveInstance(spec, mount, slot))
	}
	return names
}

// formatSpec returns spec as one line of a transcript.
func formatSpec(spec *api.ServiceSpec) string {
	words := []string{spec.Stack + "/" + spec.Name}
	addWord := func(isPresent bool, format string, arguments ...any) {
		if isPresent {
			words = append(words, fmt.Sprintf(format, arguments...))
		}
	}
	addWord(spec.Global, "global")
	addWord(!spec.Global, "replicas=%d", spec.GetReplicas())
	addWord(spec.Job, "job")
	addWord(spec.Schedule != nil, "scheduled")
	addWord(true, "%s", strings.Join(spec.Task.Command, " "))
	addWord(spec.Task.CpuMillis > 0, "cpu=%d", spec.Task.CpuMillis)
	addWord(len(spec.GetPlacement().GetConstraints()) > 0, "%v", spec.GetPlacement().GetConstraints())
	addWord(spec.GetUpdate().GetStartFirst(), "start-first")
	addWord(spec.GetUpdate().GetFailureAction() != api.FailureAction_FAILURE_ACTION_PAUSE, "%v", spec.GetUpdate().GetFailureAction())
	addWord(spec.GetUpdate().GetParallelism() != 1, "parallelism=%d", spec.GetUpdate().GetParallelism())
	for _, mount := range listMounts(spec) {
		addWord(true, "[%s", mount.Source)
		addWord(mount.External && mount.Target == adoptedTarget, "external")
		addWord(mount.ReadOnly, "read-only")
		addWord(mount.Volume != "", "volume=%s", mount.Volume)
		addWord(mount.Instance != 0, "instance=%d", mount.Instance)
		addWord(mount.InstanceMode == modeSlot, "instance=slot")
		addWord(mount.InstanceMode == modeWorker, "instance=worker")
		addWord(mount.SharingAll, "sharing=all")
		addWord(getIntendedVolume(spec, mount) != getNamedVolume(spec, mount), "(means %s)", getIntendedVolume(spec, mount))
		words[len(words)-1] += "]"
	}
	return strings.Join(words, " ")
}

func compareInstanceNames(left, right instanceName) int {
	return cmp.Or(cmp.Compare(left.volume, right.volume), cmp.Compare(left.number, right.number))
}
