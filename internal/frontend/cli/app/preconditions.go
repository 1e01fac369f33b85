package app

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
)

const (
	// contentionTimeout bounds how long a command is derived anew after concurrent changes. Each failure means that a competitor has
	// applied, so no number of attempts suits every number of competitors.
	contentionTimeout = 5 * time.Minute
	// The limit of the random delay between two attempts doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = time.Second
)

// ExecuteIf is Execute for operations that were derived from the objects of preconditions, which may be nil.
func (conn *Connection) ExecuteIf(ctx context.Context, preconditions *api.Preconditions, operations ...*api.Operation) (client.Outcome, error) {
	return conn.SubmitIf(ctx, preconditions, func(ctx context.Context, supported *api.Preconditions) client.Outcome {
		return conn.Client.ExecuteOrProposeIf(ctx, supported, operations...)
	})
}

// SubmitIf is Submit that passes preconditions to send, or nil if the cluster's feature level cannot check them.
func (conn *Connection) SubmitIf(
	ctx context.Context, preconditions *api.Preconditions, send func(context.Context, *api.Preconditions) client.Outcome,
) (client.Outcome, error) {
	if preconditions.SizeVT() == 0 {
		preconditions = nil
	} else if conn.featureLevel.Load() < api.PreconditionsFeatureLevel {
		cluster, err := conn.GetCluster(ctx)
		if err != nil {
			return client.Outcome{}, err
		}
		preconditions = preconditions.RestrictToCluster(cluster)
	}
	return conn.Submit(ctx, func(ctx context.Context) client.Outcome { return send(ctx, preconditions) })
}

// RetryAfterChange calls attempt, which reads and then sends a command, again if a precondition of that command fails.
func RetryAfterChange(attempt func() error) error {
	deadline := time.Now().Add(contentionTimeout)
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		if err := attempt(); !client.IsPreconditionFailure(err) || time.Now().After(deadline) {
			return err
		}
		// The next attempt returns the error of an interruption.
		time.Sleep(rand.N(delay))
	}
}
