package manager

import (
	"testing"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/transport"
)

// keyedStream is a stream that only has a peer key.
type keyedStream struct {
	transport.Stream
	key certificate.PublicKey
}

func (s keyedStream) PeerKey() certificate.PublicKey { return s.key }

func TestStreamsOfOneKeyShareTheirRequestBudget(t *testing.T) {
	registry := newClientRegistry()
	addClient := func(key byte) *clientStream {
		client := &clientStream{stream: keyedStream{key: certificate.PublicKey{key}}}
		registry.add(client)
		return client
	}
	first, second, other := addClient(1), addClient(1), addClient(2)
	if !first.requestBytes.TryAcquire(maxKeyRequestBytes) || second.requestBytes.TryAcquire(1) || !other.requestBytes.TryAcquire(1) {
		t.Error("expected the streams of one key, and only those, to share a budget")
	}
	registry.remove(first)
	if count := registry.countStreams(certificate.PublicKey{1}); count != 1 || addClient(1).requestBytes.TryAcquire(1) {
		t.Errorf("the key has %d streams, expected 1 and a budget that is still in use", count)
	}
}
