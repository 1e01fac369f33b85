package statepb

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

const migratedCopyFlag = 1 << 63

// MakeMigratedCopyID returns the ID that the raise to feature level 5 gives to the volume or host path source on the worker with
// workerKey. It depends on nothing else, so a restored backup of an earlier level finds the markers of the original raise.
func MakeMigratedCopyID(workerKey []byte, source string) uint64 {
	hash := sha256.Sum256(slices.Concat(workerKey, []byte(source)))
	return binary.BigEndian.Uint64(hash[:]) | migratedCopyFlag
}

// IsMigratedCopy reports whether id is a result of MakeMigratedCopyID. The data of such a copy is always the engine's volume or
// the host path with the name of its source, which a task of feature level 4 may be creating at the same time.
func IsMigratedCopy(id uint64) bool { return id&migratedCopyFlag != 0 }
