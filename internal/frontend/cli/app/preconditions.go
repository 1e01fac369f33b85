package app

import (
	"context"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
)

// maxCommandAttempts bounds how often a command is derived anew after concurrent changes.
const maxCommandAttempts = 10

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
	for attemptCount := 1; ; attemptCount++ {
		if err := attempt(); !client.IsPreconditionFailure(err) || attemptCount == maxCommandAttempts {
			return err
		}
	}
}
