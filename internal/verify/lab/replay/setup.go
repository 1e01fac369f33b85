package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// retryUntil calls attempt until it succeeds. After timeout it returns the last error.
func retryUntil(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) error {
	deadlineContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := attempt(deadlineContext)
		if err == nil {
			return nil
		}
		if wait.Sleep(deadlineContext, retryInterval) != nil {
			return cmp.Or(ctx.Err(), fmt.Errorf("after %v: %w", timeout, err))
		}
	}
}

func waitUntilReady(ctx context.Context, waiting *client.Client) error {
	return retryUntil(ctx, setupTimeout, waiting.WaitUntilReady)
}

// enrolKeys adds the trace's operators and workers, in batches.
func (r *replay) enrolKeys(ctx context.Context) error {
	var operations []*api.Operation
	isEnrolled := map[string]bool{"": true}
	for i := range r.workload.Events {
		if name := r.workload.Events[i].Operator; !isEnrolled[name] {
			isEnrolled[name] = true
			key := r.Plan.DeriveOperatorKey(name).Public()
			// The trace's names need not be valid in the cluster, and may equal the administrator's.
			operator := &api.Operator{Name: fmt.Sprintf("lab-%d", len(operations)), Key: key[:], Role: api.Role_ROLE_ADMIN}
			operations = append(operations, &api.Operation{Kind: &api.Operation_AddOperator{AddOperator: operator}})
		}
	}
	for _, worker := range r.Plan.Fleet.ListWorkers() {
		key := r.Plan.DeriveWorkerKey(worker.Name).Public()
		operations = append(operations, BuildAddWorker(worker, key[:]))
	}
	if err := waitUntilReady(ctx, r.admin); err != nil {
		return err
	}
	// One session keeps the order of the commands, and so gives the workers the same indexes in every run.
	for group := range slices.Chunk(slices.Collect(slices.Chunk(operations, enrolmentBatchSize)), maxEnrolmentCommands) {
		pending := make([]*client.Pending, len(group))
		for index, batch := range group {
			pending[index] = r.admin.Submit(batch...)
		}
		for index, batch := range group {
			if err := r.finishEnrolment(ctx, pending[index].Wait(ctx), batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// finishEnrolment sends batch again while it is refused. outcome is that of its first attempt.
func (r *replay) finishEnrolment(ctx context.Context, outcome client.Outcome, batch []*api.Operation) error {
	if outcome.Status != client.StatusRefused {
		return outcome.Err
	}
	err := retryUntil(ctx, setupTimeout, func(ctx context.Context) error {
		if outcome = r.admin.Execute(ctx, batch...); outcome.Status == client.StatusRefused {
			return outcome.Err
		}
		return nil
	})
	return cmp.Or(err, outcome.Err)
}

// waitForWorkers returns when three managers count every worker as connected, and none is down.
func (r *replay) waitForWorkers(ctx context.Context) error {
	workerCount := uint64(len(r.Plan.Fleet.ListWorkers()))
	return retryUntil(ctx, setupTimeout, func(ctx context.Context) error {
		var counts []uint64
		for _, report := range r.admin.GetManagerStatuses(ctx) {
			counts = append(counts, report.Status.GetConnectedWorkers())
		}
		if slices.Sorted(slices.Values(counts))[certificate.ManagerCount-certificate.Quorum] < workerCount {
			return fmt.Errorf("the managers have %v of %d workers connected", counts, workerCount)
		}
		summary, err := r.readSummary(ctx)
		if err == nil && summary.DownWorkers > 0 {
			return fmt.Errorf("%d workers are down", summary.DownWorkers)
		}
		return err
	})
}

// runSetup sends the setup phase and waits until its tasks run.
func (r *replay) runSetup(ctx context.Context) error {
	if err := r.waitForWorkers(ctx); err != nil {
		return err
	}
	for _, first := range r.firstClients {
		if err := waitUntilReady(ctx, first); err != nil {
			return err
		}
	}
	r.reachStage(history.StageSetup, clock.Now())
	for _, isSecret := range []bool{true, false} {
		if err := r.sendSetupEvents(ctx, isSecret); err != nil {
			return err
		}
	}
	return r.waitUntilSettled(ctx, true)
}

// sendSetupEvents sends the secrets, or the other events. Those of one service, worker or secret go one by one.
func (r *replay) sendSetupEvents(ctx context.Context, isSecret bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxSetupRequests)
	lastDone := map[[3]string]chan history.Status{}
	for index := range r.workload.Events {
		event := &r.workload.Events[index]
		if event.Phase != trace.PhaseSetup || ctx.Err() != nil {
			break
		}
		if event.IsFault() || (event.Type == trace.TypeSecret) != isSecret {
			continue
		}
		subject := [3]string{event.Service, event.Worker, event.Name}
		if previous := lastDone[subject]; previous != nil {
			<-previous
		}
		firstOutcome, done := make(chan history.Status, 1), make(chan history.Status)
		lastDone[subject] = done
		// The first attempt is queued here, so that each client sends in trace order.
		sender := r.findClient(event)
		sender.enqueue(request{event: index, dueAt: clock.Now(), done: firstOutcome})
		group.Go(func() error {
			defer close(done)
			if <-firstOutcome != history.StatusRefused {
				return nil
			}
			return retryUntil(ctx, setupTimeout, func(context.Context) error {
				if sender.sendAndWait(index) == history.StatusRefused {
					return fmt.Errorf("event %d, a %s, is refused", index, event.Type)
				}
				return nil
			})
		})
	}
	return group.Wait()
}
