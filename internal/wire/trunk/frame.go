package trunk

import (
	"encoding/binary"
	"errors"
)

// frameKind is the first byte of a frame. The stream ID, a number and the size of the body follow as varints, and then
// the body.
type frameKind byte

const (
	// kindOpen has a streampb.StreamOpening as its body. Only the concentrator sends it.
	kindOpen frameKind = iota + 1
	// kindClose ends a stream in both directions. Messages that have not arrived completely are lost.
	kindClose
	// kindMessage holds a whole message. Its number is the message's sequence number, which counts from 1.
	kindMessage
	// kindChunk and kindLastChunk hold the parts of a large message. Their number is its sequence number, or unordered.
	kindChunk
	kindLastChunk
	// kindChunkReceipt acknowledges one chunk. It belongs to no stream.
	kindChunkReceipt
	// kindCredit returns its number of bytes to the stream's window.
	kindCredit
	// kindKeepalive and the next two belong to no stream.
	kindKeepalive
	// kindSignRequest has the transcript hash of a worker's TLS handshake. The manager responds with a kindSignature of the same number.
	kindSignRequest
	kindSignature
)

// unordered is the sequence number of a message that later ones may overtake.
const unordered = 0

type frame struct {
	kind     frameKind
	streamID uint64
	number   uint64
	body     []byte
}

var errTruncatedFrame = errors.New("the batch ends inside a frame")

// appendHeader appends all of f but its body, which has bodySize bytes.
func (f frame) appendHeader(batch []byte, bodySize int) []byte {
	batch = append(batch, byte(f.kind))
	batch = binary.AppendUvarint(batch, f.streamID)
	batch = binary.AppendUvarint(batch, f.number)
	return binary.AppendUvarint(batch, uint64(bodySize))
}

// parseFrame returns the first frame of batch, which is not empty. The body aliases batch.
func parseFrame(batch []byte) (parsed frame, rest []byte, _ error) {
	var fields [3]uint64
	rest = batch[1:]
	for index := range fields {
		value, size := binary.Uvarint(rest)
		if size <= 0 {
			return frame{}, nil, errTruncatedFrame
		}
		fields[index], rest = value, rest[size:]
	}
	bodySize := fields[2]
	if bodySize > uint64(len(rest)) {
		return frame{}, nil, errTruncatedFrame
	}
	return frame{kind: frameKind(batch[0]), streamID: fields[0], number: fields[1], body: rest[:bodySize]}, rest[bodySize:], nil
}
