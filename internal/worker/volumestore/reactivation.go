package volumestore

import (
	"errors"
	"slices"

	"github.com/quorate/quorate/internal/wire/statepb"
)

// The tasks of a cancelled move continue on the old copy even if its disk takes no write. The marker then stays the active one from before
// the move, or the one of the stop. A restore takes both for a copy that may have the newest data, so neither hides a later write.

// ErrNotRewritten matches the error of an order for an active marker that could not be written, and whose copy may be mounted all the same.
var ErrNotRewritten = errors.New("tasks use the copy with its earlier marker")

// isReactivation reports whether ordered only makes the copy with the marker stored active again.
func isReactivation(stored, ordered *statepb.CopyMarker) bool {
	return ordered.IsActive && (stored.IsActive || stored.IsMoving) && slices.EqualFunc(stored.Volumes, ordered.Volumes, (*statepb.MarkedVolume).EqualVT)
}

// isMountable reports whether tasks may use the copy with marker, which may be nil.
func (s *Store) isMountable(marker *statepb.CopyMarker) bool {
	_, isReactivated := s.reactivatedCopies.Load(marker.GetCopyId())
	return marker.GetIsActive() || isReactivated
}
