package certificate

import (
	"encoding/binary"
	"fmt"
)

const (
	checkpointVersion = 1
	checkpointSize    = 1 + 3*8 + 7*len(Hash{})

	// The view and the index share 64 bits. A verifier that knows only views therefore sees a view of its own for each
	// block, and cannot mistake two votes of an honest manager for evidence.
	viewBits = 40
	// MaxView is the largest Checkpoint.View.
	MaxView = 1<<viewBits - 1
	// MaxIndex is the largest Checkpoint.Index.
	MaxIndex = 1<<(64-viewBits) - 1
)

// Checkpoint is what a block vote signs: a block and the outcome of executing it.
type Checkpoint struct {
	ClusterID Hash
	Epoch     uint64
	View      uint64
	// Index is the number of earlier blocks of View in the chain.
	Index uint32
	// Height keeps rising across epochs.
	Height    uint64
	BlockHash Hash
	// ParentHash is the hash of the parent block's checkpoint.
	ParentHash      Hash
	StateHash       Hash
	AssignmentsRoot Hash
	ResultsRoot     Hash
	// NextManagersHash is zero unless the epoch is ending.
	NextManagersHash Hash
}

func (c *Checkpoint) listHashFields() [7]*Hash {
	return [...]*Hash{
		&c.ClusterID, &c.BlockHash, &c.ParentHash, &c.StateHash, &c.AssignmentsRoot, &c.ResultsRoot, &c.NextManagersHash,
	}
}

// Encode returns the only encoding of c: the version, the three big-endian integers, then the seven hashes.
func (c *Checkpoint) Encode() []byte {
	encoded := append(make([]byte, 0, checkpointSize), checkpointVersion)
	encoded = binary.BigEndian.AppendUint64(encoded, c.Epoch)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(c.Index)<<viewBits|c.View)
	encoded = binary.BigEndian.AppendUint64(encoded, c.Height)
	for _, field := range c.listHashFields() {
		encoded = append(encoded, field[:]...)
	}
	return encoded
}

// DecodeCheckpoint reverses Encode. It verifies no signature.
func DecodeCheckpoint(encoded []byte) (Checkpoint, error) {
	if len(encoded) != checkpointSize {
		return Checkpoint{}, fmt.Errorf("checkpoint has %d bytes, expected %d", len(encoded), checkpointSize)
	}
	if encoded[0] != checkpointVersion {
		return Checkpoint{}, fmt.Errorf("checkpoint has format version %d, expected %d", encoded[0], checkpointVersion)
	}
	checkpoint := Checkpoint{
		Epoch:  binary.BigEndian.Uint64(encoded[1:]),
		View:   binary.BigEndian.Uint64(encoded[9:]) & MaxView,
		Index:  uint32(binary.BigEndian.Uint64(encoded[9:]) >> viewBits),
		Height: binary.BigEndian.Uint64(encoded[17:]),
	}
	encoded = encoded[25:]
	for _, field := range checkpoint.listHashFields() {
		encoded = encoded[copy(field[:], encoded):]
	}
	return checkpoint, nil
}

// Hash returns the value that a child checkpoint holds in ParentHash.
func (c *Checkpoint) Hash() Hash { return HashTagged("quorate/checkpoint/v1", c.Encode()) }

// EndsEpoch reports whether c names a next manager set.
func (c *Checkpoint) EndsEpoch() bool { return !c.NextManagersHash.IsZero() }
