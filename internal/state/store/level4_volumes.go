package store

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// level4Model is the volumeModel of feature levels 1 to 4.
type level4Model struct{ *Store }

func (level4Model) classifyData(template *Template) DataClass {
	data := &template.Data
	return DataClass{HasVolumes: len(data.Mounts) > 0, IsPinned: data.IsPinned(), IsExclusive: data.IsExclusive, WritesShared: data.WritesShared}
}

func (st level4Model) noteTaskWrite(s *Service, w *Worker, previous, next *Task) {
	if cmp.Or(next, previous).Template.Data.IsStateful() {
		st.Volumes.replaceUser(previous, next)
		st.Volumes.indexWriter(previous, w, false)
		st.Volumes.indexWriter(next, w, true)
		st.noteUseChange(s)
	}
}

func (st level4Model) noteSlotWrite(s *Service, number uint32, previous, next slotSummary) {
	if previous.exists != next.exists || previous.isFinished != next.isFinished {
		st.noteUseChange(s)
	}
	if !next.exists && st.CountClaims() > 0 {
		st.ReleaseClaims(s, number, nil)
	}
}

func (st level4Model) noteConfigWrite(s *Service, _ *ServiceConfig) {
	if s.Config != nil {
		st.noteVolumeConfig(s)
	}
}

func (st level4Model) hasUsers() bool { return st.Volumes.users.Len() > 0 }

func (st level4Model) countLostUsers() int { return st.Volumes.lostCount }

// DataUse says what the mounts of a template demand of the orchestrator below feature level 5.
type DataUse struct {
	// Mounts holds the mounts that feature level 4 tracks. Level 3 tracks LocalVolumes and SharedVolumes.
	Mounts []VolumeMount
	// programHash is VolumeClaimRecord.program_hash, if there are Mounts.
	programHash string
	// LocalVolumes holds the first local mounts. They pin a slot to the worker that has their data.
	LocalVolumes []Volume
	// SharedVolumes holds the writable shared mounts. They pin nothing.
	SharedVolumes []Volume
	// IsExclusive is set if the task writes a local or shared mount, so that no other task of its slot may run beside
	// it.
	IsExclusive bool
	// WritesShared is set if the task writes a shared mount.
	WritesShared bool
}

// Volume identifies a volume or a bind mount.
type Volume struct {
	// Name is the volume's name, or a path on the worker.
	Name string
	// MayBeShared is set if the mount counts as local only because the spec does not say what is behind its path.
	MayBeShared bool
	// isInheritable is set if a service of another name finds the same data under Name.
	isInheritable bool
	hash          string
}

// IsPinned reports whether the task has a local mount.
func (d *DataUse) IsPinned() bool { return len(d.LocalVolumes) > 0 }

// IsStateful reports whether the task has data that a replacement could lose.
func (d *DataUse) IsStateful() bool { return d.IsExclusive || d.IsPinned() }

const volumeHashBytes = 16

func classifyMounts(taskSpec *api.TaskSpec) (use DataUse) {
	if !taskSpec.IsContainer() {
		return use
	}
	for _, mount := range taskSpec.GetContainer().GetMounts() {
		scope, isWritable := mount.ResolveScope(), !mount.GetReadOnly()
		use.IsExclusive = use.IsExclusive || (isWritable && scope != api.MountScope_MOUNT_SCOPE_DISPOSABLE)
		use.WritesShared = use.WritesShared || (isWritable && scope == api.MountScope_MOUNT_SCOPE_SHARED)
		switch {
		case scope == api.MountScope_MOUNT_SCOPE_LOCAL && len(use.LocalVolumes) < maxTrackedVolumes:
			use.LocalVolumes = append(use.LocalVolumes, identifyVolume(mount))
		case scope == api.MountScope_MOUNT_SCOPE_SHARED && isWritable && len(use.SharedVolumes) < maxTrackedVolumes:
			use.SharedVolumes = append(use.SharedVolumes, identifyVolume(mount))
		}
	}
	return use
}

