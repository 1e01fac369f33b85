package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

// connection is an open stream to one manager.
type connection struct {
	stream transport.Stream
	// calls holds the requests that wait for a response, by ID. Each channel has room for one, and is closed if the
	// stream ends first.
	calls map[uint64]chan *api.ClientResponse
	// abandonedIDs holds the requests that have neither a caller nor a response. The next request cancels them.
	abandonedIDs map[uint64]struct{}
	// changeWaits holds, by ID, when each wait for a change without a response was sent. Abandoned ones count too, because a
	// manager of an earlier release ignores cancellations.
	changeWaits   map[uint64]time.Time
	readiness     *api.Readiness
	readinessAt   time.Time
	notReadyError error
	// firstReadHeight is from the first readiness, which the manager has sent after the TLS handshake.
	firstReadHeight uint64
	// resentAt is when the manager's return to readiness last caused a resend.
	resentAt time.Time
	// failure is the first reason to end the stream.
	failure error
}

// fail ends the stream. The link redials it with backoff, which bounds the rate of invalid proofs from a faulty manager.
// It requires Client.mutex.
func (c *connection) fail(reason error) {
	if c.failure == nil {
		c.failure = reason
	}
	c.stream.Close()
}

var errTooManyWatches = errors.New("has as many waits for a change as one client may send")

// registerCall adds request, which has its ID, to the calls in progress. It requires Client.mutex.
func (c *connection) registerCall(request *api.ClientRequest, responses chan *api.ClientResponse) error {
	if request.Read.GetWaitForChange() {
		if len(c.changeWaits) >= maxChangeWaits {
			maps.DeleteFunc(c.changeWaits, func(_ uint64, sentAt time.Time) bool { return time.Since(sentAt) > 2*api.ChangeWaitTimeout })
		}
		if len(c.changeWaits) >= maxChangeWaits {
			return errTooManyWatches
		}
		c.changeWaits[request.Id] = time.Now()
	}
	c.calls[request.Id] = responses
	for id := range c.abandonedIDs {
		if len(request.CanceledIds) == api.MaxCanceledRequests {
			break
		}
		request.CanceledIds = append(request.CanceledIds, id)
		delete(c.abandonedIDs, id)
	}
	return nil
}

// handshakeRecorder is the client's network. It notes when each manager has proved its key, and whether it was
// ready then, before streampb.Hello is sent.
type handshakeRecorder struct {
	transport.Network
	client *Client
}

func (r handshakeRecorder) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	stream, err := r.Network.Dial(ctx, address, channel, key)
	if err != nil {
		return nil, err
	}
	r.client.mutex.Lock()
	defer r.client.mutex.Unlock()
	if index, found := r.client.epoch.trust.Current().FindIndex(stream.PeerKey()); found && r.client.epoch.trust.Current().Set().Managers[index].Address == address {
		r.client.epoch.authenticatedAt[index] = time.Now()
		announcer, canAnnounce := stream.(transport.ReadinessAnnouncer)
		r.client.epoch.hasAnnouncedReadiness[index] = canAnnounce && announcer.HasAnnouncedReadiness()
		r.client.epoch.progress[index], _ = stream.(transport.ProgressReporter)
		r.client.wakeSendLoop()
	}
	return stream, nil
}

func (c *Client) recordDialError(index int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.epoch.dialErrors[index], c.epoch.authenticatedAt[index] = err, time.Time{}
	c.notifyChanged()
}

func (c *Client) serveStream(ctx context.Context, managers *certificate.Managers, index int, stream transport.Stream) {
	opened := &connection{
		stream: stream, calls: map[uint64]chan *api.ClientResponse{}, abandonedIDs: map[uint64]struct{}{}, changeWaits: map[uint64]time.Time{},
	}
	c.mutex.Lock()
	current := c.epoch
	if current.connections == [certificate.ManagerCount]*connection{} {
		// The first manager to connect is probably the nearest.
		c.preferredManager.Store(int32(index))
	}
	current.connections[index] = opened
	c.sendCommands(stream, c.outbox.listUnresolved())
	c.notifyChanged()
	c.mutex.Unlock()

	err := c.receiveResponses(ctx, current, index, opened)

	c.mutex.Lock()
	opened.fail(err)
	current.connections[index], current.dialErrors[index], current.authenticatedAt[index] = nil, opened.failure, time.Time{}
	for _, call := range opened.calls {
		close(call)
	}
	c.notifyChanged()
	c.mutex.Unlock()
	c.logger.Debug("stream ended", "manager", managers.Set().Managers[index].Name, "reason", opened.failure)
}

