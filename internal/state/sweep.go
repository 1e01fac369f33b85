package state

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/table"
)

// listKeysFrom returns at most count keys, starting at cursor, and the cursor of the next call, which wraps around
// to the zero key at the end of the table. The caller may write the table while it visits the keys.
func listKeysFrom[K table.Key, V api.Message](rows *table.Table[K, V], cursor K, count int) (keys []K, nextCursor K) {
	for key := range rows.Ascend(cursor) {
		if len(keys) == count {
			return keys, key
		}
		keys = append(keys, key)
	}
	return keys, nextCursor
}