func identifyVolume(mount *api.Mount) Volume {
	name := path.Clean(mount.GetSource())
	if mount.GetSource() == "" {
		name = "at " + path.Clean(mount.GetTarget())
	}
	hash := sha256.Sum256([]byte(name))
	isBind := mount.GetType() == api.MountType_MOUNT_TYPE_BIND
	isOpaque := isBind || mount.GetExternal() || mount.UsesPlugin() || len(mount.GetVolumeOptions()) > 0
	return Volume{
		Name:          name,
		MayBeShared:   isOpaque && mount.GetScope() == api.MountScope_MOUNT_SCOPE_AUTO,
		isInheritable: mount.GetSource() != "" && !strings.Contains(name, ".Service."),
		hash:          string(hash[:volumeHashBytes]),
	}
}

// volumes says where the data of slots is, and who uses it. Its keys start with a service's name and not with its ID,
// because a service that is removed and created again mounts the same volumes. All are empty without stateful tasks.
type volumes struct {
	// locations is keyed by makeSlotPrefix and Volume.hash. Its records are immutable.
	locations table.Map[string, *statepb.VolumeLocationRecord]
	// claims replaces locations from feature level 4, and is keyed by the volume.
	claims claimTable
	Scan   waiterScan

	// Derived.

	// writers holds the tasks that may write a volume, by makeWriterPrefix and task ID.
	writers table.Map[string, *Task]
	// stoppingSlots holds the stopping tasks that are stateful and not held, by makeStoppingSlotKey.
	stoppingSlots table.Map[string, *Task]
	// users holds the stateful tasks of replicated services that may have a process, by makeSlotPrefix and task ID.
	users table.Map[string, struct{}]
	// waiters holds the unplaced slots of replicated services, by awaited worker, service index and slot number.
	waiters table.Set
	// lostCount is the number of users that are assigned and lost.
	lostCount int
}

func (v *volumes) fork() volumes {
	return volumes{locations: v.locations.Fork(), users: v.users.Fork(), waiters: v.waiters.Fork(),
		lostCount: v.lostCount, claims: v.claims.fork(), Scan: v.Scan, writers: v.writers.Fork(), stoppingSlots: v.stoppingSlots.Fork()}
}

const slotPrefixSuffixBytes = 1 + 4

func makeSlotPrefix(serviceName string, number uint32) string {
	return string(binary.BigEndian.AppendUint32([]byte(serviceName+"\x00"), number))
}

func isVolumeUser(t *Task) bool {
	return t != nil && !t.Held && !t.Template.Global && t.Template.Data.IsStateful()
}

func (v *volumes) replaceUser(previous, next *Task) {
	makeKey := func(t *Task) string {
		return string(binary.BigEndian.AppendUint64([]byte(makeSlotPrefix(t.Template.ServiceName, t.Slot)), t.ID))
	}
	if isVolumeUser(previous) {
		v.users.Delete(makeKey(previous))
		v.lostCount -= CountIf(previous.Lost && !previous.IsStopping())
	}
	if isVolumeUser(next) {
		v.users.Set(makeKey(next), struct{}{})
		v.lostCount += CountIf(next.Lost && !next.IsStopping())
	}
}

// ListVolumeUsers iterates over the tasks of a slot for which UsesData holds, those of removed services included.
func (st *Store) ListVolumeUsers(serviceName string, number uint32) iter.Seq[*Task] {
	return st.listVolumeUsersWithPrefix(makeSlotPrefix(serviceName, number))
}

// ListServiceVolumeUsers is ListVolumeUsers for all slots.
func (st *Store) ListServiceVolumeUsers(serviceName string) iter.Seq[*Task] {
	return st.listVolumeUsersWithPrefix(serviceName + "\x00")
}

