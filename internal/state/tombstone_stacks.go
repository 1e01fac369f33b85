package state

import (
	"strings"

	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// The last removal of a stack consists of the services with its highest removal number, and of the secrets with that or a higher
// one. From feature level 6, the row of the stack lists the members of that removal that are lost, so that a restore can name them.
// A member that an operator has restored or purged is not lost.

func encodeStackPrefix(stack string) string { return encodeRankedKey(uint64(len(stack)), stack) }

// encodeMemberKey returns the key in byStack of the tombstone with key. The services of a stack sort first, the newest before the others.
func encodeMemberKey(stack, key string, row *statepb.StoredTombstone) string {
	return encodeStackPrefix(stack) + encodeRankedKey(uint64(store.CountIf(row.Service == nil)), encodeRankedKey(^row.RemovalNumber, key))
}

func (t *tombstoneStore) hasMembers(stack string) bool {
	key, _, _ := t.byStack.Seek(encodeStackPrefix(stack))
	return strings.HasPrefix(key, encodeStackPrefix(stack))
}

// getLastRemovalNumber returns the number of the last removal of services of stack, or 0.
func (t *tombstoneStore) getLastRemovalNumber(stack string) uint64 {
	losses, _ := t.rows.Get(stackTombstone.encodeKey(stack))
	prefix := encodeStackPrefix(stack) + encodeRankedKey(0, "")
	if key, number, _ := t.byStack.Seek(prefix); strings.HasPrefix(key, prefix) {
		return max(number, losses.GetRemovalNumber())
	}
	return losses.GetRemovalNumber()
}

// recordLoss precedes the deletion of the tombstone with key, which no operator has requested.
func (t *tombstoneStore) recordLoss(key string) {
	row, _ := t.rows.Get(key)
	stack := getTombstoneStack(row)
	lastNumber := t.getLastRemovalNumber(stack)
	if stack == "" || row.RemovalNumber < lastNumber {
		return
	}
	previous, _ := t.rows.Get(stackTombstone.encodeKey(stack))
	losses := &statepb.StoredTombstone{RemovalNumber: lastNumber, LostCount: previous.GetLostCount() + 1}
	if losses.LostNames = append(losses.LostNames, previous.GetLostNames()...); len(losses.LostNames) < maxLostMembers {
		losses.LostNames = append(losses.LostNames, key)
	}
	t.rows.Set(stackTombstone.encodeKey(stack), losses)
}

// prepareStacks precedes the insertion of row with key. That may replace a member of another stack, or begin a new removal of its own.
func (t *tombstoneStore) prepareStacks(key string, row *statepb.StoredTombstone) {
	stack := getTombstoneStack(row)
	if replaced, found := t.rows.Get(key); found && getTombstoneStack(replaced) != stack {
		t.recordLoss(key)
	}
	if losses, found := t.rows.Get(stackTombstone.encodeKey(stack)); found && row.Service != nil && row.RemovalNumber > losses.RemovalNumber {
		t.rows.Delete(stackTombstone.encodeKey(stack))
	}
}

// discardTombstone deletes the tombstone with key, which has expired or is displaced.
func (s *State) discardTombstone(key string) {
	if !s.IsBelowLevel6() {
		s.tombstones.recordLoss(key)
	}
	s.tombstones.delete(key)
}

// listLostMembers returns api.Tombstone.MissingStackMembers for a reader with scope.
func (t *tombstoneStore) listLostMembers(stack string, scope spec.Scope) (members []string) {
	losses, _ := t.rows.Get(stackTombstone.encodeKey(stack))
	for _, key := range losses.GetLostNames() {
		if kind, name, _ := strings.Cut(key, "/"); scope.Covers(name) {
			members = append(members, stable.Sprintf("%s %q", kind, name))
		}
	}
	if count := int(losses.GetLostCount()) - len(losses.GetLostNames()); count > 0 {
		members = append(members, stable.Sprintf("%d further services or secrets", count))
	}
	return members
}
