package trunk

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// Interceptor stands between a manager and one of its streams, so that tests can make the manager faulty. The manager
// calls Close when the stream has ended.
type Interceptor interface {
	// PeerKey, Send and Close replace those of the Stream.
	PeerKey() certificate.PublicKey
	Send(message api.Message)
	Close()
	// EditMessage returns what the manager receives in place of encoded.
	EditMessage(encoded []byte) []byte
}
