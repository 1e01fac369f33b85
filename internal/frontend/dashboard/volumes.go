package dashboard

import (
	"slices"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/apijson"
)

type (
	volumeEntry   = entry[*api.VolumeInfo]
	instanceEntry = entry[*api.VolumeInstanceInfo]
)

// volumeTones has the states of volumes and of instances.
var volumeTones = map[string]string{"lost": "bad", "creating": "accent", "ready": "good", "unused": "muted"}

type volumeRow struct {
	Name          string   `json:"name"`
	State         state    `json:"state"`
	Kind          string   `json:"kind"`
	Source        string   `json:"source"`
	InstanceCount uint32   `json:"instance_count"`
	Workers       []string `json:"workers"`
	Services      []string `json:"services"`
}

type instanceRow struct {
	Volume string `json:"volume"`
	Number uint32 `json:"number"`
	State  state  `json:"state"`
	// Worker and Copy are empty for a shared volume.
	Worker      string   `json:"worker"`
	Copy        string   `json:"copy"`
	OtherCopies []string `json:"other_copies"`
	Tasks       []string `json:"tasks"`
	Cause       string   `json:"cause"`
}

func classifyVolume(volume *api.VolumeInfo, _ int) volumeEntry {
	return volumeEntry{volume, volume.GetDefinition().GetName(), state{volume.FormatState(), volumeTones[volume.FormatState()]}}
}

func describeVolume(listed volumeEntry) volumeRow {
	volume := listed.item
	return volumeRow{
		Name: listed.name, State: listed.state, Kind: volume.GetDefinition().FormatKind(), Source: volume.GetDefinition().GetSource(),
		InstanceCount: volume.InstanceCount, Workers: append([]string{}, volume.Workers...), Services: append([]string{}, volume.Services...),
	}
}

func listVolumeKeywords(volume *api.VolumeInfo) []string {
	return slices.Concat(volume.Services, volume.Workers)
}

// classifyInstance shows a ready instance that tasks cannot use, as on a removed worker, as a problem.
func classifyInstance(instance *api.VolumeInstanceInfo, _ int) instanceEntry {
	name := apijson.FormatEnum(instance.State)
	current := state{name, volumeTones[name]}
	if instance.State == api.InstanceState_INSTANCE_STATE_READY && instance.Message != "" {
		current = state{"unavailable", "warning"}
	} else if instance.Move != nil {
		current = state{"moving", "accent"}
	}
	return instanceEntry{instance, api.FormatInstanceName(instance.Volume, instance.Number), current}
}

func describeInstance(listed instanceEntry) instanceRow {
	instance := listed.item
	current, others := instance.SplitCopies()
	row := instanceRow{
		Volume: instance.Volume, Number: instance.Number, State: listed.state, Worker: current.GetWorker(), Cause: instance.FormatMessage(),
		OtherCopies: lo.Map(others, func(other *api.VolumeCopyInfo, _ int) string { return other.FormatLocation() }), Tasks: append([]string{}, instance.Tasks...),
	}
	if current != nil {
		row.Copy = api.FormatCopyID(current.Id)
	}
	return row
}

func listInstanceKeywords(instance *api.VolumeInstanceInfo) []string {
	return append(lo.Map(instance.Copies, func(info *api.VolumeCopyInfo, _ int) string { return info.FormatLocation() }), instance.Tasks...)
}

// addVolumeSections adds the sections of the queries of volumes and of instances that v has.
func (v *view) addVolumeSections(sections map[string]any, current readings) {
	// In the details of a service or a worker, the search and the page are those of the tasks.
	search, page, pageSize := v.search, v.page, listPageSize
	if v.kind == "service" || v.kind == "worker" {
		search, page, pageSize = "", v.volumePage, panelPageSize
	}
	addSection := func(name string, from source, build func(*api.QueryResult) any) {
		if v.queries[from] != nil && current[sourceCluster].result.Cluster.FeatureLevel < api.VolumeObjectsFeatureLevel {
			sections[name] = notice{"Volumes are listed from feature level 5."}
		} else {
			current[from].addSection(sections, name, build)
		}
	}
	addSection("volumes", sourceVolumes, func(result *api.QueryResult) any {
		return buildTable(searchEntries(lo.Map(result.Volumes, classifyVolume), search, listVolumeKeywords), page, pageSize, describeVolume)
	})
	addSection("instances", sourceInstances, func(result *api.QueryResult) any {
		return buildTable(searchEntries(lo.Map(result.VolumeInstances, classifyInstance), search, listInstanceKeywords), page, pageSize, describeInstance)
	})
	if volumes, found := sections["volumes"]; found && v.kind == "volume" {
		delete(sections, "volumes")
		if sections["volume"] = volumes; len(current[sourceVolumes].result.GetVolumes()) == 1 {
			sections["volume"] = describeVolume(classifyVolume(current[sourceVolumes].result.Volumes[0], 0))
		}
	}
}
