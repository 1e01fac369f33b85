package orchestrator

import (
	"encoding/binary"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// The raise to feature level 5 converts the claims of level 4 to volume objects, over as many blocks as that needs. A directory of
// level 4 is one source on one worker, and becomes one copy. docs/internals/volume-raise.md has the rules.

// claimConversionCost is the work of converting one mount of a slot or a task, in rows that the migration reads.
const claimConversionCost = store.RowsPerScanCost

// migrationPhase is one pass over the services or the workers. An earlier service keeps the default name and numbers of a volume.
type migrationPhase uint32

const (
	// phaseWriters has the replicated services that write a volume and have a task, and phaseOtherReplicas the other ones.
	phaseWriters migrationPhase = iota
	phaseOtherReplicas
	phaseGlobalServices
	// phaseUnusedClaims converts the claims that remain on the volumes of existing services.
	phaseUnusedClaims
	// phaseTasks tells the tasks of each worker their copies.
	phaseTasks
	phaseFinished
)

// migrationCursor is the next step. Within a service, position counts the bindings whose keys are selected, and then the slots.
type migrationCursor struct {
	phase           migrationPhase
	index, position uint32
}

func parseMigrationCursor(encoded string) migrationCursor {
	padded := append([]byte(encoded), make([]byte, 12)...)
	return migrationCursor{migrationPhase(binary.BigEndian.Uint32(padded)), binary.BigEndian.Uint32(padded[4:]), binary.BigEndian.Uint32(padded[8:])}
}

func (c migrationCursor) encode() string {
	return string(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(c.phase)<<32|uint64(c.index)), c.position))
}

// migration is the part of the conversion that one block or one command does. orderMarkers must end it.
type migration struct {
	objectRules
	cursor migrationCursor
	cost   int
	// changedCopyIDs lists the copies whose marker must be ordered, and mayCreate those of them that may lack their data.
	changedCopyIDs []uint64
	mayCreate      map[uint64]bool
	// detachedStoreIDs holds the stores without a worker, by the key of their last one. It is nil until it is needed.
	detachedStoreIDs map[string]uint32
}

// beginMigration follows the activation of feature level 5.
func (o *Orchestrator) beginMigration() {
	o.store.DropLevel4Indexes()
	o.store.Catalog.IsMigrating = true
}

// advanceMigration converts within the budget of the block.
func (o objectRules) advanceMigration() {
	catalog := &o.store.Catalog
	if !catalog.IsMigrating {
		return
	}
	m := &migration{objectRules: o, cursor: parseMigrationCursor(catalog.MigrationCursor)}
	for m.cursor.phase < phaseFinished && m.cost < o.work.budget.conversion {
		m.runStep()
	}
	m.orderMarkers()
	catalog.MigrationCursor = m.cursor.encode()
	if m.cursor.phase >= phaseFinished {
		catalog.IsMigrating, catalog.MigrationCursor, o.store.Block.HasAffinityChange = false, "", true
	}
}

// runStep does one step at the cursor, and advances it.
func (m *migration) runStep() {
	m.cost++
	var index uint32
	isFound, isFinished := false, false
	if m.cursor.phase == phaseTasks {
		var w *store.Worker
		index, w = m.store.Workers.Seek(m.cursor.index)
		if isFound = w != nil; isFound {
			isFinished = m.convertTasks(w)
		}
	} else {
		var s *store.Service
		if index, s = m.store.Services.Seek(m.cursor.index); index != m.cursor.index {
			m.cursor.position = 0
		}
		if isFound = s != nil; isFound {
			isFinished = s.Removed || len(s.Config.Bindings) == 0 || m.convertService(s)
		}
	}
	switch {
	case !isFound:
		m.cursor = migrationCursor{phase: m.cursor.phase + 1}
	case isFinished:
		m.cursor.index, m.cursor.position = index+1, 0
	default:
		m.cursor.index = index
	}
}

