package state

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// tombstoneKind says whether a tombstone is that of a service or of a secret. Rejections show it.
type tombstoneKind string

const (
	serviceTombstone tombstoneKind = "service"
	secretTombstone  tombstoneKind = "secret"
	// stackTombstone is the row that lists the lost tombstones of a stack. It lasts as long as the stack has others.
	stackTombstone tombstoneKind = "stack"
)

func (k tombstoneKind) encodeKey(name string) string { return string(k) + "/" + name }

// tombstoneStore holds what remains of removed services and secrets. It is apart from the tables of secrets, so that no
// request of a worker, and no comparison, can reach the shares of a removed secret.
type tombstoneStore struct {
	// rows is keyed by tombstoneKind.encodeKey, and payloads by encodePayloadKey.
	rows     table.Table[string, *statepb.StoredTombstone]
	payloads table.Table[string, *api.SecretPayload]

	// The other fields are derived from rows. The values of byAge and byPrefixAndAge are keys of rows.
	byAge, byPrefixAndAge table.Map[string, string]
	bytesByPrefix         table.Map[string, int64]
	// prefixesByBytes has the entries of bytesByPrefix in the order of their values.
	prefixesByBytes table.Map[string, string]
	totalBytes      int64
	// byStack is keyed by encodeMemberKey, and its values are removal numbers.
	byStack table.Map[string, uint64]
	// secretUses counts the services that name a secret version, by encodeSecretUseKey.
	secretUses table.Map[string, int]
	// mounts has the mounts of the services, by encodeMountKey.
	mounts table.Map[string, removedMount]
}

func (t *tombstoneStore) fork() tombstoneStore {
	return tombstoneStore{
		rows: t.rows.Fork(), payloads: t.payloads.Fork(), byAge: t.byAge.Fork(), byPrefixAndAge: t.byPrefixAndAge.Fork(),
		bytesByPrefix: t.bytesByPrefix.Fork(), prefixesByBytes: t.prefixesByBytes.Fork(), totalBytes: t.totalBytes,
		byStack: t.byStack.Fork(), secretUses: t.secretUses.Fork(), mounts: t.mounts.Fork(),
	}
}

// encodeRankedKey returns a key that sorts by rank, and then by suffix.
func encodeRankedKey(rank uint64, suffix string) string {
	return string(binary.BigEndian.AppendUint64(nil, rank)) + suffix
}

// updateIndexes adds row to the derived fields, or takes it out of them.
func (t *tombstoneStore) updateIndexes(key string, row *statepb.StoredTombstone, isAdded bool) {
	t.indexDependencies(key, row, isAdded)
	ageKey, addedBytes := encodeRankedKey(row.RemovalNumber, key), int64(row.ChargedBytes)
	if prefixKey := row.Prefix + "\x00" + ageKey; isAdded {
		t.byAge.Set(ageKey, key)
		t.byPrefixAndAge.Set(prefixKey, key)
	} else {
		t.byAge.Delete(ageKey)
		t.byPrefixAndAge.Delete(prefixKey)
		addedBytes = -addedBytes
	}
	t.totalBytes += addedBytes
	prefixBytes, _ := t.bytesByPrefix.Get(row.Prefix)
	t.prefixesByBytes.Delete(encodeRankedKey(uint64(prefixBytes), row.Prefix))
	if prefixBytes += addedBytes; prefixBytes == 0 {
		t.bytesByPrefix.Delete(row.Prefix)
		return
	}
	t.bytesByPrefix.Set(row.Prefix, prefixBytes)
	t.prefixesByBytes.Set(encodeRankedKey(uint64(prefixBytes), row.Prefix), row.Prefix)
}

// insert stores row instead of any earlier tombstone of name, and sets its ChargedBytes. payloads are those of its secret's versions.
func (t *tombstoneStore) insert(kind tombstoneKind, name string, row *statepb.StoredTombstone, payloads []*api.SecretPayload) {
	key := kind.encodeKey(name)
	t.delete(key)
	row.ChargedBytes = uint32(tombstoneOverheadBytes + row.SizeVT())
	for index, payload := range payloads {
		row.ChargedBytes += uint32(payload.SizeVT())
		t.payloads.Set(encodePayloadKey(name, row.Secret.Versions[index].Version), payload)
	}
	t.rows.Set(key, row)
	t.updateIndexes(key, row, true)
}

