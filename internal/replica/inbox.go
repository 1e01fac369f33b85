package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// inbox is the queue and the rate limits of one route. They outlive its streams, so reconnecting gains nothing.
type inbox struct {
	queue                                     chan arrival
	queuedBytes                               *semaphore.Weighted
	messages, bytes, signatures, syncRequests *rate.Limiter
}

type arrival struct {
	message *peerpb.PeerMessage
	size    int64
	at      time.Time
}

func newInbox() *inbox {
	return &inbox{
		queue:        make(chan arrival, maxQueuedMessages),
		queuedBytes:  semaphore.NewWeighted(maxQueuedBytes),
		messages:     rate.NewLimiter(maxMessagesPerSecond, maxMessagesPerSecond/4),
		bytes:        rate.NewLimiter(maxBytesPerSecond, maxQueuedBytes),
		signatures:   rate.NewLimiter(maxSignaturesPerSecond, maxSignaturesPerMessage),
		syncRequests: rate.NewLimiter(maxSyncRequestsPerSecond, maxSyncRequestsPerSecond/4),
	}
}

func (i *inbox) deliverBatch(receiver *node.Node, peer int) bool {
	for range min(len(i.queue), messagesPerBatch) {
		next := <-i.queue
		receiver.Receive(next.at, peer, next.message)
		i.queuedBytes.Release(next.size)
	}
	return len(i.queue) > 0
}

// receiveMessages runs on the goroutine of stream until it fails.
func (m *mesh) receiveMessages(ctx context.Context, source *route, stream transport.Stream) error {
	replica := m.loop.replica
	for {
		message := &peerpb.PeerMessage{}
		size, fieldCount, err := link.ReceiveCounted(stream, message)
		if err != nil {
			return err
		}
		restoredBytes, err := m.restoreBlock(source.peer, message)
		if err != nil {
			return err
		}
		next := arrival{message, int64(api.EstimateMemory(size+restoredBytes, fieldCount)), time.Now()}
		kind := classifyMessage(message)
		replica.metrics.receivedBytes[kind].Add(float64(size))
		switch {
		case (kind == trafficSync) != (source.channel == transport.ChannelSync):
			return fmt.Errorf("a %s message arrived on the %s channel", trafficNames[kind], source.channel)
		case source.peer == node.LearnerPeerIndex && !replica.hooks.IsLearner(stream.PeerKey()):
			return errors.New("the replacement of this learner has ended")
		}
		if err := errors.Join(source.inbox.messages.Wait(ctx), source.inbox.bytes.WaitN(ctx, int(next.size))); err != nil {
			return err
		}
		if kind == trafficGossip {
			replica.hooks.ReceiveGossip(source.peer, message.Gossip)
		} else if err := m.queueMessage(ctx, source.inbox, next); err != nil {
			return err
		}
	}
}

func (m *mesh) queueMessage(ctx context.Context, target *inbox, next arrival) error {
	if next.message.SyncRequest != nil {
		if err := target.syncRequests.Wait(ctx); err != nil {
			return err
		}
	}
	if err := m.verifySignatures(ctx, target.signatures, next.message); err != nil {
		return err
	}
	if err := target.queuedBytes.Acquire(ctx, next.size); err != nil {
		return err
	}
	select {
	case target.queue <- next:
		m.loop.replica.NotifyWork()
		return nil
	case <-ctx.Done():
		target.queuedBytes.Release(next.size)
		return ctx.Err()
	}
}

// verifySignatures fills the cache with the verdicts that the event loop is about to need. It decides nothing.
// It charges for each signature at once, and stops when ctx ends, so a stream that has been replaced costs no more.
func (m *mesh) verifySignatures(ctx context.Context, limiter *rate.Limiter, message *peerpb.PeerMessage) error {
	managers := m.status.Trust.Current()
	if named, err := m.status.Trust.GetManagers(message.Epoch); err == nil {
		managers = named
	}
	var err error
	newCount := 0
	consensus.VisitSignatures(message, func(signer uint32, statement *api.SignedStatement) bool {
		if _, isNew := m.loop.replica.signatures.verifyOnce(managers, signer, certificate.Domain(statement.Domain), statement.Message, statement.Signature); isNew {
			newCount++
			err = limiter.Wait(ctx)
		} else {
			err = ctx.Err()
		}
		return err == nil && newCount < maxSignaturesPerMessage
	})
	if err != nil || newCount < maxSignaturesPerMessage {
		return err
	}
	return fmt.Errorf("a message has %d or more new signatures", maxSignaturesPerMessage)
}
