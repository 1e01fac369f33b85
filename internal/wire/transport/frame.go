package transport

import (
	"encoding/binary"
	"fmt"
)

// A frame is a big-endian 32-bit header and a body. The low bits of the header hold the size of the body. If the high
// bits are 0, the body is a whole message. Otherwise it is the next fragment of the message in progress at that priority.
const (
	frameHeaderSize    = 4
	framePriorityShift = 30
	frameIncompleteBit = 1 << 29
	frameSizeMask      = frameIncompleteBit - 1
)

// keepaliveMessage sets only the highest protobuf field number, which no message of the schema uses.
var keepaliveMessage = []byte{0xf8, 0xff, 0xff, 0xff, 0x0f, 0}

func appendFragment(frames []byte, level priority, body []byte, isLast bool) []byte {
	header := uint32(level)<<framePriorityShift | uint32(len(body))
	if !isLast {
		header |= frameIncompleteBit
	}
	return append(binary.BigEndian.AppendUint32(frames, header), body...)
}

func checkMessageSize(size, maxBytes int) error {
	if size > maxBytes {
		return fmt.Errorf("receive: %w: %d bytes, limit %d", ErrMessageTooLarge, size, maxBytes)
	}
	return nil
}
