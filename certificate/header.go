package certificate

import (
	"encoding/binary"
	"fmt"
)

const (
	headerVersion = 1
	headerSize    = 1 + 5*8 + 4*len(Hash{})
)

// Header is what the leader of a view signs to propose a block. Its hash identifies the block.
type Header struct {
	ClusterID Hash
	Epoch     uint64
	View      uint64
	Height    uint64
	// ParentView is 0 for the first block of an epoch.
	ParentView  uint64
	ParentHash  Hash
	PayloadSize uint64
	PayloadHash Hash
	// RejoinNonce is zero, or the nonce of a rejoining manager.
	RejoinNonce Hash
}

// GetLeader returns the index of the manager that leads view.
func GetLeader(view uint64) int { return int(view % ManagerCount) }

// HashPayload returns the value by which a header names payload.
func HashPayload(payload []byte) Hash { return HashTagged("quorate/payload/v1", payload) }

// EncodeSkip returns the message that a skip vote for view signs.
func EncodeSkip(view uint64) []byte { return binary.BigEndian.AppendUint64(nil, view) }

func (h *Header) listFields() ([5]*uint64, [4]*Hash) {
	return [...]*uint64{&h.Epoch, &h.View, &h.Height, &h.ParentView, &h.PayloadSize},
		[...]*Hash{&h.ClusterID, &h.ParentHash, &h.PayloadHash, &h.RejoinNonce}
}

// Encode returns the only encoding of h: the version, the five big-endian integers, then the four hashes.
func (h *Header) Encode() []byte {
	encoded := append(make([]byte, 0, headerSize), headerVersion)
	integers, hashes := h.listFields()
	for _, field := range integers {
		encoded = binary.BigEndian.AppendUint64(encoded, *field)
	}
	for _, field := range hashes {
		encoded = append(encoded, field[:]...)
	}
	return encoded
}

// DecodeHeader reverses Encode. It verifies no signature.
func DecodeHeader(encoded []byte) (Header, error) {
	if len(encoded) != headerSize {
		return Header{}, fmt.Errorf("header has %d bytes, expected %d", len(encoded), headerSize)
	}
	if encoded[0] != headerVersion {
		return Header{}, fmt.Errorf("header has format version %d, expected %d", encoded[0], headerVersion)
	}
	var header Header
	encoded = encoded[1:]
	integers, hashes := header.listFields()
	for _, field := range integers {
		*field, encoded = binary.BigEndian.Uint64(encoded), encoded[8:]
	}
	for _, field := range hashes {
		encoded = encoded[copy(field[:], encoded):]
	}
	return header, nil
}

// HashHeader returns the hash of the block with an encoded header.
func HashHeader(encoded []byte) Hash { return HashTagged("quorate/header/v1", encoded) }
