package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
)

// Update is one verified result of a watch.
type Update struct {
	// Result is nil if Err is set.
	Result *api.QueryResult
	Height uint64
	// Err is what Read would have returned. The watch goes on after it.
	Err error
}

// Watch sends the result of query, and then each different one, until ctx ends or the client is closed. It then closes
// the channel. Results never go back in time, and a slow receiver skips some.
//
// Every result is that of a state at or after minHeight, such as the height of a command's result. While the cluster is
// below that height, Watch sends an error that matches ErrRefused. If minHeight is 0, the first result is that of Read.
func (c *Client) Watch(ctx context.Context, query *api.Query, minHeight uint64) <-chan Update {
	query = query.CloneVT()
	updates := make(chan Update)
	go func() {
		defer close(updates)
		var previous, next Update
		sendUpdate := func(update Update) {
			if !update.Result.EqualVT(previous.Result) || fmt.Sprint(update.Err) != fmt.Sprint(previous.Err) {
				previous = Update{Result: update.Result.CloneVT(), Err: update.Err}
				select {
				case updates <- update:
				case <-ctx.Done():
				case <-c.ctx.Done():
				}
			}
		}
		next.Result, next.Height, next.Err = c.readAtOrAfter(ctx, query, minHeight)
		for ctx.Err() == nil && c.ctx.Err() == nil {
			// A read that cannot have its height falls back to the newest state, which may be older.
			if next.Height != 0 && next.Height < minHeight {
				next = Update{Err: fmt.Errorf("%w: the cluster has not reached the height %d", ErrRefused, minHeight)}
			}
			sendUpdate(next)
			if next.Height == 0 && wait.Sleep(ctx, maxRetryDelay) != nil {
				return
			}
			next.Result, next.Height, next.Err = c.readChange(ctx, query, next.Height, sendUpdate)
		}
	}()
	return updates
}

func (c *Client) readAtOrAfter(ctx context.Context, query *api.Query, height uint64) (*api.QueryResult, uint64, error) {
	if height == 0 {
		return c.Read(ctx, query)
	}
	return c.readFrom(ctx, query, func(ctx context.Context, current *epoch, query *api.Query) (page, error) {
		return c.readPage(ctx, current, query, height)
	})
}

// WaitForChange waits until the result of query differs from the one at height, which an earlier read has returned, and
// then returns that of Read. It returns it, changed or not, if two managers report no change within
// api.ChangeWaitTimeout, if they no longer hold height, or if height is 0. So no manager can hide a change for long.
func (c *Client) WaitForChange(ctx context.Context, query *api.Query, height uint64) (*api.QueryResult, uint64, error) {
	if height == 0 {
		return c.Read(ctx, query)
	}
	return c.readFrom(ctx, query, func(ctx context.Context, current *epoch, query *api.Query) (page, error) {
		// The first two managers to report a change may lack a later command, which the others have acknowledged.
		c.collectChanges(ctx, current, query, height)
		return c.readFreshPage(ctx, current, query)
	})
}

// readChange is one step of Watch. Its result is newer than the one at height, but need not be fresh. If two managers
// return one result for different heights, it holds at the honest one's. sendEarlyUpdate then gets it, one round trip
// before the result at the higher of them is known.
func (c *Client) readChange(ctx context.Context, query *api.Query, height uint64, sendEarlyUpdate func(Update)) (*api.QueryResult, uint64, error) {
	if height == 0 {
		return c.Read(ctx, query)
	}
	return c.readFrom(ctx, query, func(ctx context.Context, current *epoch, query *api.Query) (page, error) {
		first, second, isChanged := c.collectChanges(ctx, current, query, height)
		changedHeight := max(first.height, second.height)
		switch isAgreed := first.withBody && first.digest == second.digest && !hasNextPage(first.body); {
		case !isChanged:
			return c.readFreshPage(ctx, current, query)
		case isAgreed && first.height == second.height:
			// The next wait compares with the state at the returned height, so equal digests alone would not do.
			return page{body: first.body, height: changedHeight}, nil
		case isAgreed:
			if result := (&api.QueryResult{}); result.UnmarshalVT(first.body) == nil && result.Code == api.ResultCode_RESULT_CODE_APPLIED {
				sendEarlyUpdate(Update{Result: result, Height: changedHeight})
			}
		}
		return c.readPage(ctx, current, query, changedHeight)
	})
}

var errNoChange = errors.New("reports no change")

// collectChanges returns the first two replies that show another result at a certified height above height.
func (c *Client) collectChanges(ctx context.Context, current *epoch, query *api.Query, height uint64) (first, second pageReply, isChanged bool) {
	startedAt, pollInterval := time.Now(), minChangePollInterval
	ctx, cancel := context.WithTimeout(ctx, api.ChangeWaitTimeout+changeWaitMargin)
	defer cancel()
	verifier, attempts := &pageRead{client: c, epoch: current}, make(chan attempt[pageReply], certificate.ManagerCount)
	request := &api.ReadRequest{Query: api.Encode(query), PinnedHeight: height, WaitForChange: true, DigestOnly: !isResultSmall(query)}
	for index := range certificate.ManagerCount {
		go func() {
			reply := pageReply{withBody: !request.DigestOnly}
			response, err := c.callManager(ctx, current, index, &api.ClientRequest{Read: request})
			if err == nil && (verifier.verifyReply(&reply, response.Read) != nil || reply.height <= height) {
				err = errNoChange
			}
			attempts <- attempt[pageReply]{index, reply, err}
		}()
	}
	var changes []pageReply
	for failureCount := 0; failureCount < certificate.Witnesses; {
		if received := <-attempts; received.err != nil {
			if failureCount++; errors.Is(received.err, errTooManyWatches) {
				pollInterval = busyChangePollInterval
			}
		} else if changes = append(changes, received.value); len(changes) == certificate.Witnesses {
			return changes[0], changes[1], true
		}
	}
	// Managers that refuse to wait must not turn the watch into a busy loop. The caller's read reports an error of ctx.
	_ = wait.Sleep(ctx, pollInterval-time.Since(startedAt))
	return pageReply{}, pageReply{}, false
}