func (c *Client) receiveResponses(ctx context.Context, current *epoch, index int, source *connection) error {
	limiter := rate.NewLimiter(receiveBytesPerSecond, 2*api.MaxMessageBytes)
	for {
		response := &api.ClientResponse{}
		size, err := link.ReceiveBounded(source.stream, response)
		if err != nil {
			// The transport's error can hold text that the manager chose.
			return fmt.Errorf("connection lost: %s", link.QuoteRemoteText(err.Error()))
		}
		if discardLongProof(response); response.Receipts != nil {
			if err := c.handleReceipts(current, response.Receipts); err != nil {
				return fmt.Errorf("sent an invalid receipt: %w", err)
			}
		}
		if response.Id != 0 || response.Readiness != nil || len(response.ExecutedCommands) > 0 {
			c.handleResponse(index, source, response)
		}
		if err := limiter.WaitN(ctx, max(size, minMessageCostBytes)); err != nil {
			return err
		}
	}
}

func (c *Client) handleResponse(index int, source *connection, response *api.ClientResponse) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(source.abandonedIDs, response.Id)
	delete(source.changeWaits, response.Id)
	if call, found := source.calls[response.Id]; found {
		delete(source.calls, response.Id)
		call <- response
	}
	if readiness := response.Readiness; readiness != nil {
		now := time.Now()
		if source.readiness == nil {
			source.firstReadHeight = readiness.ReadHeight
		}
		// A manager may have dropped the commands that it received while it was not ready.
		if readiness.Ready && source.readiness != nil && !source.readiness.Ready && now.Sub(source.resentAt) >= minResendDelay {
			source.resentAt = now
			c.sendCommands(source.stream, c.outbox.listUnresolved())
		}
		if source.readiness, source.readinessAt = readiness, now; !readiness.Ready {
			source.notReadyError = errors.New("says that it is not ready: " + link.QuoteRemoteText(readiness.Reason))
		}
		c.notifyChanged()
	}
	c.recordExecutedClaims(index, response.ExecutedCommands)
}

var errErrorResponse = errors.New("responded with the error")

// callManager sends request to manager index, and returns its response. It waits for the first attempt to connect,
// and fails at once if that has failed. It sets request.Id and request.CanceledIds.
func (c *Client) callManager(ctx context.Context, current *epoch, index int, request *api.ClientRequest) (*api.ClientResponse, error) {
	var target *connection
	var sendError error
	responses := make(chan *api.ClientResponse, 1)
	err := c.waitUntil(ctx, func() bool {
		if target, sendError = current.connections[index], current.dialErrors[index]; target == nil {
			return !errors.Is(sendError, errConnecting) || current != c.epoch
		}
		c.lastRequestID++
		request.Id, request.CanceledIds = c.lastRequestID, nil
		sendError = target.registerCall(request, responses)
		return true
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errConnecting, err)
	}
	if target == nil || sendError != nil {
		return nil, sendError
	}
	target.stream.Send(request)
	select {
	case response, ok := <-responses:
		if !ok {
			return nil, target.failure
		}
		if response.Error != "" {
			return nil, fmt.Errorf("%w %s", errErrorResponse, link.QuoteRemoteText(response.Error))
		}
		return response, nil
	case <-ctx.Done():
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if target.calls[request.Id] != nil {
			delete(target.calls, request.Id)
			target.abandonedIDs[request.Id] = struct{}{}
		}
		return nil, context.Cause(ctx)
	}
}

// disconnectManager ends the stream to manager index, if there is one.
func (c *Client) disconnectManager(current *epoch, index int, reason error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if target := current.connections[index]; target != nil {
		target.fail(reason)
	}
}

// attempt is the result of one attempt to get a value from a manager.
type attempt[T any] struct {
	index int
	value T
	err   error
}

// retryRequest calls request on a new goroutine, with backoff, until it succeeds or ctx ends. It sends each result
// on the channel attempts.
func retryRequest[T any](ctx context.Context, index int, attempts chan<- attempt[T], request func() (T, error)) {
	go func() {
		for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
			value, err := request()
			if ctx.Err() != nil {
				return
			}
			select {
			case attempts <- attempt[T]{index, value, err}:
			case <-ctx.Done():
				return
			}
			if err == nil || wait.Sleep(ctx, delay) != nil {
				return
			}
		}
	}()
}
