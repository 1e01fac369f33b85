package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// TaskConfirmationFeatureLevel is the lowest feature level at which every manager serves ConfirmTasks.
const TaskConfirmationFeatureLevel = 5

// ConfirmTasks returns nil if each task that is running in service, according to the cluster state, was still running after
// the call began. A read cannot show that, because it reports a task as running while its worker is disconnected but not yet down.
// Two managers must confirm it. Otherwise the error matches ErrRefused, and names a worker.
func (c *Client) ConfirmTasks(ctx context.Context, service string) error {
	_, err := c.ConfirmService(ctx, service)
	return err
}

// ConfirmService is ConfirmTasks, and also returns the published ports of service that workers do not serve. The list is the union of
// those of the two managers, so a faulty one can add an entry, but remove none.
func (c *Client) ConfirmService(ctx context.Context, service string) (unserved []*api.UnservedPort, _ error) {
	err := c.retryInEpoch(ctx, func(ctx context.Context, current *epoch) error {
		unserved = nil
		ctx, cancel := context.WithTimeoutCause(ctx, c.readyTimeout, errReadyTimeout)
		defer cancel()
		attempts := make(chan attempt[[]*api.UnservedPort], certificate.ManagerCount)
		var problems [certificate.ManagerCount]error
		for index := range problems {
			go func() {
				response, err := c.callManager(ctx, current, index, &api.ClientRequest{ConfirmTasksOf: service})
				if err == nil && !response.TasksConfirmed {
					err = errors.New("responded without a confirmation")
				}
				attempts <- attempt[[]*api.UnservedPort]{index: index, value: response.GetUnservedPorts(), err: err}
			}()
		}
		for confirmationCount, failureCount := 0, 0; failureCount < certificate.Quorum; {
			received := <-attempts
			if problems[received.index] = received.err; received.err != nil {
				failureCount++
				continue
			}
			for _, port := range received.value[:min(len(received.value), api.MaxListedUnservedPorts)] {
				if !slices.ContainsFunc(unserved, port.EqualVT) {
					unserved = append(unserved, port)
				}
			}
			if confirmationCount++; confirmationCount == certificate.Witnesses {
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
	if err != nil {
		return nil, err
	}
	return unserved, nil
}
