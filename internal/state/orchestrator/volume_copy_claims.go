package orchestrator

import (
	"bytes"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Only a worker attests the store of a copy that relocateCopy has moved. From feature level 6, the copy therefore keeps the claim of every
// other worker that reports its ID. It cannot be selected until the false claimants are removed, and then follows the one that remains.

// recordClaim adds reported, which is from another store than that of the relocated copy c, to the claims of c.
func (o objectRules) recordClaim(c *store.VolumeCopy, reported *statepb.ReportedMarkerRecord) {
	catalog := &o.store.Catalog
	claimant, next := catalog.GetStore(reported.StoreId), c.CloneRecord()
	o.store.Block.Cost += len(c.Claims)
	// A worker can make any number of stores, and has one claim.
	next.Claims = slices.DeleteFunc(slices.Clone(c.Claims), func(claim *statepb.CopyClaim) bool {
		earlier := catalog.FindStore(claim.StoreKey)
		return earlier == nil || bytes.Equal(earlier.WorkerKey, claimant.WorkerKey)
	})
	next.Claims = append(next.Claims, &statepb.CopyClaim{StoreKey: claimant.Key, Marker: reported.Marker, IsMissing: reported.IsMissing})
	o.store.WriteCopy(next)
}

// resolveClaims moves each contested copy whose store has no worker to a claimant that has one. It follows each change of a worker's store.
func (o objectRules) resolveClaims() {
	catalog := &o.store.Catalog
	for _, id := range slices.Collect(catalog.ListContestedCopies()) {
		c := catalog.GetCopy(id)
		if o.store.Block.Cost += 1 + len(c.Claims); !catalog.GetStore(c.StoreId).IsDetached {
			continue
		}
		for claim, claimant := range catalog.ListAttachedClaims(c) {
			o.listLateCopy(&statepb.ReportedMarkerRecord{StoreId: claimant.Id, CopyId: id, Marker: claim.Marker, IsMissing: claim.IsMissing})
			break
		}
	}
}

// markRelocated follows the move of the copy with id from previous to the store that has reported it.
func (o objectRules) markRelocated(id uint64, previous *store.VolumeStore) {
	catalog := &o.store.Catalog
	next := catalog.GetCopy(id).CloneRecord()
	next.IsRelocated, next.Claims = true, slices.DeleteFunc(slices.Clone(next.Claims), func(claim *statepb.CopyClaim) bool {
		return bytes.Equal(claim.StoreKey, catalog.GetStore(next.StoreId).Key)
	})
	o.store.WriteCopy(next)
	if len(previous.Key) > 0 {
		// If that store returns, it reports its markers again, and so claims the copy.
		record := previous.CloneVT()
		record.ReportedRestoreId = 0
		o.store.WriteStore(record)
	}
}

// checkUncontested rejects the selection of c while two workers claim it.
func (o objectRules) checkUncontested(c *store.VolumeCopy) error {
	o.store.Block.Cost += len(c.Claims)
	for _, claimant := range o.store.Catalog.ListAttachedClaims(c) {
		return rejectConflict("the workers %s and %s both report copy %s, so one of them is compromised or has a clone of a store; "+
			"check both machines, remove the worker that lacks the data with 'quorate node rm --force', and repeat the command",
			o.store.Catalog.GetStore(c.StoreId).WorkerName, claimant.WorkerName, api.FormatCopyID(c.Id))
	}
	return nil
}
