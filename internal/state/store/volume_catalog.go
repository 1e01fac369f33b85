package store

import (
	"cmp"
	"iter"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// volumeCatalog holds the volumes, instances, copies and stores of feature level 5. All records are immutable. The Write
// methods of Store hash them and keep the indexes current, and also load them from a snapshot.
type volumeCatalog struct {
	// volumes and stores hold the record with ID n at index n-1. IDs are reused.
	volumes   table.Array[VolumeObject]
	stores    table.Array[VolumeStore]
	instances table.Map[uint64, *statepb.InstanceRecord]
	copies    table.Map[uint64, *VolumeCopy]
	// fences is keyed by the worker's key, and markers by MakeMarkerKey.
	fences  table.Map[string, *statepb.VolumeFenceRecord]
	markers table.Map[string, *statepb.ReportedMarkerRecord]
	moves   moveTable

	// These are the fields of statepb.VolumeFleetRecord. SetRestoreID sets both restore IDs.
	copySequence, restoreID, lastRestoreID uint64
	IsFinishingRestore, IsMigrating        bool
	RestoreCursor, MigrationCursor         string

	// Derived.

	volumesByName table.Map[string, *VolumeObject]
	// usages is keyed by the name of a stack and "_".
	usages table.Map[string, volumeUsage]
	// relatives counts the volumes by makeRelativeKey.
	relatives table.Map[string, int]
	// copiesByLocation holds the sorted IDs of the copies with one source on one store, by makeLocationKey.
	copiesByLocation table.Map[uint64, []uint64]
	// dataDeletions is copiesByLocation for the copies whose order satisfies deletesPluginData.
	dataDeletions table.Map[uint64, []uint64]
	// creations holds the IDs of the copies that have a deadline. A higher ID has no earlier deadline.
	creations     table.Set
	lostInstances table.Set
	storesByKey   table.Map[string, uint32]
	// contestedCopies holds the IDs of the copies that have claims.
	contestedCopies table.Set
	// retryTurns holds the stores whose failed orders take turns, by VolumeStoreRecord.retry_clock_ms in seconds, and then by ID.
	retryTurns table.Set
	// absentStores holds the IDs of the absent stores that have or await a worker, and keylessStores those of the stores without a key.
	absentStores, keylessStores table.Set
	// newerStores holds the IDs of the stores for which IsNewerStore holds, by the names of their workers.
	newerStores table.Map[string, uint32]
	// sharedMounts holds the IDs of the tasks that mount a shared volume, by makeSharedMountKey.
	sharedMounts table.Map[uint64, []uint64]
	// userCount is the number of tasks of replicated services that have volumes and are not held. lostUserCount is the
	// number of those that are assigned and lost.
	userCount, lostUserCount int
}

func (c *volumeCatalog) fork() volumeCatalog {
	fork := *c
	fork.moves = c.moves.fork()
	fork.volumes, fork.stores, fork.instances, fork.copies = c.volumes.Fork(), c.stores.Fork(), c.instances.Fork(), c.copies.Fork()
	fork.fences, fork.markers, fork.volumesByName, fork.relatives = c.fences.Fork(), c.markers.Fork(), c.volumesByName.Fork(), c.relatives.Fork()
	fork.copiesByLocation, fork.creations, fork.lostInstances = c.copiesByLocation.Fork(), c.creations.Fork(), c.lostInstances.Fork()
	fork.storesByKey, fork.sharedMounts, fork.newerStores = c.storesByKey.Fork(), c.sharedMounts.Fork(), c.newerStores.Fork()
	fork.absentStores, fork.keylessStores, fork.usages = c.absentStores.Fork(), c.keylessStores.Fork(), c.usages.Fork()
	fork.retryTurns, fork.dataDeletions, fork.contestedCopies = c.retryTurns.Fork(), c.dataDeletions.Fork(), c.contestedCopies.Fork()
	return fork
}

// GetRestoreID returns VolumeFleetRecord.restore_id.
func (c *volumeCatalog) GetRestoreID() uint64 { return c.restoreID }

// SetRestoreID begins or, with 0, ends the period after a restore. It changes every assignment.
func (st *Store) SetRestoreID(id uint64) {
	st.Catalog.restoreID, st.Block.HasAffinityChange = id, true
	if id != 0 {
		st.Catalog.lastRestoreID = id
	}
	for index := range st.WorkerSets.All.All() {
		st.MarkAssignmentChanged(st.EditWorker(index))
	}
}

// ExplainFreeze says why no task with volumes starts and no volume changes, or returns "" if they do.
func (c *volumeCatalog) ExplainFreeze() string {
	switch {
	case c.IsMigrating:
		return "the raise to feature level 5 is still converting the volumes"
	case c.IsFinishingRestore:
		return "'quorate restore finish' is still comparing the copies of the volumes"
	case c.restoreID != 0:
		return "the cluster has been restored, and volumes wait for 'quorate restore finish'"
	}
	return ""
}

// VolumeObject is a volume.
type VolumeObject struct {
	*statepb.VolumeRecord
	// SourceHash is the result of hashSource for the definition's source.
	SourceHash uint64
}

// GetName returns the name of v, or "" for nil. A stopping task that has never had its copy can outlast the volume.
func (v *VolumeObject) GetName() string {
	if v == nil {
		return ""
	}
	return v.Definition.GetName()
}

// CloneRecord returns a record that the caller may change, except for the elements of its lists.
func (v *VolumeObject) CloneRecord() *statepb.VolumeRecord {
	return &statepb.VolumeRecord{
		Id: v.Id, Definition: v.Definition, WriterServiceIds: v.WriterServiceIds, Users: v.Users, IsReported: v.IsReported,
		LastRepository: v.LastRepository, LastStack: v.LastStack, LastSettings: v.LastSettings,
	}
}

// CountVolumes returns the number of volumes.
func (c *volumeCatalog) CountVolumes() int { return c.volumes.Len() }

// GetVolume returns the volume with id, or nil.
func (c *volumeCatalog) GetVolume(id uint32) *VolumeObject { return c.volumes.Get(id - 1) }

// FindVolume returns the volume with name, or nil.
func (c *volumeCatalog) FindVolume(name string) *VolumeObject {
	v, _ := c.volumesByName.Get(name)
	return v
}

// ListVolumes iterates by name over the volumes whose name is at least first.
func (c *volumeCatalog) ListVolumes(first string) iter.Seq2[string, *VolumeObject] {
	return c.volumesByName.Ascend(first)
}

// AllocateVolumeID returns the lowest ID that no volume has.
func (c *volumeCatalog) AllocateVolumeID() uint32 { return c.volumes.FindFreeIndex() + 1 }

// WriteVolume stores record, and returns the volume. A record without a definition deletes the volume, which must have no
// instance. The definition of an existing volume must not change.
func (st *Store) WriteVolume(record *statepb.VolumeRecord) (next *VolumeObject) {
	c := &st.Catalog
	previous := c.GetVolume(record.Id)
	switch {
	case record.Definition == nil:
		c.volumesByName.Delete(previous.GetName())
		c.indexRelatives(previous.Definition, -1)
		st.addVolumeUsage(previous.Definition, volumeUsage{volumeCount: -1})
	case previous == nil:
		next = &VolumeObject{record, hashSource(record.Definition.Source)}
		c.indexRelatives(record.Definition, 1)
		st.addVolumeUsage(record.Definition, volumeUsage{volumeCount: 1})
	default:
		next = &VolumeObject{record, previous.SourceHash}
	}
	c.indexLastWriter(previous, -1)
	c.indexLastWriter(next, 1)
	if c.volumes.Set(record.Id-1, next); next != nil {
		c.volumesByName.Set(next.GetName(), next)
	}
	st.noteCatalogWrite(recordVolume, record)
	return next
}

// noteCatalogWrite hashes record, charges its write, and has the unplaced slots checked.
func (st *Store) noteCatalogWrite(kind recordKind, record api.Message) {
	st.Block.Cost += catalogWriteCost
	st.Block.HasAffinityChange = true
	st.Log.logRecord(kind, record)
}

// Two volumes are relatives if a mount could mean either. They then have the same source, or the same stack and origin. A
// volume that is named after its source needs no entry for that, because its name finds it.

func makeRelativeKey(stack, sourceOrOrigin, name string) string {
	return stack + "\x00" + sourceOrOrigin + "\x00" + name
}

func (c *volumeCatalog) countRelative(key string, delta int) {
	if count, _ := c.relatives.Get(key); count+delta == 0 {
		c.relatives.Delete(key)
	} else {
		c.relatives.Set(key, count+delta)
	}
}

func (c *volumeCatalog) indexRelatives(definition *api.VolumeDefinition, delta int) {
	add := func(key string) { c.countRelative(key, delta) }
	if definition.Name != definition.Source {
		add(makeRelativeKey("", definition.Source, definition.Name))
	}
	for _, key := range listLevel6RelativeKeys(definition) {
		add(key)
	}
	if definition.Origin != "" {
		add(makeRelativeKey(definition.Stack, definition.Origin, cmp.Or(definition.Pattern, definition.Name)))
	}
}

// HasAliases reports whether ListAliases yields a name for any source.
func (c *volumeCatalog) HasAliases() bool {
	key, _, found := c.relatives.Min()
	return found && key[0] == 0
}

// ListAliases iterates over the names of the volumes that have source, and another name.
func (c *volumeCatalog) ListAliases(source string) iter.Seq[string] {
	return c.ListPatterns("", source)
}

// ListPatterns iterates over the names, with {{.Task.Slot}} unexpanded, of the volumes that have stack and origin.
func (c *volumeCatalog) ListPatterns(stack, origin string) iter.Seq[string] {
	return c.listPatternsWithPrefix(stack, origin, "")
}

func (c *volumeCatalog) listPatternsWithPrefix(stack, origin, namePrefix string) iter.Seq[string] {
	return func(yield func(string) bool) {
		if c.relatives.Len() == 0 {
			return
		}
		prefix := makeRelativeKey(stack, origin, namePrefix)
		for key := range c.relatives.Ascend(prefix) {
			if !strings.HasPrefix(key, prefix) || !yield(key[len(prefix)-len(namePrefix):]) {
				return
			}
		}
	}
}

// unnumberedFlag is set in the lower half of the key of an unnumbered instance.
const unnumberedFlag = 1 << 31

// MakeInstanceKey returns the key of the instance with number, which is not 0.
func MakeInstanceKey(volumeID, number uint32) uint64 { return uint64(volumeID)<<32 | uint64(number) }

// MakeUnnumberedKey returns the key of the unnumbered instance on the store with storeID.
func MakeUnnumberedKey(volumeID, storeID uint32) uint64 {
	return MakeInstanceKey(volumeID, unnumberedFlag|storeID)
}

// GetVolumeID returns the ID of the volume of the instance with key.
func GetVolumeID(key uint64) uint32 { return uint32(key >> 32) }

// GetInstanceNumber returns the number of the instance with key, or 0 if it is unnumbered.
func GetInstanceNumber(key uint64) uint32 {
	return uint32(key) * uint32(CountIf(key&unnumberedFlag == 0))
}

// FormatInstanceName returns the name of the instance with key, whose volume exists.
func (c *volumeCatalog) FormatInstanceName(key uint64) string {
	return api.FormatInstanceName(c.GetVolume(GetVolumeID(key)).GetName(), GetInstanceNumber(key))
}

// CountInstances returns the number of instances of all volumes.
func (c *volumeCatalog) CountInstances() int { return c.instances.Len() }

// GetInstance returns the instance with key, or nil.
func (c *volumeCatalog) GetInstance(key uint64) *statepb.InstanceRecord {
	instance, _ := c.instances.Get(key)
	return instance
}

// SeekInstance returns the first instance of any volume whose key is at least first, or nil.
func (c *volumeCatalog) SeekInstance(first uint64) *statepb.InstanceRecord {
	_, instance, _ := c.instances.Seek(first)
	return instance
}

// ListInstances iterates over the instances of one volume whose key is at least first. The unnumbered ones are last.
func (c *volumeCatalog) ListInstances(first uint64) iter.Seq[*statepb.InstanceRecord] {
	return func(yield func(*statepb.InstanceRecord) bool) {
		for key, instance := range c.instances.Ascend(first) {
			if GetVolumeID(key) != GetVolumeID(first) || !yield(instance) {
				return
			}
		}
	}
}

// HasInstances reports whether v, which may be nil, has an instance.
func (c *volumeCatalog) HasInstances(v *VolumeObject) bool {
	return v != nil && GetVolumeID(c.SeekInstance(MakeInstanceKey(v.Id, 0)).GetKey()) == v.Id
}

// FindUnnumberedInstance returns the first unnumbered instance of the volume with volumeID, or nil.
func (c *volumeCatalog) FindUnnumberedInstance(volumeID uint32) *statepb.InstanceRecord {
	if instance := c.SeekInstance(MakeUnnumberedKey(volumeID, 0)); GetVolumeID(instance.GetKey()) == volumeID {
		return instance
	}
	return nil
}

// CountLostInstances returns the number of lost instances.
func (c *volumeCatalog) CountLostInstances() int { return c.lostInstances.Len() }

// ListLostInstances iterates over the keys of the lost instances that are at least first.
func (c *volumeCatalog) ListLostInstances(first uint64) iter.Seq[uint64] {
	return c.lostInstances.Ascend(first)
}

// WriteInstance stores record, whose volume and copies exist. It orders no marker of those copies: see OrderMarker.
func (st *Store) WriteInstance(record *statepb.InstanceRecord) {
	previous := st.Catalog.GetInstance(record.Key)
	st.storeInstance(record)
	if (previous == nil || previous.CopyId != record.CopyId) && !st.IsBelowLevel6() {
		st.updatePendingDeletions(record)
	}
}

// storeInstance is WriteInstance without a change of any other record.
func (st *Store) storeInstance(record *statepb.InstanceRecord) {
	st.replaceInstance(st.Catalog.GetInstance(record.Key), record)
	st.Catalog.instances.Set(record.Key, record)
	st.noteCatalogWrite(recordInstance, record)
}

// DeleteInstance deletes the existing instance with key. Its copies remain.
func (st *Store) DeleteInstance(key uint64) {
	st.replaceInstance(st.Catalog.GetInstance(key), nil)
	st.Catalog.instances.Delete(key)
	st.noteCatalogWrite(recordInstance, &statepb.InstanceRecord{Key: key})
}

// replaceInstance updates the indexes. Either argument may be nil.
func (st *Store) replaceInstance(previous, next *statepb.InstanceRecord) {
	key := cmp.Or(previous, next).Key
	isLost := func(instance *statepb.InstanceRecord) int {
		return CountIf(instance.GetState() == api.InstanceState_INSTANCE_STATE_LOST)
	}
	indexKey(&st.Catalog.lostInstances, key, isLost(next)-isLost(previous))
	countCopies := func(instance *statepb.InstanceRecord) int64 {
		return int64(CountIf(instance.GetCopyId() != 0) + len(instance.GetOtherCopyIds()))
	}
	st.addVolumeUsage(st.Catalog.GetVolume(GetVolumeID(key)).Definition, volumeUsage{copyCount: countCopies(next) - countCopies(previous)})
	for id := range ListCopyIDs(previous) {
		if !ListsCopy(next, id) {
			st.editCopy(id).InstanceKeys.Delete(key)
		}
	}
	for id := range ListCopyIDs(next) {
		if !ListsCopy(previous, id) {
			st.editCopy(id).InstanceKeys.Add(key)
		}
	}
}
