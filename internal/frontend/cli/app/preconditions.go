package app

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
)

const (
	// contentionTimeout bounds how long a command is derived anew after concurrent changes. Each failure means that a competitor has
	// applied, so no number of attempts suits every number of competitors.
	contentionTimeout = 5 * time.Minute
	// maxEqualAttempts is the most consecutive attempts that read the same state, which no concurrent change then explains. It exceeds 2
	// because an object can change and change back.
	maxEqualAttempts = 5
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
	outcome, err := conn.Submit(ctx, func(ctx context.Context) client.Outcome { return send(ctx, preconditions) })
	if client.IsPreconditionFailure(err) {
		err = &ConflictError{ExpectedState: api.Encode(preconditions), Err: err}
	}
	return outcome, err
}

// ConflictError is a rejection that a concurrent change may have caused.
type ConflictError struct {
	// ExpectedState identifies the state from which the command was derived.
	ExpectedState []byte
	Err           error
}

func (e *ConflictError) Error() string { return e.Err.Error() }

func (e *ConflictError) Unwrap() error { return e.Err }

// RetryAfterChange calls attempt, which reads and then sends a command, again after a ConflictError.
func RetryAfterChange(attempt func() error) error {
	deadline, equalAttemptCount := time.Now().Add(contentionTimeout), 0
	var expectedState []byte
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := attempt()
		conflict, isConflict := errors.AsType[*ConflictError](err)
		if !isConflict {
			return err
		}
		if !bytes.Equal(conflict.ExpectedState, expectedState) {
			expectedState, equalAttemptCount = conflict.ExpectedState, 0
		}
		if equalAttemptCount++; equalAttemptCount == maxEqualAttempts || time.Now().After(deadline) {
			return err
		}
		// The next attempt returns the error of an interruption.
		time.Sleep(rand.N(delay))
	}
}
