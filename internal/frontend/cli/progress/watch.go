package progress

import (
	"cmp"
	"context"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
)

// watchQuery returns a function that gives the results of query since the last command of conn, one for each call.
// It repeats the last one after maxObservationInterval. The watch lasts as long as the context of the first call.
func watchQuery(conn *app.Connection, query *api.Query) func(context.Context) (*api.QueryResult, error) {
	var updates <-chan client.Update
	var latest client.Update
	return func(ctx context.Context) (*api.QueryResult, error) {
		var repeat <-chan time.Time
		if updates != nil {
			repeat = time.After(maxObservationInterval)
		} else {
			updates = conn.Client.Watch(ctx, query, getWatchHeight(conn))
		}
		select {
		case latest = <-updates:
		case <-repeat:
		}
		return latest.Result, cmp.Or(latest.Err, ctx.Err())
	}
}

// getWatchHeight returns the height of a command that has just applied. Later it returns 0, because the managers soon
// discard that state.
func getWatchHeight(conn *app.Connection) uint64 {
	if conn.Applied == nil || time.Since(conn.Applied.ResolvedAt) > maxObservationInterval {
		return 0
	}
	return conn.Applied.Result.GetHeight()
}