// convertService does the step of the current phase at the cursor's position in s, and reports whether it was the last.
func (m *migration) convertService(s *store.Service) (isFinished bool) {
	position, bindingCount := m.cursor.position, uint32(len(s.Config.Bindings))
	m.cursor.position++
	if m.cursor.phase == phaseUnusedClaims {
		hasSlotVolumes := false
		for index := range s.Config.Bindings {
			b := &s.Config.Bindings[index]
			if hasSlotVolumes = hasSlotVolumes || b.IsPerSlot; position == 0 || b.IsPerSlot {
				m.convertUnusedClaims(s, b, position+1)
			}
		}
		return !hasSlotVolumes || position+1 >= s.Replicas
	}
	switch {
	case position == 0 && !m.isDue(s):
		return true
	case position < bindingCount:
		m.selectKeys(s, position)
		return false
	}
	number := m.seekSlot(s, position-bindingCount+1)
	if number != 0 {
		m.convertSlot(s, number)
		m.cursor.position = bindingCount + number
	}
	return number == 0
}

// isDue reports whether the current phase converts s. It reads only what no step and no worker changes during the migration.
func (m *migration) isDue(s *store.Service) bool {
	if s.IsGlobal() {
		return m.cursor.phase == phaseGlobalServices
	}
	if m.cursor.phase == phaseWriters {
		isWriter := slices.ContainsFunc(s.Config.Bindings, func(b store.Binding) bool { return b.IsWriter })
		return isWriter && s.Replicas > 0 && m.store.LocateNewestTask(s.GetSlot(1)).ID != 0
	}
	return m.cursor.phase == phaseOtherReplicas && !m.isRegistered(s)
}

// isRegistered reports whether an earlier phase has converted s.
func (m *migration) isRegistered(s *store.Service) bool {
	b := &s.Config.Bindings[0]
	v := m.store.Catalog.FindVolume(b.GetVolumeName(1))
	return v != nil && v.HasUser(s.ID, b.GetUserSlot(1))
}

// seekSlot returns the lowest slot number from first on that s has, desires or has a claim in, or 0.
func (m *migration) seekSlot(s *store.Service, first uint32) uint32 {
	if first <= s.Replicas {
		return first
	}
	number := m.store.SeekOwnedSlot(s.Config.Template.GetOwner(), first)
	if index, sl := s.Slots.Seek(first - 1); sl != nil && (number == 0 || index+1 < number) {
		return index + 1
	}
	return number
}

// convertSlot registers the volumes of the slot with number, and makes each of its directories the instance that it mounts.
// A claim remains if another directory has that instance, or if its number follows a gap.
func (m *migration) convertSlot(s *store.Service, number uint32) {
	var converted []*store.Claim
	isUsed := number <= s.Replicas || s.GetSlot(number) != nil
	for index := range s.Config.Bindings {
		b := &s.Config.Bindings[index]
		m.cost += claimConversionCost
		d := m.findDirectory(s, b, number)
		if b.IsPerSlot && (isUsed || d.exists()) {
			m.registerUser(s, b, number)
		}
		isConverted := b.IsShared
		if d.exists() {
			v, instanceNumber := m.store.Catalog.FindVolume(b.GetVolumeName(number)), b.GetInstanceNumber(number)
			switch {
			case s.IsGlobal():
				m.addUnnumberedInstance(v, d)
				isConverted = true
			case isUsed || m.followsInstance(v, instanceNumber):
				isConverted = m.addInstance(store.MakeInstanceKey(v.Id, instanceNumber), d)
			}
		}
		if d.exists() && d.claim != nil {
			m.convertFence(m.store.Catalog.FindVolume(b.GetVolumeName(number)), b, d.claim)
		}
		if isConverted && d.claim != nil && !slices.Contains(converted, d.claim) {
			converted = append(converted, d.claim)
		}
	}
	for _, claim := range converted {
		m.store.DeleteClaim(claim)
	}
}

