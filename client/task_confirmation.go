package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// TaskConfirmationFeatureLevel is the lowest feature level at which every manager serves ConfirmTasks.
const TaskConfirmationFeatureLevel = 5

// ConfirmTasks returns nil if each task that is running in service, according to the cluster state, was still running after
// the call began. A read cannot show that, because it reports a task as running while its worker is disconnected but not yet down.
// Two managers must confirm it. Otherwise the error matches ErrRefused, and names a worker.
func (c *Client) ConfirmTasks(ctx context.Context, service string) error {
	return c.retryInEpoch(ctx, func(ctx context.Context, current *epoch) error {
		ctx, cancel := context.WithTimeoutCause(ctx, c.readyTimeout, errReadyTimeout)
		defer cancel()
		attempts := make(chan attempt[bool], certificate.ManagerCount)
		var problems [certificate.ManagerCount]error
		for index := range problems {
			go func() {
				response, err := c.callManager(ctx, current, index, &api.ClientRequest{ConfirmTasksOf: service})
				if err == nil && !response.TasksConfirmed {
					err = errors.New("responded without a confirmation")
				}
				attempts <- attempt[bool]{index: index, err: err}
			}()
		}
		for confirmationCount, failureCount := 0, 0; failureCount < certificate.Quorum; {
			received := <-attempts
			if problems[received.index] = received.err; received.err != nil {
				failureCount++
			} else if confirmationCount++; confirmationCount == certificate.Witnesses {
				return nil
			}
		}
		summary := fmt.Sprintf("fewer than %d managers confirm that the tasks of service %q are running", certificate.Witnesses, service)
		refusal := newQuorumError(summary, current.trust.Current(), problems)
		if ctx.Err() == nil {
			return refusal
		}
		return joinCause(refusal, context.Cause(ctx))
	})
}
