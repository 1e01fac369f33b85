package client

import (
	"context"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

// While one manager is down, a read needs the certificate of each other one. That can wait behind a large message, and a slow
// link looks like a faulty manager that never completes the message. The read therefore requests the certificate on a second
// stream, on which an honest manager has nothing else to send. The other two managers then serve the result.

// isExcusedBySender reports whether the large message that is arriving from manager index, and from no other, may postpone the
// timeout of r. It starts the request on a second stream. Only the goroutine of that timeout calls it.
func (r *pageRead) isExcusedBySender(ctx context.Context, index int) bool {
	if r.hasTarget.Load() {
		return true
	}
	if r.isBypassed[index] {
		return false
	}
	select {
	case r.client.bypassSlots <- struct{}{}:
		r.isBypassed[index] = true
		context.AfterFunc(ctx, func() { <-r.client.bypassSlots })
		retryRequest(ctx, index, r.attempts, func() (pageReply, error) { return r.requestOnSecondStream(ctx, index) })
	default:
	}
	return true
}

// requestOnSecondStream returns the certificate and the digest of manager index.
func (r *pageRead) requestOnSecondStream(ctx context.Context, index int) (reply pageReply, _ error) {
	trust := r.epoch.trust
	stream, err := link.Dial(ctx, r.client.network, transport.ChannelClient, r.client.key, trust, trust.Current().Set().Managers[index])
	if err != nil {
		return reply, fmt.Errorf("is sending a large message, and a second connection has failed: %s", link.QuoteRemoteText(err.Error()))
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	const requestID = 1
	stream.Send(&api.ClientRequest{Id: requestID, Read: &api.ReadRequest{Query: r.query, DigestOnly: true}})
	for range maxBypassMessages {
		response := &api.ClientResponse{}
		if _, err := link.ReceiveBounded(stream, response); err != nil {
			return reply, fmt.Errorf("second connection lost: %s", link.QuoteRemoteText(err.Error()))
		}
		if response.Id != requestID {
			continue
		}
		if response.Error != "" {
			return reply, fmt.Errorf("%w %s", errErrorResponse, link.QuoteRemoteText(response.Error))
		}
		err := r.verifyReply(&reply, response.Read)
		return reply, err
	}
	return reply, fmt.Errorf("sent %d messages on a second connection, and no response", maxBypassMessages)
}