// delete deletes the tombstone with key, if there is one.
func (t *tombstoneStore) delete(key string) {
	row, found := t.rows.Get(key)
	if !found {
		return
	}
	for _, version := range row.Secret.GetVersions() {
		t.payloads.Delete(encodePayloadKey(strings.TrimPrefix(key, secretTombstone.encodeKey("")), version.Version))
	}
	t.rows.Delete(key)
	t.updateIndexes(key, row, false)
	if stack := getTombstoneStack(row); t.rows.Has(stackTombstone.encodeKey(stack)) && !t.hasMembers(stack) {
		t.rows.Delete(stackTombstone.encodeKey(stack))
	}
}

// findSecret returns the secret in the tombstone of name, or nil.
func (t *tombstoneStore) findSecret(name string) *statepb.Secret {
	row, _ := t.rows.Get(secretTombstone.encodeKey(name))
	return row.GetSecret()
}

// iterateSecrets yields the removed secrets by name.
func (t *tombstoneStore) iterateSecrets(yield func(string, *statepb.Secret) bool) {
	keyPrefix := secretTombstone.encodeKey("")
	for key, row := range t.rows.Ascend(keyPrefix) {
		if name, isSecret := strings.CutPrefix(key, keyPrefix); !isSecret || !yield(name, row.Secret) {
			return
		}
	}
}

// replaceSecret puts stored, which may differ only in its shares, into the existing tombstone of name.
func (t *tombstoneStore) replaceSecret(name string, stored *statepb.Secret) {
	key := secretTombstone.encodeKey(name)
	row, _ := t.rows.Get(key)
	t.rows.Set(key, &statepb.StoredTombstone{
		RemovalNumber: row.RemovalNumber, RemovedAtMs: row.RemovedAtMs, Remover: row.Remover, Prefix: row.Prefix, ChargedBytes: row.ChargedBytes,
		Secret: stored,
	})
}

// sweep passes to discard the keys of the tombstones that have expired at timeMs. Above maxTombstoneBytes it passes the oldest of the
// prefix with the most bytes, so a key displaces only the tombstones of prefixes that have more than its own. The block has added addedCount.
func (t *tombstoneStore) sweep(timeMs int64, addedCount int, discard func(key string)) {
	for range tombstoneSweepRows + 2*max(addedCount, 0) {
		_, key, found := t.byAge.Min()
		if !found {
			return
		}
		if oldest, _ := t.rows.Get(key); oldest.RemovedAtMs+tombstoneLifetimeMs > timeMs {
			if t.totalBytes <= maxTombstoneBytes {
				return
			}
			_, largestPrefix, _ := t.prefixesByBytes.Max()
			_, key, _ = t.byPrefixAndAge.Seek(largestPrefix + "\x00")
		}
		discard(key)
	}
}

// rebuildIndexes validates the tables of a snapshot, and computes the derived fields.
func (t *tombstoneStore) rebuildIndexes() error {
	payloadCount := 0
	for key, row := range t.rows.All() {
		if strings.HasPrefix(key, stackTombstone.encodeKey("")) && row.Service == nil && row.Secret == nil {
			continue
		}
		isValid := row.Secret == nil && row.Service != nil && key == serviceTombstone.encodeKey(row.Service.Name)
		if name, isSecret := strings.CutPrefix(key, secretTombstone.encodeKey("")); isSecret {
			isValid = row.Service == nil && len(row.Secret.GetVersions()) > 0
			for _, version := range row.Secret.GetVersions() {
				payloadCount++
				isValid = isValid && t.payloads.Has(encodePayloadKey(name, version.Version))
			}
		}
		if !isValid || row.ChargedBytes < tombstoneOverheadBytes {
			return stable.Errorf("the tombstone %.160q is malformed", key)
		}
		t.updateIndexes(key, row, true)
	}
	if t.payloads.Len() != payloadCount {
		return fmt.Errorf("the tombstones have %d payloads, expected %d", t.payloads.Len(), payloadCount)
	}
	return nil
}
