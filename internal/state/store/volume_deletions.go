package store

import "github.com/quorate/quorate/internal/wire/statepb"

// deletesPluginData reports whether order, which may be nil, deletes the data of its copy even if that is the volume of a plugin.
func deletesPluginData(order *statepb.CopyOrder) bool {
	return order.GetDeletes() && !order.GetIsSourceInUse()
}

// updatePendingDeletions sets IsSourceInUse in the unconfirmed deletions with the source of instance, which is new or names another
// copy than before. It skips the store of that copy, whose agent creates the volume of a plugin only after the deletion.
func (st *Store) updatePendingDeletions(instance *statepb.InstanceRecord) {
	c := &st.Catalog
	v := c.GetVolume(GetVolumeID(instance.Key))
	var skippedStoreID uint32
	if named := c.GetCopy(instance.CopyId); named != nil {
		skippedStoreID = named.StoreId
	}
	for key, ids, found := c.dataDeletions.Seek(v.SourceHash); found && key>>storeIDBits == v.SourceHash>>storeIDBits; key, ids, found = c.dataDeletions.Seek(key + 1) {
		st.Block.Cost += len(ids)
		for _, id := range ids {
			if pending := c.GetCopy(id); pending.Source == v.Definition.Source && pending.StoreId != skippedStoreID && pending.InstanceKeys.Len() == 0 {
				st.OrderMarker(id, false, false)
			}
		}
	}
}

// MigrateLevel5Deletions sets IsSourceInUse in the unconfirmed deletions that feature level 5 has ordered. It follows the raise to level 6.
func (st *Store) MigrateLevel5Deletions() {
	var pendingIDs []uint64
	for _, ids := range st.Catalog.dataDeletions.All() {
		pendingIDs = append(pendingIDs, ids...)
	}
	for _, id := range pendingIDs {
		if pending := st.Catalog.GetCopy(id); pending.InstanceKeys.Len() == 0 && st.hasInstanceWithSource(pending.Source) {
			st.OrderMarker(id, false, false)
		}
	}
}
