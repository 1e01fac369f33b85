package replica

import (
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// newIdleMesh returns a mesh without streams, whose event loop does not run.
func newIdleMesh(t *testing.T) *mesh {
	replica := &Replica{metrics: newMetrics(nil)}
	replica.signatures = newSignatureCache(replica.metrics)
	return &mesh{loop: &eventLoop{replica: replica}, status: Status{Trust: newTestCluster(t).trust}}
}

func newTestInbox() *inbox { return newInbox(newPeerShares(nil), "peer") }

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
		require.NoError(t, target.verifySignatures(t.Context(), newTestInbox(), &peerpb.PeerMessage{Commit: commit}))
	}
	if count := len(target.loop.replica.signatures.current); count != 0 {
		t.Errorf("the cache has %d verdicts, expected none", count)
	}
}

// A peer that reconnects ends its stream's context, and must not get the rest of a message verified for free.
func TestSignaturesAreChargedAsTheyAreVerified(t *testing.T) {
	const allowedCount = 10
	target := newIdleMesh(t)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	commit := &api.CommitCertificate{Checkpoint: new(certificate.Checkpoint).Encode(), Signatures: buildForgedSignatures(1000)}
	source := newTestInbox()
	source.shares.signatures.SetLimits(fairshare.RateLimits{KeyPerSecond: 1 / time.Hour.Seconds(), KeyBurst: allowedCount}, time.Now())
	err := target.verifySignatures(ctx, source, &peerpb.PeerMessage{Commit: commit})
	if count := len(target.loop.replica.signatures.current); err == nil || count > allowedCount+1 {
		t.Errorf("verified %d signatures with error %v, expected at most %d and an error", count, err, allowedCount+1)
	}
}

func TestEvidenceIsChargedToItsSender(t *testing.T) {
	target := newIdleMesh(t)
	statement := &api.SignedStatement{Domain: string(certificate.DomainSkipVote), Message: certificate.EncodeSkip(1), Signature: make([]byte, 64)}
	require.NoError(t, target.verifySignatures(t.Context(), newTestInbox(), &peerpb.PeerMessage{Evidence: &api.Evidence{First: statement}}))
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

func (*repeatingStream) Close() {}

func (s *repeatingStream) Receive(message api.Message) error {
	if err := s.onReceive(); err != nil {
		return err
	}
	return message.UnmarshalVT(s.encoded)
}

func TestQueueIsChargedForDecodedFields(t *testing.T) {
	source := &route{peer: 1, channel: transport.ChannelPeer, inbox: newTestInbox()}
	dense := &peerpb.PeerMessage{StartupReply: &peerpb.StartupReply{Votes: slices.Repeat([]*peerpb.Vote{{}}, api.MaxMessageFields-1)}}
	stream := &repeatingStream{encoded: api.Encode(dense), onReceive: func() error {
		if source.inbox.queue.countItems() == 3 {
			return transport.ErrClosed
		}
		return nil
	}}
	_ = newIdleMesh(t).receiveMessages(t.Context(), source, stream)
	if source.inbox.queue.countItems() != 3 || source.inbox.queue.usedBytes.TryAcquire(maxQueuedBytes/4) {
		t.Errorf("%d messages of 8 MiB in memory use less than three quarters of the queue", source.inbox.queue.countItems())
	}
}

func TestReconnectionsGetNoMessagesDecodedForFree(t *testing.T) {
	target := newIdleMesh(t)
	dense := &peerpb.PeerMessage{StartupReply: &peerpb.StartupReply{Votes: slices.Repeat([]*peerpb.Vote{{}}, api.MaxMessageFields-2)}}
	// The last field has the wrong wire type, which only the decoder notices.
	field := dense.ProtoReflect().Descriptor().Fields().ByName("gossip")
	malformed := protowire.AppendVarint(protowire.AppendTag(api.Encode(dense), field.Number(), protowire.VarintType), 0)
	synctest.Test(t, func(t *testing.T) {
		const streamCount = 12
		source, start := &route{peer: 1, channel: transport.ChannelPeer, inbox: newTestInbox()}, time.Now()
		for range streamCount {
			stream := &repeatingStream{encoded: malformed, onReceive: func() error { return nil }}
			require.Error(t, target.receiveMessages(t.Context(), source, stream))
		}
		chargedBytes := (streamCount-1)*api.EstimateMemory(len(malformed), api.MaxMessageFields) - maxQueuedBytes
		require.InEpsilon(t, float64(chargedBytes)/maxBytesPerSecond, time.Since(start).Seconds(), 0.05)
	})
}

// Each message of the faulty peer takes 5 ms, and its queue is never empty.
func TestPeerGetsABoundedShareOfTheEventLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageCost, duration = 5 * time.Millisecond, 10 * time.Second
		monitor := fairshare.NewMonitor(slog.New(slog.DiscardHandler))
		shares := newPeerShares(monitor)
		faulty, honest := newInbox(shares, "faulty"), newInbox(shares, "honest")
		var faultyTime, longestWait time.Duration
		for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(time.Millisecond) {
			for faulty.queue.countItems() < maxQueuedMessages {
				require.NoError(t, faulty.queue.pushItem(t.Context(), arrival{}, 0))
			}
			require.NoError(t, honest.queue.pushItem(t.Context(), arrival{at: time.Now()}, 0))
			faulty.deliverBatch(func(arrival) {
				time.Sleep(messageCost)
				faultyTime += messageCost
			})
			honest.deliverBatch(func(queued arrival) { longestWait = max(longestWait, time.Since(queued.at)) })
		}
		require.InDelta(t, maxLoopTimeFraction, faultyTime.Seconds()/duration.Seconds(), 0.02)
		require.Equal(t, messageCost, longestWait)
		throttled := monitor.ListThrottling()
		require.Len(t, throttled, 1)
		require.Equal(t, "faulty", throttled[0].Key)
	})
}

