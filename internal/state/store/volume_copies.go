package store

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// VolumeCopy is a copy.
type VolumeCopy struct {
	*statepb.CopyRecord
	// InstanceKeys holds the instances that list the copy, whether or not they name it. It is derived.
	InstanceKeys table.Set
	owner        uint64
}

// CloneRecord returns a record that the caller may change, except for its order.
func (c *VolumeCopy) CloneRecord() *statepb.CopyRecord {
	return &statepb.CopyRecord{
		Id: c.Id, StoreId: c.StoreId, Source: c.Source, Version: c.Version, IsActive: c.IsActive, IsMissing: c.IsMissing,
		Order: c.Order, DeadlineClockMs: c.DeadlineClockMs, IsForeign: c.IsForeign, OrderQueue: c.OrderQueue,
		IsRelocated: c.IsRelocated, Claims: c.Claims,
	}
}

// ListCopyIDs iterates over the copy that instance names, if any, and then its other copies. instance may be nil.
func ListCopyIDs(instance *statepb.InstanceRecord) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if instance.GetCopyId() == 0 || yield(instance.CopyId) {
			slices.Values(instance.GetOtherCopyIds())(yield)
		}
	}
}

// ListsCopy reports whether ListCopyIDs includes id, which is not 0.
func ListsCopy(instance *statepb.InstanceRecord, id uint64) bool {
	return instance.GetCopyId() == id || slices.Contains(instance.GetOtherCopyIds(), id)
}

// CountCopies returns the number of copies, those whose deletion is not confirmed included.
func (c *volumeCatalog) CountCopies() int { return c.copies.Len() }

// GetCopy returns the copy with id, or nil.
func (c *volumeCatalog) GetCopy(id uint64) *VolumeCopy {
	found, _ := c.copies.Get(id)
	return found
}

func (st *Store) editCopy(id uint64) *VolumeCopy {
	c := st.Catalog.GetCopy(id)
	if c.owner != st.owner {
		c = &VolumeCopy{c.CopyRecord, c.InstanceKeys.Fork(), st.owner}
		st.Catalog.copies.Set(id, c)
	}
	return c
}

const (
	// copySequenceBits is the number of bits of a copy's ID that follow the cluster time.
	copySequenceBits = 20
	// maxMarkerDelayMs is far above the time from a manager's report of a marker to its application.
	maxMarkerDelayMs = 60_000
)

// GetCopyIDTimeMs returns the cluster time at which AllocateCopyID has returned id.
func GetCopyIDTimeMs(id uint64) int64 { return int64(id >> copySequenceBits) }

// MayMoveUseCopyID reports whether a move has reserved id, or can do so within maxMarkerDelayMs.
func (st *Store) MayMoveUseCopyID(id uint64) bool {
	timeMs := GetCopyIDTimeMs(id)
	return st.IsCopyIDReserved(id) || id > st.Catalog.copySequence && timeMs >= st.TimeMs && timeMs <= st.TimeMs+maxMarkerDelayMs
}

// AllocateCopyID returns an ID that no copy has had. It starts with the cluster time, so that a restored cluster does not
// repeat the IDs that the old one has used since the backup.
func (st *Store) AllocateCopyID() uint64 {
	c := &st.Catalog
	for c.copySequence = max(c.copySequence+1, uint64(st.TimeMs)<<copySequenceBits); c.copies.Has(c.copySequence); {
		c.copySequence++
	}
	return c.copySequence
}

// hashSource returns the upper bits of a key of copiesByLocation.
func hashSource(source string) uint64 {
	hash := sha256.Sum256([]byte(source))
	return binary.BigEndian.Uint64(hash[:]) >> storeIDBits << storeIDBits
}

func makeLocationKey(sourceHash uint64, storeID uint32) uint64 { return sourceHash | uint64(storeID) }

