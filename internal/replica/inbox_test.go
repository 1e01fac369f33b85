package replica

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// newIdleMesh returns a mesh without streams, whose event loop does not run.
func newIdleMesh(t *testing.T) *mesh {
	replica := &Replica{metrics: newMetrics(nil)}
	replica.signatures = newSignatureCache(replica.metrics)
	return &mesh{loop: &eventLoop{replica: replica}, status: Status{Trust: newTestCluster(t).trust}}
}

func buildForgedSignatures(count int) (signatures []*api.Signature) {
	for index := range count {
		signatures = append(signatures, &api.Signature{Signature: binary.BigEndian.AppendUint64(make([]byte, 56), uint64(index))})
	}
	return signatures
}

func TestOversizedStatementsAreNeitherHashedNorCached(t *testing.T) {
	target := newIdleMesh(t)
	for _, commit := range []*api.CommitCertificate{
		{Checkpoint: make([]byte, 1<<20), Signatures: buildForgedSignatures(4)},
		{Checkpoint: new(certificate.Checkpoint).Encode(), Signatures: []*api.Signature{{Signature: make([]byte, 1<<20)}}},
	} {
		require.NoError(t, target.verifySignatures(t.Context(), newInbox().signatures, &peerpb.PeerMessage{Commit: commit}))
	}
	if count := len(target.loop.replica.signatures.current); count != 0 {
		t.Errorf("the cache has %d verdicts, expected none", count)
	}
}

// A peer that reconnects ends its stream's context, and must not get the rest of a message verified for free.
func TestSignaturesAreChargedAsTheyAreVerified(t *testing.T) {
	const allowedCount = 10
	target := newIdleMesh(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	commit := &api.CommitCertificate{Checkpoint: new(certificate.Checkpoint).Encode(), Signatures: buildForgedSignatures(1000)}
	err := target.verifySignatures(ctx, rate.NewLimiter(rate.Every(time.Hour), allowedCount), &peerpb.PeerMessage{Commit: commit})
	if count := len(target.loop.replica.signatures.current); err == nil || count > allowedCount+1 {
		t.Errorf("verified %d signatures with error %v, expected at most %d and an error", count, err, allowedCount+1)
	}
}

func TestEvidenceIsChargedToItsSender(t *testing.T) {
	target := newIdleMesh(t)
	statement := &api.SignedStatement{Domain: string(certificate.DomainSkipVote), Message: certificate.EncodeSkip(1), Signature: make([]byte, 64)}
	require.NoError(t, target.verifySignatures(t.Context(), newInbox().signatures, &peerpb.PeerMessage{Evidence: &api.Evidence{First: statement}}))
	if count := len(target.loop.replica.signatures.current); count != 1 {
		t.Errorf("verified %d signatures before the event loop, expected 1", count)
	}
}

// repeatingStream delivers one message until onReceive fails.
type repeatingStream struct {
	transport.Stream
	encoded   []byte
	onReceive func() error
}

func (s *repeatingStream) Receive(message api.Message) error {
	if err := s.onReceive(); err != nil {
		return err
	}
	return message.UnmarshalVT(s.encoded)
}

func TestQueueIsChargedForDecodedFields(t *testing.T) {
	source := &route{peer: 1, channel: transport.ChannelPeer, inbox: newInbox()}
	dense := &peerpb.PeerMessage{StartupReply: &peerpb.StartupReply{Votes: slices.Repeat([]*peerpb.Vote{{}}, api.MaxMessageFields-1)}}
	stream := &repeatingStream{encoded: api.Encode(dense), onReceive: func() error {
		if len(source.inbox.queue) == 3 {
			return transport.ErrClosed
		}
		return nil
	}}
	_ = newIdleMesh(t).receiveMessages(t.Context(), source, stream)
	if len(source.inbox.queue) != 3 || source.inbox.queuedBytes.TryAcquire(maxQueuedBytes/4) {
		t.Errorf("%d messages of 8 MiB in memory use less than three quarters of the queue", len(source.inbox.queue))
	}
}
