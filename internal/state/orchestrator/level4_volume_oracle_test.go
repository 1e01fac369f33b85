package orchestrator

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/spec/taskspec"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

const (
	currentContent invariant = "current content"
	requiredVolume invariant = "required volume"
)

// volumeProcess is a container of a volume history as its simulated worker knows it.
type volumeProcess struct {
	container
	service string
	// volume is the expanded name of the mount at /data, or "".
	volume string
	// isShared and isRequired describe that mount. isDatabase is set for the one service that owns its content.
	isShared, isRequired, isDatabase bool
	// killAtMs is when a process ends that the cluster no longer manages, or 0.
	killAtMs int64
}

// volumeContent is the history of one volume name. Each start of its database writes the next version.
type volumeContent struct {
	newestVersion int
	// versions is keyed by worker, and also lists the copies that only other services have created.
	versions map[string]int
	// newestWorker has newestVersion. It is "" before the first write.
	newestWorker string
	// movedBeforeID is the task ID below which a process writes a copy that the operator has left behind.
	movedBeforeID uint64
}

// volumeOracle models the content and the writers of each volume. It knows only the assignments that workers have received,
// and expands names with the workers' code.
type volumeOracle struct {
	dataChecker
	processes []*volumeProcess
	contents  map[string]*volumeContent
	// firstSlot is the lowest slot number that the database has had before it first wrote a volume for each slot, or 0.
	firstSlot uint32
}

func (o *volumeOracle) getContent(volume string) *volumeContent {
	if o.contents[volume] == nil {
		o.contents[volume] = &volumeContent{versions: map[string]int{}}
	}
	return o.contents[volume]
}

func (o *volumeOracle) receiveTasks(worker string, assignment *workerpb.Assignment) {
	for _, p := range o.processes {
		p.isOmitted = p.isOmitted || p.worker == worker
	}
	for _, assigned := range assignment.GetTasks() {
		index := slices.IndexFunc(o.processes, func(p *volumeProcess) bool { return p.id == assigned.GetId() })
		if index < 0 {
			index, o.processes = len(o.processes), append(o.processes, o.createProcess(worker, assigned))
		}
		o.processes[index].isOmitted, o.processes[index].isHeld = false, assigned.GetHeld()
	}
}

func (o *volumeOracle) createProcess(worker string, assigned *workerpb.AssignedTask) *volumeProcess {
	taskSpec := taskspec.ExpandPlaceholders(o.simulation.fleet.store.FindTask(assigned.GetId()).Template.Spec,
		taskspec.Identity{Service: assigned.GetService(), Worker: worker, TaskID: assigned.GetId(), Slot: assigned.GetSlot()})
	p := &volumeProcess{service: assigned.GetService(), isDatabase: strings.HasPrefix(assigned.GetService(), "db")}
	p.id, p.worker, p.slot, p.image = assigned.GetId(), worker, assigned.GetSlot(), taskSpec.GetImage()
	for index, mount := range taskSpec.GetContainer().GetMounts() {
		if mount.GetTarget() == "/data" {
			p.volume, p.isShared = mount.GetSource(), mount.GetVolumeDriver() != ""
			p.isRequired = assigned.GetRequiredVolumeMask()>>index&1 != 0
		}
	}
	return p
}

// mayStartProcess applies the agent's rule: a task waits for an omitted one of its service name and slot on the same worker.
func (o *volumeOracle) mayStartProcess(waiting *volumeProcess) bool {
	isOccupied := slices.ContainsFunc(o.processes, func(other *volumeProcess) bool {
		return other.worker == waiting.worker && other.service == waiting.service && other.slot == waiting.slot &&
			other.isOmitted && other.isRunning()
	})
	return !waiting.isHeld && !waiting.isOmitted && !waiting.hasRun && !waiting.hasExited && !isOccupied
}

// startProcess starts p, and checks the invariants at that moment.
func (o *volumeOracle) startProcess(p *volumeProcess) {
	if p.hasRun = true; p.volume == "" {
		return
	}
	content := o.getContent(p.volume)
	version, exists := content.versions[p.worker]
	o.check(exists || !p.isRequired, requiredVolume, "%v requires a volume that its worker has never had", p)
	content.versions[p.worker] = version
	if !p.isDatabase {
		return
	}
	o.check(p.slot >= o.firstSlot, currentContent, "%v starts below slot %d, which has the first data", p, o.firstSlot)
	for _, other := range o.processes {
		isSameCopy := other.volume == p.volume && (p.isShared || other.worker == p.worker)
		o.check(other == p || !other.isDatabase || !other.isRunning() || !isSameCopy, singleWriter, "%v starts beside %v", p, other)
	}
	if !p.isShared && p.id >= content.movedBeforeID {
		o.check(version == content.newestVersion, currentContent, "%v finds version %d, and %s has version %d", p, version,
			content.newestWorker, content.newestVersion)
	}
	if p.id >= content.movedBeforeID {
		content.newestVersion++
		content.versions[p.worker], content.newestWorker = content.newestVersion, p.worker
	}
}

// updateFirstSlot sets firstSlot from the slots of the database under all its names, until it has written a volume.
func (o *volumeOracle) updateFirstSlot() {
	for _, content := range o.contents {
		if content.newestVersion > 0 {
			return
		}
	}
	for _, s := range o.simulation.fleet.store.Services.Ascend(0) {
		index, sl := s.Slots.Seek(0)
		if sl != nil && s.HasVolumes() && strings.HasPrefix(s.GetName(), "db") && (o.firstSlot == 0 || index < o.firstSlot) {
			o.firstSlot = index + 1
		}
	}
}

// copyVolume is the operator's part of a move: the newest content gets to worker, before the task with nextTaskID.
func (o *volumeOracle) copyVolume(volume, worker string, nextTaskID uint64) {
	content := o.getContent(volume)
	content.versions[worker], content.newestWorker, content.movedBeforeID = content.newestVersion, worker, nextTaskID
}

func (p *volumeProcess) String() string {
	return fmt.Sprintf("%s.%v on %q", p.service, &p.container, p.volume)
}

func expandDataVolume(mount *api.Mount, slot uint32) string {
	name, _ := taskspec.ExpandText(mount.GetSource(), taskspec.Identity{Slot: slot})
	return name
}