// ListCopiesOn iterates over the copies on the store with storeID that have the source of v.
func (c *volumeCatalog) ListCopiesOn(v *VolumeObject, storeID uint32) iter.Seq[*VolumeCopy] {
	return func(yield func(*VolumeCopy) bool) {
		ids, _ := c.copiesByLocation.Get(makeLocationKey(v.SourceHash, storeID))
		for _, id := range ids {
			if found := c.GetCopy(id); found.Source == v.Definition.Source && !yield(found) {
				return
			}
		}
	}
}

// MayHaveCopies is false if no store has a copy with the source of v.
func (c *volumeCatalog) MayHaveCopies(v *VolumeObject) bool {
	key, _, found := c.copiesByLocation.Seek(v.SourceHash)
	return found && key>>storeIDBits == v.SourceHash>>storeIDBits
}

// WriteCopy stores record, whose store exists. The store and the source of an existing copy must not change.
func (st *Store) WriteCopy(record *statepb.CopyRecord) {
	var previous *statepb.CopyRecord
	if st.Catalog.copies.Has(record.Id) {
		c := st.editCopy(record.Id)
		previous, c.CopyRecord = c.CopyRecord, record
	} else {
		st.Catalog.copies.Set(record.Id, &VolumeCopy{CopyRecord: record, owner: st.owner})
		st.indexCopyLocation(record, true)
	}
	st.replaceOrder(record, previous, record)
	st.noteCatalogWrite(recordCopy, record)
}

// MoveCopy records that the store with storeID has the existing copy with id, and discards its order.
func (st *Store) MoveCopy(id uint64, storeID uint32) {
	c := st.editCopy(id)
	previous, next := c.CopyRecord, c.CloneRecord()
	next.StoreId, next.Order, next.DeadlineClockMs = storeID, nil, 0
	st.indexCopyLocation(previous, false)
	st.replaceOrder(previous, previous, nil)
	st.replaceOrder(next, nil, next)
	c.CopyRecord = next
	st.indexCopyLocation(next, true)
	st.noteCatalogWrite(recordCopy, next)
}

// DeleteCopy deletes the record of the existing copy with id, which no instance lists.
func (st *Store) DeleteCopy(id uint64) {
	previous := st.Catalog.GetCopy(id).CopyRecord
	st.Catalog.copies.Delete(id)
	st.indexCopyLocation(previous, false)
	st.replaceOrder(previous, previous, nil)
	st.noteCatalogWrite(recordCopy, &statepb.CopyRecord{Id: id})
}

func (st *Store) indexCopyLocation(record *statepb.CopyRecord, isPresent bool) {
	indexID(&st.Catalog.copiesByLocation, makeLocationKey(hashSource(record.Source), record.StoreId), record.Id, isPresent)
	st.editStore(record.StoreId).CopyCount += 2*CountIf(isPresent) - 1
}

// indexID adds id to the sorted list under key, or deletes it.
func indexID(lists *table.Map[uint64, []uint64], key, id uint64, isPresent bool) {
	ids, _ := lists.Get(key)
	switch position, found := slices.BinarySearch(ids, id); {
	case found == isPresent:
	case isPresent:
		lists.Set(key, slices.Concat(ids[:position], []uint64{id}, ids[position:]))
	case len(ids) == 1:
		lists.Delete(key)
	default:
		lists.Set(key, slices.Concat(ids[:position], ids[position+1:]))
	}
}

// replaceOrder updates the assignment and the indexes for a write of subject. previous or next may be nil.
func (st *Store) replaceOrder(subject, previous, next *statepb.CopyRecord) {
	indexKey(&st.Catalog.creations, subject.Id, CountIf(next.GetDeadlineClockMs() != 0)-CountIf(previous.GetDeadlineClockMs() != 0))
	indexKey(&st.Catalog.contestedCopies, subject.Id, CountIf(len(next.GetClaims()) > 0)-CountIf(len(previous.GetClaims()) > 0))
	if isPresent := deletesPluginData(next.GetOrder()); isPresent != deletesPluginData(previous.GetOrder()) {
		indexID(&st.Catalog.dataDeletions, makeLocationKey(hashSource(subject.Source), subject.StoreId), subject.Id, isPresent)
	}
	if previous.GetOrder() == next.GetOrder() && previous.GetOrderQueue() == next.GetOrderQueue() {
		return
	}
	vs := st.editStore(subject.StoreId)
	st.Catalog.indexRetryTurn(vs, -1)
	vs.orders.replaceOrder(previous, next)
	st.Catalog.indexRetryTurn(vs, 1)
	if w := st.GetStoreWorker(vs); w != nil && !st.Log.isDisabled {
		st.MarkAssignmentChanged(st.EditWorker(w.Index))
	}
}

