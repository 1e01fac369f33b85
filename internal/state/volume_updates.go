package state

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A statement of a worker about its store applies when the recent reports of two managers have held equal ones. Until then the state
// keeps each manager's claim as a hash, under the statement's subject. There is a claim only for a statement that would change
// the state, and a worker has a bounded number of subjects, so a faulty manager cannot grow the table.

// The forms of statepb.VolumeUpdate, as they appear in a subject.
const (
	subjectCopy = iota
	subjectMarker
	subjectInventoryEnd
	subjectMove
)

// GetVolumeUpdateSubject returns the key of the claims about update. A manager's claim replaces its earlier one with that key, so a
// report should hold only one update for each.
func GetVolumeUpdateSubject(update *statepb.VolumeUpdate) string {
	form, number := byte(subjectCopy), update.GetCopyId()
	switch {
	case update.GetMove() != nil && update.GetRestoreId() == 0:
		form, number = subjectMove, update.Move.MoveId
	case update.GetMarker() != nil:
		// The state does not know which copies an inventory has, so their markers share a fixed number of subjects.
		form, number = subjectMarker, number%markerSubjectsPerWorker
	case update.GetRestoreId() != 0:
		form, number = subjectInventoryEnd, 0
	}
	subject := binary.BigEndian.AppendUint32(make([]byte, 0, 13), update.GetWorkerIndex())
	return string(binary.BigEndian.AppendUint64(append(subject, form), number))
}

func hashVolumeUpdate(update *statepb.VolumeUpdate) []byte {
	hash := certificate.HashTagged("quorate/volume-update/v1", api.Encode(update))
	return hash[:]
}

// HasVolumeClaim reports whether the state has a recent claim of update by manager signer, who then need not report it again.
func (s *State) HasVolumeClaim(signer int, update *statepb.VolumeUpdate) bool {
	claims, found := s.witnesses.volumeClaims.Get(GetVolumeUpdateSubject(update))
	return found && s.witnesses.hasRecentClaim(claims, signer, hashVolumeUpdate(update))
}

func (w *witnessStore) hasRecentClaim(claims *statepb.VolumeUpdateClaims, signer int, hash []byte) bool {
	return signer >= 0 && signer < min(len(claims.GetHashes()), len(claims.GetHeights())) &&
		bytes.Equal(claims.Hashes[signer], hash) && w.isRecent(claims.Heights[signer])
}

// applyVolumeUpdates applies the volume updates of reports that a second manager has claimed, and stores the others as claims.
func (c witnessController) applyVolumeUpdates(reports []Report, timeAdvanced bool) {
	rows := &c.witnesses.volumeClaims
	rowsBefore := rows.Len()
	for _, report := range reports {
		height := min(report.Body.Height, c.header.Height-1)
		updates := report.Body.VolumeUpdates
		for _, update := range updates[:min(len(updates), statepb.MaxReportVolumeUpdates)] {
			if update != nil && c.witnesses.isRecent(height) && c.Fleet().NeedsVolumeUpdate(update) {
				c.addVolumeClaim(report.Signer, height, update)
			}
		}
	}

	sweepRows := 2 * max(rows.Len()-rowsBefore, 0)
	if timeAdvanced {
		sweepRows += claimSweepRows
	}
	var subjects []string
	subjects, c.header.VolumeUpdateCursor = listKeysFrom(rows, c.header.VolumeUpdateCursor, sweepRows)
	for _, subject := range subjects {
		if claims, _ := rows.Get(subject); !slices.ContainsFunc(claims.GetHeights(), c.witnesses.isRecent) {
			rows.Delete(subject)
		}
	}
}

// addVolumeClaim records that manager signer has reported update after the block at height.
func (c witnessController) addVolumeClaim(signer int, height uint64, update *statepb.VolumeUpdate) {
	subject, hash := GetVolumeUpdateSubject(update), hashVolumeUpdate(update)
	stored, _ := c.witnesses.volumeClaims.Get(subject)
	for other := range certificate.ManagerCount {
		if other != signer && c.witnesses.hasRecentClaim(stored, other, hash) {
			c.witnesses.volumeClaims.Delete(subject)
			c.orchestrator.ApplyVolumeUpdate(update)
			return
		}
	}
	if c.witnesses.hasRecentClaim(stored, signer, hash) {
		return
	}
	claims := &statepb.VolumeUpdateClaims{Hashes: make([][]byte, certificate.ManagerCount), Heights: make([]uint64, certificate.ManagerCount)}
	copy(claims.Hashes, stored.GetHashes())
	copy(claims.Heights, stored.GetHeights())
	claims.Hashes[signer], claims.Heights[signer] = hash, height
	c.witnesses.volumeClaims.Set(subject, claims)
}
