package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/async/panics"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// peerShares holds what each peer may use on each channel. The channels are apart, so that catch-up from an honest peer
// does not delay its votes.
type peerShares struct {
	messages, bytes, signatures, syncRequests *fairshare.Rate[string]
	// loopTime counts the seconds in which the event loop has handled the peer's messages.
	loopTime *fairshare.Rate[string]
}

func newPeerShares(monitor *fairshare.Monitor) *peerShares {
	newRate := func(name string, perSecond, burst float64) *fairshare.Rate[string] {
		return fairshare.NewRate[string](monitor.NewResource(name), fairshare.RateLimits{KeyPerSecond: perSecond, KeyBurst: burst})
	}
	return &peerShares{
		messages:     newRate("peer_messages", maxMessagesPerSecond, maxMessagesPerSecond/4),
		bytes:        newRate("peer_bytes", maxBytesPerSecond, maxQueuedBytes),
		signatures:   newRate("peer_signatures", maxSignaturesPerSecond, maxSignaturesPerMessage),
		syncRequests: newRate("peer_sync_requests", maxSyncRequestsPerSecond, maxSyncRequestsPerSecond/4),
		loopTime:     newRate("peer_loop_time", maxLoopTimeFraction, maxLoopTimeBurst.Seconds()),
	}
}

// inbox is the queue of one route. It and its shares outlive the route's streams, so reconnecting gains nothing.
type inbox struct {
	// key names the peer and the channel in shares.
	key    string
	shares *peerShares
	queue  *boundedQueue[arrival]
	// busyUntil is when the peer's earlier messages and its share would have let an idle event loop take the next one.
	// That one counts as arriving no sooner, or a leader could delay its own blocks here without missing a deadline.
	busyUntil time.Time
}

type arrival struct {
	message *peerpb.PeerMessage
	size    int64
	at      time.Time
}

func newInbox(shares *peerShares, key string) *inbox {
	return &inbox{key: key, shares: shares, queue: newBoundedQueue[arrival](maxQueuedBytes)}
}

// deliverBatch passes queued messages to receive for one time slice, unless the peer has used up its share of the
// event loop. It returns when to call it again, or zero if the queue is empty.
func (i *inbox) deliverBatch(receive func(arrival)) (resumeAt time.Time) {
	if i.queue.countItems() == 0 {
		return time.Time{}
	}
	startedAt := time.Now()
	delay := i.shares.loopTime.GetDelay(i.key, startedAt)
	if delay > 0 {
		i.busyUntil = startedAt.Add(delay)
		return i.busyUntil
	}
	var elapsed time.Duration
	for count := 0; i.queue.countItems() > 0 && count < messagesPerBatch && elapsed < batchTimeSlice; count++ {
		i.queue.handleNext(nil, func(next arrival) {
			if next.at.Before(i.busyUntil) {
				next.at = i.busyUntil
			}
			receive(next)
			handlingTime := time.Since(startedAt) - elapsed
			i.busyUntil, elapsed = next.at.Add(handlingTime), elapsed+handlingTime
		})
	}
	// A longer time means that the process was suspended, which must not silence an honest peer afterwards.
	i.shares.loopTime.Charge(i.key, min(elapsed, maxLoopTimeBurst).Seconds(), startedAt.Add(elapsed))
	if i.queue.countItems() == 0 {
		return time.Time{}
	}
	return startedAt
}

// deliverMessages gives receiver a batch of each peer's messages. It returns when more can be delivered, or zero if
// none is waiting.
func (m *mesh) deliverMessages(receiver *node.Node) (resumeAt time.Time) {
	for peer, routes := range m.routes {
		for _, source := range [...]*route{routes.peer, routes.sync} {
			next := source.inbox.deliverBatch(func(queued arrival) { receiver.Receive(queued.at, peer, queued.message) })
			if resumeAt.IsZero() || (!next.IsZero() && next.Before(resumeAt)) {
				resumeAt = next
			}
		}
	}
	return resumeAt
}

// receiveMessages runs on the goroutine of stream, and queues its messages until it fails.
func (m *mesh) receiveMessages(ctx context.Context, source *route, stream transport.Stream) (err error) {
	defer panics.Recover(&err)
	replica, shares, key := m.loop.replica, source.inbox.shares, source.inbox.key
	for {
		// The wait precedes the read, and a malformed message is charged too. Otherwise each new stream would get one
		// message decoded for free.
		err = errors.Join(shares.messages.ChargeAndWait(ctx, key, 1), shares.bytes.ChargeAndWait(ctx, key, 0))
		if err != nil {
			return err
		}
		message, restoredBytes := &peerpb.PeerMessage{}, 0
		size, fieldCount, err := link.ReceiveCounted(stream, message)
		if err == nil {
			restoredBytes, err = m.restoreBlock(source.peer, message)
		}
		next := arrival{message: message, size: int64(api.EstimateMemory(size+restoredBytes, fieldCount))}
		shares.bytes.Charge(key, float64(next.size), time.Now())
		if err != nil {
			return err
		}
		kind := classifyMessage(message)
		replica.metrics.receivedBytes[kind].Add(float64(size))
		switch {
		case (kind == trafficSync) != (source.channel == transport.ChannelSync):
			return fmt.Errorf("a %s message arrived on the %s channel", trafficNames[kind], source.channel)
		case source.peer == node.LearnerPeerIndex && !replica.hooks.IsLearner(stream.PeerKey()):
			return errors.New("the replacement of this learner has ended")
		}
		if kind == trafficGossip {
			err = source.gossip.pushItem(ctx, queuedGossip{message.Gossip, stream}, int64(len(message.Gossip)))
		} else {
			err = m.queueMessage(ctx, source.inbox, next)
		}
		if err != nil {
			return err
		}
	}
}

func (m *mesh) queueMessage(ctx context.Context, target *inbox, next arrival) error {
	if next.message.SyncRequest != nil {
		if err := target.shares.syncRequests.ChargeAndWait(ctx, target.key, 1); err != nil {
			return err
		}
	}
	if err := m.verifySignatures(ctx, target, next.message); err != nil {
		return err
	}
	consensus.DropFalsePayloads(next.message)
	for _, part := range consensus.SplitResponse(next.message) {
		// Any part may hold nearly all of the message's memory.
		err := target.queue.pushItem(ctx, arrival{part, next.size, time.Now()}, next.size)
		if err != nil {
			return err
		}
		m.loop.replica.NotifyWork()
	}
	return nil
}

// verifySignatures fills the cache with the verdicts that the event loop is about to need. It decides nothing.
// It charges for each signature at once, and stops when ctx ends, so a stream that has been replaced costs no more.
func (m *mesh) verifySignatures(ctx context.Context, source *inbox, message *peerpb.PeerMessage) error {
	managers := m.status.Trust.Current()
	if named, err := m.status.Trust.GetManagers(message.Epoch); err == nil {
		managers = named
	}
	var err error
	newCount := 0
	consensus.VisitSignatures(message, func(signer uint32, statement *api.SignedStatement) bool {
		if _, isNew := m.loop.replica.signatures.verifyOnce(managers, signer, certificate.Domain(statement.Domain), statement.Message, statement.Signature); isNew {
			newCount++
			err = source.shares.signatures.ChargeAndWait(ctx, source.key, 1)
		}
		err = cmp.Or(err, ctx.Err())
		return err == nil && newCount < maxSignaturesPerMessage
	})
	if err != nil || newCount < maxSignaturesPerMessage {
		return err
	}
	return fmt.Errorf("a message has %d or more new signatures", maxSignaturesPerMessage)
}
