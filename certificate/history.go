package certificate

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/quorate/quorate/api"
)

// ExtendEventChain returns the chain hash of a stream after the encoded api.Event. previous is zero for the first event.
func ExtendEventChain(previous Hash, encodedEvent []byte) Hash {
	// Most events fit this buffer, which stays on the stack.
	input := append(make([]byte, 0, 512), "quorate/event/v1\x00"...)
	return sha256.Sum256(append(append(input, previous[:]...), encodedEvent...))
}

// GetChainHash returns the chain hash of position, which is zero for the empty prefix.
func GetChainHash(position *api.StreamPosition) (hash Hash) {
	copy(hash[:], position.GetChainHash())
	return hash
}

// HashState returns Checkpoint.StateHash from feature level 2. It covers the cluster time and the head of each stream
// directly, so that a commit certificate proves them to a verifier without the state.
func HashState(history *api.EventHistory) Hash {
	input := append(make([]byte, 0, 512), "quorate/state/v2\x00"...)
	input = append(binary.AppendUvarint(input, uint64(len(history.GetWritesHash()))), history.GetWritesHash()...)
	input = binary.BigEndian.AppendUint64(input, uint64(history.GetTimeMs()))
	for _, stream := range history.GetStreams() {
		head := stream.GetHead()
		for _, value := range [...]uint64{uint64(stream.GetStream()), head.GetSequence(), head.GetNumber(), uint64(head.GetTimeMs())} {
			input = binary.BigEndian.AppendUint64(input, value)
		}
		chainHash := GetChainHash(head)
		input = append(input, chainHash[:]...)
	}
	return sha256.Sum256(input)
}

// VerifyEventCheckpoint checks that three managers of trust's cluster have signed the time and the heads in
// certified.History, and returns what they signed. The other fields of its streams are not certified.
func VerifyEventCheckpoint(trust *Trust, certified *api.ExportCheckpoint) (Checkpoint, error) {
	trust, err := trust.Extend(certified.GetReconfigurations()...)
	if err != nil {
		return Checkpoint{}, err
	}
	claimed, err := DecodeCheckpoint(certified.GetProof().GetCertificate().GetCheckpoint())
	if err != nil {
		return Checkpoint{}, err
	}
	managers, err := trust.GetManagers(claimed.Epoch)
	if err != nil {
		return Checkpoint{}, err
	}
	checkpoint, err := managers.VerifyCheckpointProof(certified.Proof)
	if err != nil {
		return Checkpoint{}, err
	}
	if HashState(certified.History) != checkpoint.StateHash {
		return Checkpoint{}, fmt.Errorf("the heads of the event streams are not those of the state at height %d", checkpoint.Height)
	}
	return checkpoint, nil
}