func TestSuspensionOfTheProcessDoesNotThrottleAPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestInbox()
		require.NoError(t, source.queue.pushItem(t.Context(), arrival{}, 0))
		require.NoError(t, source.queue.pushItem(t.Context(), arrival{}, 0))
		source.deliverBatch(func(arrival) { time.Sleep(time.Minute) })
		time.Sleep(time.Millisecond)
		require.Zero(t, source.deliverBatch(func(arrival) {}))
	})
}

// The event loop trusts the payloads in its queue, and cannot interrupt the handling of one entry.
func TestResponseIsQueuedInShortPartsWithoutFalsePayloads(t *testing.T) {
	const blockCount, falseIndex = 100, 40
	target, source := newIdleMesh(t), newTestInbox()
	signer := consensus.NewSigner(target.status.Trust.Current(), 1, certificate.GenerateKey())
	chain := forge.SignChain(signer, forge.Chain{First: certificate.Header{View: 1}, BlockCount: blockCount, Payload: []byte("true")})
	chain[falseIndex].Payload = []byte("fake")
	message := &peerpb.PeerMessage{Block: chain[falseIndex].CloneVT(), FetchedBlocks: slices.Clone(chain)}
	require.NoError(t, target.queueMessage(t.Context(), source, arrival{message: message}))
	require.Nil(t, message.Block.Payload)
	var queued []*peerpb.Block
	for source.queue.countItems() > 0 {
		part := (<-source.queue.items).item.message.FetchedBlocks
		require.LessOrEqual(t, len(part), 16)
		queued = append(queued, part...)
	}
	require.Equal(t, chain, slices.Compact(queued))
	for index, block := range chain {
		require.Equal(t, index == falseIndex, block.Payload == nil, "block %d", index)
	}
}

func TestMessageArrivesNoSoonerThanItsSendersShareAllows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, start := newInbox(newPeerShares(nil), "peer"), time.Now()
		const messageCount, handlingTime = 20, maxLoopTimeBurst / 4
		for range messageCount {
			require.NoError(t, source.queue.pushItem(t.Context(), arrival{at: start}, 0))
		}
		for resumeAt := start; !resumeAt.IsZero(); {
			time.Sleep(time.Until(resumeAt))
			resumeAt = source.deliverBatch(func(next arrival) {
				require.WithinDuration(t, time.Now(), next.at, 0)
				time.Sleep(handlingTime)
			})
		}
		require.Greater(t, time.Since(start), 2*messageCount*handlingTime, "the share has delayed the messages")
	})
}
