package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
)

const (
	// clientTimeout is shorter than the outages of the schedule, so that they produce refused and unknown outcomes.
	clientTimeout = 700 * time.Millisecond
	maxBurstSize  = 6
)

// recorder runs the clients, and writes what they send and get to the record.
type recorder struct {
	// sendsLargeCommands makes the sessions enlarge one command in largeCommandInterval.
	sendsLargeCommands atomic.Bool

	// waits counts the commands without a final outcome.
	waits  sync.WaitGroup
	mutex  sync.Mutex
	record *record
	// versions holds the newest version of each service that a read has shown.
	versions map[string]uint64
	// lastAcknowledged holds, by client, the send time of its newest command with a result.
	lastAcknowledged map[string]time.Duration
	lastEventNumber  uint64
}

func (r *recorder) getTime() time.Duration { return time.Since(r.record.Start) }

func (r *recorder) updateRecord(update func(*record)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(r.record)
}

func (r *recorder) getVersion(service string) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.versions[service]
}

func (r *recorder) submitCommand(name string, session *client.Client, operations []operation) (*command, *client.Pending) {
	converted := make([]*api.Operation, len(operations))
	for index, operation := range operations {
		converted[index] = operation.convertToAPI()
	}
	sent := &command{Client: name, Operations: operations, SentAt: r.getTime(), Status: client.StatusUnknown}
	r.updateRecord(func(record *record) { record.Commands = append(record.Commands, sent) })
	return sent, session.Submit(converted...)
}

func (r *recorder) storeOutcome(sent *command, outcome client.Outcome) {
	now := r.getTime()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sent.ResolvedAt, sent.Status, sent.ID = now, outcome.Status, outcome.CommandID
	sent.Result, sent.Receipt, sent.Error = outcome.Result, outcome.Receipt, ""
	if outcome.Receipt.GetCheckpoint() == nil {
		// The checks of receipts compare checkpoints, which a result certificate lacks.
		sent.Receipt = nil
	}
	sent.WasUnknown = sent.WasUnknown || outcome.Status == client.StatusUnknown
	if outcome.Err != nil {
		sent.Error = outcome.Err.Error()
	}
	if outcome.Result != nil {
		r.lastAcknowledged[sent.Client] = max(r.lastAcknowledged[sent.Client], sent.SentAt)
	}
}

func waitForOutcome(pending *client.Pending, timeout time.Duration) client.Outcome {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return pending.Wait(ctx)
}

// runSession sends bursts of pipelined commands, open-loop, until ctx ends.
func (r *recorder) runSession(ctx context.Context, name string, session *client.Client, random *rand.Rand) {
	for count := 0; sleepFor(ctx, time.Duration(random.ExpFloat64()*float64(70*time.Millisecond))); {
		for range 1 + random.IntN(maxBurstSize) {
			count++
			operations := drawOperations(random, fmt.Sprintf("%s-%d", name, count), r.getVersion)
			if count%largeCommandInterval == 0 && r.sendsLargeCommands.Load() {
				operations = slices.Repeat(operations, largeCommandOperations/len(operations))
			}
			sent, pending := r.submitCommand(name, session, operations)
			r.waits.Go(func() {
				outcome := waitForOutcome(pending, clientTimeout)
				r.storeOutcome(sent, outcome)
				if outcome.Status == client.StatusUnknown {
					r.storeOutcome(sent, waitForOutcome(pending, longOutageDuration+recoveryTimeout))
				}
			})
		}
	}
}

// runOneShotClients starts a client for each command, and often closes it before the receipt arrives.
func (r *recorder) runOneShotClients(ctx context.Context, config client.Config, random *rand.Rand) error {
	for count := 0; sleepFor(ctx, 200*time.Millisecond); count++ {
		name := fmt.Sprintf("one-shot-%d", count)
		session, err := client.Dial(ctx, config, client.WithReadyTimeout(clientTimeout), client.WithSessionLifetime(55*time.Minute))
		if err != nil {
			return err
		}
		// The command's outcome records a missing quorum.
		_ = session.WaitUntilReady(ctx)
		sent, pending := r.submitCommand(name, session, drawOperations(random, name, r.getVersion))
		waitForOutcome(pending, time.Duration(random.Int64N(int64(10*time.Millisecond))))
		_ = session.Close()
		outcome := pending.Wait(context.Background())
		r.storeOutcome(sent, outcome)
		r.updateRecord(func(*record) { sent.IsAbandoned = outcome.Status == client.StatusUnknown })
	}
	return nil
}

