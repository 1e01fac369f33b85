package store

import (
	"slices"
	"strings"
	"sync/atomic"
)

// maxCachedSlots is the number of slots in a slotIDCache. One check reads up to four slots of each other service.
const maxCachedSlots = 6

// slotIDCache keeps the volume IDs of a template in the slots that were read last, because a check looks them up once for each
// mount of each other service. It affects no result, and is safe for concurrent use.
type slotIDCache struct {
	patterns []string
	// entries is immutable, and has the newest first.
	entries atomic.Pointer[[]slotIDEntry]
}

type slotIDEntry struct {
	number uint32
	ids    []VolumeID
}

// getIDs returns the ID of each pattern in the slot with number.
func (c *slotIDCache) getIDs(number uint32) []VolumeID {
	var entries []slotIDEntry
	if stored := c.entries.Load(); stored != nil {
		entries = *stored
	}
	for _, entry := range entries {
		if entry.number == number {
			return entry.ids
		}
	}
	ids := make([]VolumeID, len(c.patterns))
	for index, pattern := range c.patterns {
		ids[index] = hashVolumeName(expandSlot(pattern, number))
	}
	c.entries.Store(new(slices.Concat([]slotIDEntry{{number, ids}}, entries[:min(len(entries), maxCachedSlots-1)])))
	return ids
}

// MayMountInOneSlot is false if FindMount returns the same mount in every slot for the volume with name.
func (d *DataUse) MayMountInOneSlot(name string) bool {
	return slices.ContainsFunc(d.Mounts, func(mount VolumeMount) bool {
		prefix, _, _ := strings.Cut(mount.pattern, slotPlaceholder)
		rest, hasPrefix := strings.CutPrefix(name, prefix)
		return mount.IsPerSlot && hasPrefix && rest != "" && rest[0] >= '0' && rest[0] <= '9'
	})
}
