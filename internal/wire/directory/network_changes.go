package directory

import (
	"encoding/binary"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// AppendNetworkChange appends workerIndex, and change after its length. A manager encodes the changes of all workers once, and
// each of its concentrators gets a result of FilterNetworkChanges.
func AppendNetworkChange(buffer []byte, workerIndex uint32, change *workerpb.NetworkChange) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(workerIndex)), uint64(change.SizeVT()))
	return api.AppendEncoded(buffer, change)
}

// VisitNetworkChanges calls visit with each encoded workerpb.NetworkChange in a result of AppendNetworkChange, until the first error.
func VisitNetworkChanges(encoded []byte, visit func(workerIndex uint32, change []byte) error) error {
	reader := verifier{remaining: encoded}
	for len(reader.remaining) > 0 && reader.err == nil {
		workerIndex := uint32(reader.readUvarint())
		if change := reader.readBytes(reader.readUvarint()); reader.err == nil {
			reader.err = visit(workerIndex, change)
		}
	}
	return reader.err
}

// FilterNetworkChanges returns the changes of the workers with workerIndexes, from a result of AppendNetworkChange.
func FilterNetworkChanges(encoded []byte, workerIndexes map[uint32]bool) (filtered []byte) {
	_ = VisitNetworkChanges(encoded, func(workerIndex uint32, change []byte) error {
		if workerIndexes[workerIndex] {
			filtered = appendField(binary.AppendUvarint(filtered, uint64(workerIndex)), change)
		}
		return nil
	})
	return filtered
}