// lookUpAbandoned resolves the commands of closed clients. Calls must not be concurrent.
func (r *recorder) lookUpAbandoned(ctx context.Context, reader *client.Client) {
	var unresolved []*command
	r.updateRecord(func(record *record) {
		unresolved = slices.DeleteFunc(slices.Clone(record.Commands), func(c *command) bool { return !c.IsAbandoned || c.Result != nil })
	})
	for _, sent := range unresolved {
		r.storeOutcome(sent, reader.LookUpOutcome(ctx, sent.ID))
	}
}

func (r *recorder) runReader(ctx context.Context, name string, reader *client.Client, random *rand.Rand) {
	for sleepFor(ctx, time.Duration(random.Int64N(int64(30*time.Millisecond)))) {
		service := []string{"", "", getSharedService(0), getSharedService(1), transientService}[random.IntN(5)]
		r.readServices(context.WithoutCancel(ctx), name, reader, service)
	}
}

func (r *recorder) readServices(ctx context.Context, name string, reader *client.Client, service string) {
	query := &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES}
	if service != "" {
		query = &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: service, OmitTasks: true}
	}
	observed := &read{Client: name, Service: service, StartAt: r.getTime(), Services: map[string]serviceState{}}
	result, height, err := reader.Read(ctx, query)
	observed.EndAt, observed.Height = r.getTime(), height
	if err != nil && client.GetResultCode(err) != api.ResultCode_RESULT_CODE_NOT_FOUND {
		observed.Error, observed.IsErrorUndefined = err.Error(), !errors.Is(err, client.ErrRefused)
	}
	r.updateRecord(func(record *record) {
		for _, info := range result.GetServices() {
			observed.Services[info.GetSpec().GetName()] = convertService(info)
			r.versions[info.GetSpec().GetName()] = info.Version
		}
		record.Reads = append(record.Reads, observed)
	})
}

// runMonitor follows the audit trail, cluster time and task failures. It retries a refused read in its next round.
func (r *recorder) runMonitor(ctx context.Context, reader *client.Client) {
	for sleepFor(ctx, 100*time.Millisecond) {
		_ = r.readEvents(ctx, reader)
		startAt := r.getTime()
		if info, err := reader.GetCluster(ctx); err == nil {
			sample := clockSample{StartAt: startAt, EndAt: r.getTime(), TimeMs: info.TimeMs}
			r.updateRecord(func(record *record) { record.Clocks = append(record.Clocks, sample) })
		}
		_, _ = r.readTasks(ctx, reader)
	}
}

// readEvents records the new events of all streams, up to the newest one that a query without a stream returns.
func (r *recorder) readEvents(ctx context.Context, reader *client.Client) error {
	var events []*api.Event
	query := &api.Query{AfterEvent: r.lastEventNumber}
	for _, query.Stream = range []api.EventStream{api.EventStream_EVENT_STREAM_UNSPECIFIED, api.EventStream_EVENT_STREAM_TASKS, api.EventStream_EVENT_STREAM_SCALE_DOWNS} {
		for event, err := range reader.ListEvents(ctx, query) {
			if err != nil {
				return err
			}
			events = append(events, event)
		}
		if len(events) == 0 {
			return nil
		}
		query.BeforeEvent = cmp.Or(query.BeforeEvent, events[len(events)-1].Number)
	}
	slices.SortFunc(events, func(left, right *api.Event) int { return cmp.Compare(left.Number, right.Number) })
	r.updateRecord(func(record *record) { record.Events = append(record.Events, events...) })
	r.lastEventNumber = query.BeforeEvent
	return nil
}

func (r *recorder) readTasks(ctx context.Context, reader *client.Client) ([]*api.TaskInfo, error) {
	tasks, err := reader.ListTasks(ctx, "")
	r.updateRecord(func(record *record) {
		for _, task := range tasks {
			switch task.State {
			case api.TaskState_TASK_STATE_FAILED, api.TaskState_TASK_STATE_LOST, api.TaskState_TASK_STATE_COMPLETE:
				if !slices.ContainsFunc(record.FailedTasks, func(known *api.TaskInfo) bool { return known.Id == task.Id }) {
					record.FailedTasks = append(record.FailedTasks, task)
				}
			}
		}
	})
	return tasks, err
}

// waitForReceipts waits until each session has a result for a command sent after the call.
func (r *recorder) waitForReceipts(ctx context.Context) error {
	since := r.getTime()
	return waitUntil(ctx, func() error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, name := range r.record.Sessions {
			if r.lastAcknowledged[name] < since {
				return fmt.Errorf("%s has no result for a command sent after %v", name, since)
			}
		}
		return nil
	})
}