// ListContestedCopies iterates over the IDs of the copies that have claims.
func (c *volumeCatalog) ListContestedCopies() iter.Seq[uint64] { return c.contestedCopies.Ascend(0) }

// ListAttachedClaims iterates over the claims of contested whose stores have a worker, with those stores.
func (c *volumeCatalog) ListAttachedClaims(contested *VolumeCopy) iter.Seq2[*statepb.CopyClaim, *VolumeStore] {
	return func(yield func(*statepb.CopyClaim, *VolumeStore) bool) {
		for _, claim := range contested.Claims {
			if vs := c.FindStore(claim.StoreKey); vs != nil && !vs.IsDetached && !yield(claim, vs) {
				return
			}
		}
	}
}

// FindOverdueCreation returns a copy whose deadline has passed, or nil.
func (st *Store) FindOverdueCreation() *VolumeCopy {
	if id, found := st.Catalog.creations.Min(); found && st.Catalog.GetCopy(id).DeadlineClockMs <= st.ClockMs {
		return st.Catalog.GetCopy(id)
	}
	return nil
}

// ListNamingInstances iterates over the instances that name c.
func (c *volumeCatalog) ListNamingInstances(named *VolumeCopy) iter.Seq[*statepb.InstanceRecord] {
	return func(yield func(*statepb.InstanceRecord) bool) {
		for key := range named.InstanceKeys.Ascend(0) {
			if instance := c.GetInstance(key); instance.CopyId == named.Id && !yield(instance) {
				return
			}
		}
	}
}

// OrderMarker has the store of the copy with id write the marker that follows from the instances that list the copy. It must follow
// each change of those, except that a lost instance leaves its markers as they are. The copy is deleted if none lists it.
//
// mayCreate and mayAdopt are those of statepb.CopyOrder. An unconfirmed order keeps its flags.
func (st *Store) OrderMarker(id uint64, mayCreate, mayAdopt bool) {
	c := st.Catalog.GetCopy(id)
	next := c.CloneRecord()
	next.Version++
	marker := &statepb.CopyMarker{CopyId: id, Version: next.Version}
	isNamed := false
	for instance := range st.Catalog.ListNamingInstances(c) {
		isNamed, marker.IsActive = true, marker.IsActive || instance.State == api.InstanceState_INSTANCE_STATE_READY
		marker.IsMoving = marker.IsMoving || st.Catalog.IsSuspended(instance.Key)
	}
	marker.IsActive = marker.IsActive && !marker.IsMoving
	for key := range c.InstanceKeys.Ascend(0) {
		// A lost instance may have its data in any of its copies, which another restore must find.
		instance := st.Catalog.GetInstance(key)
		if IsLost(instance) && (instance.LeftCopyId != id || !marker.IsActive) || !IsLost(instance) && (!isNamed || instance.CopyId == id) {
			st.Catalog.markInstance(marker, key)
		}
	}
	if !isNamed {
		next.DeadlineClockMs = 0
	}
	st.Block.Cost += c.InstanceKeys.Len()
	next.IsActive = marker.IsActive
	next.Order = &statepb.CopyOrder{
		Marker: marker, Deletes: c.InstanceKeys.Len() == 0,
		MayCreate: isNamed && (mayCreate || c.Order.GetMayCreate()), MayAdopt: c.InstanceKeys.Len() > 0 && (mayAdopt || c.Order.GetMayAdopt()),
	}
	next.OrderQueue = st.selectQueue(next.Order)
	next.Order.IsSourceInUse = next.Order.Deletes && !st.IsBelowLevel6() && st.hasInstanceWithSource(c.Source)
	st.WriteCopy(next)
}

