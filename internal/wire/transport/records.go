package transport

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"time"
)

// TLS handles key updates inside Read, where no key is charged for them, and each costs as much as a request. It does
// not report them, but they show as the difference between the records that it has consumed and the data that it has
// returned. An honest peer neither updates its keys nor pads its records.

// errUselessRecords reports that the peer has exceeded maxUselessRecordBytes.
var errUselessRecords = errors.New("the peer sends too many TLS key updates or padded records")

const (
	// A TLS record has a header whose last two bytes are the size of its body. recordOverheadBytes of an encrypted body
	// are its content type and its authentication tag.
	recordHeaderSize    = 5
	recordOverheadBytes = 17
)

// recordMeter follows the boundaries of the TLS records that a socket receives. It belongs to the socket's reader.
type recordMeter struct {
	header     [recordHeaderSize]byte
	headerSize int
	// receivedBodyBytes is the part of the current record's body that has arrived.
	receivedBodyBytes int
	// unreturnedBytes is the content of the complete records, less the data that TLS has returned.
	unreturnedBytes int
	// uselessBytes is the content that was no data, in the uselessRecordInterval from intervalStart.
	uselessBytes       int
	intervalStart      time.Time
	isHandshakeSkipped bool
}

// addInput takes the next bytes of the connection.
func (m *recordMeter) addInput(input []byte) {
	for len(input) > 0 {
		count := copy(m.header[m.headerSize:], input)
		m.headerSize += count
		input = input[count:]
		if m.headerSize < recordHeaderSize {
			return
		}
		bodySize := int(binary.BigEndian.Uint16(m.header[recordHeaderSize-2:]))
		count = min(bodySize-m.receivedBodyBytes, len(input))
		m.receivedBodyBytes += count
		input = input[count:]
		if m.receivedBodyBytes == bodySize {
			m.unreturnedBytes += max(bodySize-recordOverheadBytes, 0)
			m.headerSize, m.receivedBodyBytes = 0, 0
		}
	}
}

// skipHandshake starts the checks. The records that TLS has read ahead of its handshake are not checked.
func (m *recordMeter) skipHandshake() { m.isHandshakeSkipped, m.unreturnedBytes = true, 0 }

// checkRecords must be called when TLS needs more input, because it has then returned the data of all complete records.
func (m *recordMeter) checkRecords() error {
	if m.isHandshakeSkipped && m.unreturnedBytes > 0 {
		if time.Since(m.intervalStart) > uselessRecordInterval {
			m.intervalStart, m.uselessBytes = time.Now(), 0
		}
		m.uselessBytes += m.unreturnedBytes
	}
	m.unreturnedBytes = 0
	if m.uselessBytes > maxUselessRecordBytes {
		return errUselessRecords
	}
	return nil
}

// plaintextReader reads a TLS connection on a socket. Every read after the handshake must pass through one.
type plaintextReader struct{ connection *tls.Conn }

func (r plaintextReader) Read(output []byte) (int, error) {
	count, err := r.connection.Read(output)
	r.connection.NetConn().(*socket).records.unreturnedBytes -= count
	return count, err
}
