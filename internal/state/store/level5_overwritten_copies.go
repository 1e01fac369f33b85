package store

import (
	"io"
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/parallel"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// At feature level 5, a reported marker can create a copy with an ID that a move has reserved. The move overwrites that record, but the
// indexes and the assignment of the reporting store keep it. No snapshot has the overwritten record.

// MatchOverwrittenCopies returns a copy of st, which was loaded from a snapshot, with the assignments root expectedRoot. It derives the
// overwritten records from the reported markers, and returns nil if no subset of them leads to that root.
func (st *Store) MatchOverwrittenCopies(expectedRoot certificate.Hash) *Store {
	if st.FeatureLevel != 5 {
		return nil
	}
	candidates := st.listOverwrittenCopyCandidates()
	// The bits of omitted select among the first candidates. Each trial has all later ones.
	for omitted := 0; len(candidates) > 0 && omitted < 1<<min(len(candidates), maxCombinedCandidates); omitted++ {
		trial := st.Fork()
		for index, record := range candidates {
			if omitted>>index&1 == 0 {
				trial.indexOverwrittenCopy(record)
			}
		}
		var jobs parallel.Group
		trial.SealBlock(&jobs, io.Discard)
		jobs.Wait()
		if trial.Trees.AssignmentsRoot() == expectedRoot {
			return trial
		}
	}
	return nil
}

// listOverwrittenCopyCandidates returns, for each active marker whose ID a copy on another store has, the record that the marker has
// created if it preceded that copy.
func (st *Store) listOverwrittenCopyCandidates() (candidates []*statepb.CopyRecord) {
	c := &st.Catalog
	for _, reported := range c.markers.All() {
		marked, current := reported.Marker.Volumes[0], c.GetCopy(reported.CopyId)
		v := c.FindVolume(marked.Definition.Name)
		if current == nil || current.StoreId == reported.StoreId || !reported.Marker.IsActive || v == nil || len(candidates) == MaxMovingCopies {
			continue
		}
		order := &statepb.CopyOrder{Marker: &statepb.CopyMarker{
			CopyId: reported.CopyId, Version: reported.Marker.Version + 1,
			Volumes: []*statepb.MarkedVolume{{Definition: v.Definition, Numbers: marked.Numbers[:1]}},
		}}
		candidates = append(candidates, &statepb.CopyRecord{
			Id: reported.CopyId, StoreId: reported.StoreId, Source: marked.Definition.Source, Order: order, OrderQueue: st.selectQueue(order),
		})
	}
	return candidates
}

// indexOverwrittenCopy makes the indexes what they are after a move has overwritten record.
func (st *Store) indexOverwrittenCopy(record *statepb.CopyRecord) {
	st.indexCopyLocation(st.Catalog.GetCopy(record.Id).CopyRecord, false)
	st.indexCopyLocation(record, true)
	vs := st.editStore(record.StoreId)
	vs.orders.replaceOrder(nil, record)
	if w := st.GetStoreWorker(vs); w != nil {
		// The snapshot has the final change counter.
		st.Block.changedWorkers = append(st.Block.changedWorkers, w.Index)
	}
}

// HasOverwrittenCopy reports whether the store of the worker with index has the order of a copy that a move has overwritten, or
// will overwrite. MatchOverwrittenCopies then needs that store's reported markers.
func (st *Store) HasOverwrittenCopy(index uint32) bool {
	vs := st.Catalog.GetStore(st.Workers.Get(index).StoreID)
	for id := range vs.listOrders(queuesByPriority[:]...) {
		if current := st.Catalog.GetCopy(id); current == nil || current.StoreId != vs.Id || st.IsCopyIDReserved(id) {
			return true
		}
	}
	return false
}

// DiscardOverwrittenCopies derives the indexes of the copies again, as the load of a snapshot does. It follows the raise to feature level 6.
func (st *Store) DiscardOverwrittenCopies() {
	c := &st.Catalog
	if c.lastRestoreID == 0 {
		// Only a restored cluster accepts markers.
		return
	}
	stores := slices.Collect(c.ListStores())
	previousOrders := make([][]*statepb.CopyOrder, len(stores))
	c.copiesByLocation, c.dataDeletions = table.Map[uint64, []uint64]{}, table.Map[uint64, []uint64]{}
	for index, vs := range stores {
		previousOrders[index] = vs.appendAssignedOrders(nil, queuesByPriority[:]...)
		stores[index] = st.editStore(vs.Id)
		stores[index].CopyCount, stores[index].orders = 0, orderQueues{}
	}
	for id, stored := range c.copies.All() {
		st.indexCopyLocation(stored.CopyRecord, true)
		if deletesPluginData(stored.Order) {
			indexID(&c.dataDeletions, makeLocationKey(hashSource(stored.Source), stored.StoreId), id, true)
		}
		c.GetStore(stored.StoreId).orders.replaceOrder(nil, stored.CopyRecord)
	}
	for index, vs := range stores {
		isUnchanged := slices.Equal(previousOrders[index], vs.appendAssignedOrders(nil, queuesByPriority[:]...))
		if w := st.GetStoreWorker(vs); w != nil && !isUnchanged {
			st.MarkAssignmentChanged(st.EditWorker(w.Index))
		}
	}
}