// convertTasks gives the tasks of w their mounts, and reports whether it has finished.
func (m *migration) convertTasks(w *store.Worker) (isFinished bool) {
	for _, t := range w.Tasks.Collect() {
		if t.Volumes != nil || !m.store.ClassifyData(t.Template).HasVolumes {
			m.cost++
			continue
		}
		m.convertTask(m.store.FindTask(t.ID))
		if m.cost >= m.work.budget.conversion {
			return false
		}
	}
	return true
}

func (m *migration) convertTask(t *store.Task) {
	s, w := m.store.FindService(t.Template.ServiceID), m.store.GetWorkerOf(t.ID)
	bindings := s.Config.Bindings
	if !slices.EqualFunc(t.Template.Spec.GetContainer().GetMounts(), s.Config.Template.Spec.GetContainer().GetMounts(), (*api.Mount).EqualVT) || len(bindings) == 0 {
		bindings = listTaskBindings(s, t.Template)
	}
	mounts, hasInstances := make([]*statepb.TaskMountRecord, len(bindings)), true
	for index := range bindings {
		b := &bindings[index]
		m.cost += claimConversionCost
		if v := m.store.Catalog.FindVolume(b.GetVolumeName(t.Slot)); v == nil {
			// Only a task of an earlier revision or of a removed service gets here.
			m.convertUnusedClaims(s, b, t.Slot)
		}
		v := m.ensureVolume(b.MakeDefinition(t.Slot))
		mount := &statepb.TaskMountRecord{Index: b.Index, InstanceKey: store.MakeInstanceKey(v.Id, b.GetInstanceNumber(t.Slot)), IsExempt: !b.IsWriter}
		if mounts[index] = mount; b.IsShared {
			continue
		}
		mount.CopyId = statepb.MakeMigratedCopyID(w.Spec.GetKey(), v.Definition.Source)
		if t.IsStopping() && b.IsWritable && b.Kind == api.VolumeKind_VOLUME_KIND_HOST_PATH && m.store.Catalog.GetCopy(mount.CopyId) == nil {
			// The next writer of the path can wait for the task only if that mounts a copy.
			m.addUnnumberedInstance(v, level4Directory{workerKey: w.Spec.GetKey(), workerName: w.Spec.GetName()})
		}
		if s.IsGlobal() {
			mount.InstanceKey = store.MakeUnnumberedKey(v.Id, m.ensureStore(w.Spec.GetKey(), w.Spec.GetName()))
			if local := m.store.Catalog.FindInstanceOn(v, m.store.GetWorkerOf(t.ID).StoreID); local != nil {
				mount.InstanceKey = local.Key
			}
		}
		hasInstances = hasInstances && m.store.Catalog.GetInstance(mount.InstanceKey).GetCopyId() == mount.CopyId
	}
	next := *t
	next.Volumes = store.NewTaskVolumes(mounts)
	m.store.WriteTask(t, &next)
	if t.IsStopping() {
		return
	}
	m.store.MarkAssignmentChanged(m.store.EditWorker(w.Index))
	if !hasInstances {
		// A command has removed the service or its mounts since the raise.
		m.tasks.stopTaskImmediately(&next, makeWorkerCause(w.Spec.GetName()), reasonCanceled)
	}
}

// ListAddedMountKeys runs the raise from feature level 4 to 5 on o, which must be discarded, and returns the keys that it adds.
func (o *Orchestrator) ListAddedMountKeys() (added []*api.AddedMountKeys) {
	o.RaiseFeatureLevel(api.VolumeObjectsFeatureLevel)
	o.work.budget = &blockBudget
	for catalog := &o.store.Catalog; catalog.IsMigrating && parseMigrationCursor(catalog.MigrationCursor).phase < phaseUnusedClaims; {
		objectRules{o}.advanceMigration()
	}
	for name, index := range o.store.ServicesByName.All() {
		for _, b := range o.store.Services.Get(index).Config.Bindings {
			if mount := b.Mount; mount.StatesVolumeKeys() {
				added = append(added, &api.AddedMountKeys{
					Service: name, Target: mount.Target, Volume: mount.Volume, Instance: mount.Instance, InstanceMode: mount.InstanceMode,
				})
			}
		}
	}
	return added
}