func (st *Store) listVolumeUsersWithPrefix(prefix string) iter.Seq[*Task] {
	const taskIDBytes = 8
	return func(yield func(*Task) bool) {
		for key := range st.Volumes.users.Ascend(prefix) {
			taskID := binary.BigEndian.Uint64([]byte(key[len(key)-taskIDBytes:]))
			if !strings.HasPrefix(key, prefix) || !yield(st.FindTask(taskID)) {
				return
			}
		}
	}
}

// noteUseChange sets Block.HasAffinityChange after a write of s, its slots or its tasks that can change HasLeftVolume
// or IsIdle, on which the slots of other services depend.
func (st level4Model) noteUseChange(s *Service) {
	if !st.Block.HasAffinityChange && !st.IsBelowLevel4() && st.CountClaims() > 0 && s.Config != nil {
		prefix := s.Config.Template.GetOwner().makeKey()
		st.Block.HasAffinityChange = s.HasVolumes() || seekClaim(&st.Volumes.claims.bySlot, prefix, prefix) != nil
	}
}

// FindLocation returns where a slot has used volume, or nil. The record must not be modified.
func (v *volumes) FindLocation(serviceName string, number uint32, volume Volume) *statepb.VolumeLocationRecord {
	location, _ := v.locations.Get(makeSlotPrefix(serviceName, number) + volume.hash)
	return location
}

// anyServiceName is no valid name. Its locations say which service has used a volume last.
const anyServiceName = "*"

// FindOrphanedLocation returns where the slot with number of a service that has been removed has used volume, or nil.
func (st *Store) FindOrphanedLocation(number uint32, volume Volume) *statepb.VolumeLocationRecord {
	location := st.Volumes.FindLocation(anyServiceName, number, volume)
	if location == nil || !volume.isInheritable || st.HasService(location.GetServiceId()) {
		return nil
	}
	return location
}

// SeekLocatedSlot returns the lowest slot number from first on that has used a local volume, or 0.
func (v *volumes) SeekLocatedSlot(serviceName string, first uint32) uint32 {
	key, _, _ := v.locations.Seek(makeSlotPrefix(serviceName, first))
	if rest, found := strings.CutPrefix(key, serviceName+"\x00"); found {
		return binary.BigEndian.Uint32([]byte(rest))
	}
	return 0
}

// SetVolumeLocations records that w has the local volumes of template for the slot with number.
func (st *Store) SetVolumeLocations(template *Template, number uint32, w *Worker) {
	if st.IsBelowLevel3() || !st.IsBelowLevel4() || template.Global {
		return
	}
	st.markSlotAffinityChanged(st.LookUpService(template.ServiceName), number)
	for _, volume := range template.Data.LocalVolumes {
		st.setLocation(makeSlotPrefix(template.ServiceName, number)+volume.hash, template, w)
	}
	for _, volume := range slices.Concat(template.Data.LocalVolumes, template.Data.SharedVolumes) {
		// A second service that names the volume, such as a backup job, must not hide where the first has its data.
		ownerID := st.Volumes.FindLocation(anyServiceName, number, volume).GetServiceId()
		isOwned := st.HasService(ownerID) || st.isOrphanAwaited(template.ServiceID, number, volume)
		if volume.isInheritable && (ownerID == template.ServiceID || !isOwned) {
			st.setLocation(makeSlotPrefix(anyServiceName, number)+volume.hash, template, w)
		}
	}
}

