package client

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// ListEvents iterates over all retained events that match the filters of query, oldest first, in bounded memory.
// It ignores query.Kind and query.Limit. An error ends the iteration.
func (c *Client) ListEvents(ctx context.Context, query *api.Query) iter.Seq2[*api.Event, error] {
	return func(yield func(*api.Event, error) bool) {
		batch := &api.Query{}
		if query != nil {
			batch = query.CloneVT()
		}
		batch.Kind, batch.Limit, batch.FromOldest = api.QueryKind_QUERY_KIND_EVENTS, api.MaxQueryEvents, true
		for {
			result, _, err := c.Read(ctx, batch)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, event := range result.Events {
				if batch.AfterEvent = event.Number; !yield(event, nil) {
					return
				}
			}
			if len(result.Events) < api.MaxQueryEvents {
				return
			}
		}
	}
}

// checkEventFilters fails if events come from a cluster at feature level 1, which has ignored a filter of query.
func checkEventFilters(query *api.Query, events []*api.Event) error {
	needsLevel2 := query.BeforeEvent != 0 || query.SinceMs != 0 || query.UntilMs != 0 || query.Signer != "" || query.Action != "" ||
		query.Change != "" || query.Stream != 0 || query.FromOldest && query.Limit < api.MaxQueryEvents
	if needsLevel2 && len(events) > 0 && events[0].Stream == api.EventStream_EVENT_STREAM_UNSPECIFIED {
		return &RejectedError{Code: api.ResultCode_RESULT_CODE_INVALID, Message: "at feature level 1, events have only the filters service, worker and command"}
	}
	return nil
}

// GetEventCheckpoint returns the current heads of the event streams, with a proof for certificate.VerifyEventCheckpoint.
func (c *Client) GetEventCheckpoint(ctx context.Context) (checkpoint *api.ExportCheckpoint, err error) {
	err = c.retryInEpoch(ctx, func(ctx context.Context, current *epoch) error {
		query, result := &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENT_HISTORY}, &api.QueryResult{}
		certified, err := c.readPage(ctx, current, query, 0)
		if err != nil {
			return err
		}
		// Three equal results may be those of a lower height than the proof's.
		pinned, err := c.readPage(ctx, current, query, certified.height)
		if err != nil {
			return err
		}
		if err := result.UnmarshalVT(pinned.body); err != nil {
			return fmt.Errorf("decode the query result: %w", err)
		}
		if result.Code == api.ResultCode_RESULT_CODE_INVALID {
			return errors.New("the event history has checkpoints only from feature level 2")
		} else if result.Code != api.ResultCode_RESULT_CODE_APPLIED {
			return c.newQueryError(result)
		}
		checkpoint = &api.ExportCheckpoint{History: result.EventHistory, Proof: certified.proof, Reconfigurations: current.trust.ListReconfigurationsSince(1)}
		_, err = certificate.VerifyEventCheckpoint(current.trust, checkpoint)
		return err
	})
	if err != nil {
		return nil, err
	}
	return checkpoint, nil
}