// hasInstanceWithSource reports whether a volume with source has an instance.
func (st *Store) hasInstanceWithSource(source string) bool {
	hasInstance := func(name string) bool {
		st.Block.Cost++
		v := st.Catalog.FindVolume(name)
		return v != nil && v.Definition.Source == source && st.Catalog.HasInstances(v)
	}
	if hasInstance(source) {
		return true
	}
	for name := range st.Catalog.ListAliases(source) {
		if hasInstance(name) {
			return true
		}
	}
	return false
}

// markInstance adds the instance with key, which is above all that marker has.
func (c *volumeCatalog) markInstance(marker *statepb.CopyMarker, key uint64) {
	definition, count := c.GetVolume(GetVolumeID(key)).Definition, len(marker.Volumes)
	if count == 0 || marker.Volumes[count-1].Definition != definition {
		marker.Volumes = append(marker.Volumes, &statepb.MarkedVolume{Definition: definition})
	}
	marked, number := marker.Volumes[len(marker.Volumes)-1], GetInstanceNumber(key)
	if number == 0 {
		marked.Numbers = slices.Insert(marked.Numbers, 0, 0)
	} else {
		marked.Numbers = append(marked.Numbers, number)
	}
}

// ListOrderedCopies returns the IDs of the copies on the store with storeID that have an order.
func (st *Store) ListOrderedCopies(storeID uint32) (ids []uint64) {
	for id := range st.Catalog.GetStore(storeID).listOrders(queuesByPriority[:]...) {
		ids = append(ids, id)
	}
	st.Block.Cost += len(ids)
	return ids
}

// OrderFailureInfix precedes the agent's words in the message of an instance whose order has failed.
const OrderFailureInfix = " cannot prepare its copy: "

// NeedsVolumeUpdate reports whether update, which the worker with its index has sent, would change the state.
func (st *Store) NeedsVolumeUpdate(update *statepb.VolumeUpdate) bool {
	w := st.Workers.Get(update.GetWorkerIndex())
	if w == nil || w.StoreID == 0 {
		return false
	}
	if key := st.Catalog.GetStore(w.StoreID).Key; len(key) < 8 || binary.BigEndian.Uint64(key) != update.GetStoreKeyPrefix() {
		return false
	}
	if update.GetRestoreId() != 0 || st.Catalog.getInventoryID(w) != 0 {
		return st.needsInventoryUpdate(w, update)
	}
	if update.GetMove() != nil {
		return st.needsMoveUpdate(w, update.Move)
	}
	c := st.Catalog.GetCopy(update.GetCopyId())
	if c == nil || c.StoreId != w.StoreID || update.GetMarkerVersion() != c.Order.GetMarker().GetVersion() {
		return false
	}
	switch update.GetOutcome() {
	case statepb.CopyOutcome_COPY_OUTCOME_DONE:
		return c.Order != nil
	case statepb.CopyOutcome_COPY_OUTCOME_MISSING:
		return c.Order == nil && c.IsActive || c.Order != nil && !c.Order.Deletes
	case statepb.CopyOutcome_COPY_OUTCOME_FOREIGN:
		return c.Order.GetMayCreate() && !c.IsActive
	case statepb.CopyOutcome_COPY_OUTCOME_FAILED:
		if c.Order != nil && c.OrderQueue != retryQueue && !st.IsBelowLevel6() {
			return true
		}
		for instance := range st.Catalog.ListNamingInstances(c) {
			if c.Order != nil && !IsLost(instance) {
				return !strings.Contains(instance.Message, OrderFailureInfix)
			}
		}
	default:
	}
	return false
}
