package transport

import (
	"crypto/tls"
	"fmt"
)

const (
	// recordOverheadBytes is the header, the content type and the authentication tag of a TLS 1.3 record.
	recordOverheadBytes = 5 + 1 + 16
	// maxUnmatchedBytes exceeds the one incomplete record that TLS holds when it reads the socket.
	maxUnmatchedBytes = 20 << 10
)

var errRecordsWithoutData = fmt.Errorf("the peer sent more than %d bytes of TLS records without data", maxUnmatchedBytes)

// recordReader reads a TLS connection, and tells its socket which input has carried data. TLS handles key updates without
// returning, so no limit on frames or messages would see them.
type recordReader struct{ connection *tls.Conn }

func (r recordReader) Read(output []byte) (int, error) {
	count, err := r.connection.Read(output)
	if raw := r.connection.NetConn().(*socket); count > 0 {
		raw.unmatchedBytes = max(0, raw.unmatchedBytes-count-recordOverheadBytes)
	}
	return count, err
}