// isOrphanAwaited reports whether an unplaced slot with number, of a service other than excludedID, depends on the
// orphaned location of volume. Without that location it would start on an empty volume, or beside the previous writer.
func (st *Store) isOrphanAwaited(excludedID uint64, number uint32, volume Volume) bool {
	location := st.FindOrphanedLocation(number, volume)
	workerIndex, found := st.WorkersByKey.Get(string(location.GetWorkerKey()))
	if !found {
		return false
	}
	mayHaveWriter := st.FindService(location.GetServiceId()) != nil
	isSameVolume := func(other Volume) bool { return other.hash == volume.hash }
	for _, waiter := range slices.Concat(st.Volumes.ListWaiters(workerIndex), st.Volumes.ListWaiters(NoWorker)) {
		s := st.Services.Get(waiter.ServiceIndex)
		if waiter.Number != number || s.ID == excludedID {
			continue
		}
		data := &s.GetSlotRevision(s.GetSlot(number)).Template.Data
		mountsLocal := slices.ContainsFunc(data.LocalVolumes, isSameVolume)
		mountsShared := slices.ContainsFunc(data.SharedVolumes, isSameVolume)
		own := st.Volumes.FindLocation(s.GetName(), number, volume)
		inheritsData := mountsLocal && own.GetServiceId() != s.ID && !st.WorkersByKey.Has(string(own.GetWorkerKey()))
		if inheritsData || (mayHaveWriter && (mountsLocal || mountsShared)) {
			return true
		}
	}
	return false
}

func (st *Store) setLocation(key string, template *Template, w *Worker) {
	next := &statepb.VolumeLocationRecord{
		Key: []byte(key), WorkerKey: w.Spec.GetKey(), WorkerName: w.Spec.GetName(), ServiceId: template.ServiceID,
	}
	if previous, _ := st.Volumes.locations.Get(key); !next.EqualVT(previous) {
		st.pruneLocations()
		st.Block.HasAffinityChange = st.Block.HasAffinityChange || previous != nil
		st.Volumes.locations.Set(key, next)
		st.Log.logRecord(recordVolumeLocation, next)
	}
}

// pruneLocations samples a table that has reached maxVolumeLocations, and deletes the locations that no service mounts.
func (st *Store) pruneLocations() {
	const sampleCount, stride = 4, 65_537
	locations := &st.Volumes.locations
	for sample := uint64(0); sample < sampleCount && locations.Len() >= maxVolumeLocations; sample++ {
		key, _, _ := locations.GetAt(int((st.TaskSequence*sampleCount + sample) * stride % uint64(locations.Len())))
		if !st.isMounted(key) {
			locations.Delete(key)
			st.Block.HasAffinityChange = true
			st.Log.logRecord(recordVolumeLocation, &statepb.VolumeLocationRecord{Key: []byte(key)})
		}
	}
}

// isMounted reports whether a service exists whose tasks mount the volume in the key of a location.
func (st *Store) isMounted(key string) bool {
	hashStart := len(key) - volumeHashBytes
	index, found := st.ServicesByName.Get(key[:hashStart-slotPrefixSuffixBytes])
	if !found {
		return false
	}
	for r := range st.Services.Get(index).Config.ListSlotRevisions() {
		for _, volume := range r.Template.Data.LocalVolumes {
			if volume.hash == key[hashStart:] {
				return true
			}
		}
	}
	return false
}

// WriteSnapshot writes the locations and the claims, whose counts are in the fleet record.
func (v *volumes) WriteSnapshot(writer *table.Writer) {
	for _, location := range v.locations.All() {
		writer.WriteMessage(location)
	}
	v.claims.writeSnapshot(writer)
}

// ReadSnapshot reads as many locations and claims as fleet says.
func (v *volumes) ReadSnapshot(reader *table.Reader, fleet *statepb.FleetRecord) {
	for count := fleet.GetVolumeLocationCount(); count > 0 && reader.Err() == nil; count-- {
		location := new(statepb.VolumeLocationRecord)
		reader.ReadMessage(location)
		key := string(location.GetKey())
		nameLength := strings.IndexByte(key, 0)
		if nameLength < 1 || len(key) != nameLength+slotPrefixSuffixBytes+volumeHashBytes {
			reader.Fail(errors.New("the key of a volume location is malformed"))
			return
		}
		v.locations.Set(key, location)
	}
	v.Scan = waiterScan{fleet.GetWaiterScanCursor(), fleet.GetIsWaiterScanRequested()}
	v.claims.readSnapshot(reader, fleet.GetVolumeClaimCount())
}
