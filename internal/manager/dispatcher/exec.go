package dispatcher

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/taskexec"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// An exec session has its own two connections, so its data never waits in a stream with heartbeats or commands, and never
// passes a concentrator. The manager sees no grant: it relays for a key that would get one, and the worker verifies the grant.

// The shares of each operator's key.
var (
	// A session holds at most two windows of 2 MiB, which the transport's budget also counts.
	execSessionLimits = fairshare.QuotaLimits{Total: 512, KeyLimit: 32, KeyReserve: 2}
	execOpeningLimits = fairshare.RateLimits{TotalPerSecond: 200, KeyPerSecond: 20, KeyBurst: 32}
	execByteLimits    = fairshare.RateLimits{TotalPerSecond: 32 << 20, KeyPerSecond: 8 << 20, KeyBurst: 256 << 10}
)

// execCheckInterval is the time between the checks that the operator of a session still has access to its task.
const execCheckInterval = time.Second

// execRelays holds what the exec sessions of a manager share.
type execRelays struct {
	sessions        *fairshare.Quota[certificate.PublicKey]
	openings, bytes *fairshare.Rate[certificate.PublicKey]
	// offers maps each execOffer to the chan transport.Stream on which its operator waits.
	offers sync.Map
}

// execOffer asks one worker to open a stream.
type execOffer struct {
	workerKey certificate.PublicKey
	id        uint64
}

func newExecRelays(monitor *fairshare.Monitor) *execRelays {
	type key = certificate.PublicKey
	return &execRelays{
		sessions: fairshare.NewQuota[key](monitor.NewResource("exec_sessions"), execSessionLimits),
		openings: fairshare.NewRate[key](monitor.NewResource("exec_openings"), execOpeningLimits),
		bytes:    fairshare.NewRate[key](monitor.NewResource("exec_bytes"), execByteLimits),
	}
}

// ServeExec serves the Exec stream of an operator or a worker, until the session ends.
func (d *Dispatcher) ServeExec(ctx context.Context, stream transport.Stream) error {
	opening := &workerpb.ExecOpening{}
	if _, err := link.ReceiveBounded(stream, opening); err != nil {
		return err
	}
	if opening.OfferId == 0 {
		err := d.relayExecSession(ctx, stream, opening.Task)
		stream.Send(&workerpb.ExecChunk{Error: err.Error()})
		return err
	}
	answers, found := d.execRelays.offers.LoadAndDelete(execOffer{stream.PeerKey(), opening.OfferId})
	if !found {
		return errors.New("no operator waits for this exec stream")
	}
	answers.(chan transport.Stream) <- stream
	// ctx ends when the relay closes the stream.
	<-ctx.Done()
	return nil
}

// relayExecSession returns why the session has ended.
func (d *Dispatcher) relayExecSession(ctx context.Context, operator transport.Stream, task *api.TaskReference) error {
	key, relays, committed := operator.PeerKey(), d.execRelays, d.config.States.GetLatest()
	if committed == nil {
		return errors.New("this manager has no state yet")
	}
	taskID, workerIndex, err := committed.State.FindExecTask(key, task)
	if err != nil {
		return err
	}
	if err := relays.sessions.Acquire(key, 1); err != nil {
		return err
	}
	defer relays.sessions.Release(key, 1)
	if err := relays.openings.ChargeAndWait(ctx, key, 1); err != nil {
		return err
	}
	worker, err := d.callWorker(ctx, workerIndex)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(d.monitorExecAccess(ctx, key, taskID)) }()
	return taskexec.Relay(ctx, operator, worker, func(ctx context.Context, cost int) error {
		return relays.bytes.ChargeAndWait(ctx, key, float64(cost))
	})
}

// callWorker returns a new Exec stream of the worker with index.
func (d *Dispatcher) callWorker(ctx context.Context, index uint32) (transport.Stream, error) {
	worker := d.workers.find(index)
	if worker == nil {
		return nil, errors.New("the task's worker is not connected to this manager")
	}
	// The ID is no secret: the worker's key authenticates the stream.
	offer, answers := execOffer{worker.stream.PeerKey(), max(rand.Uint64(), 1)}, make(chan transport.Stream, 1)
	d.execRelays.offers.Store(offer, answers)
	worker.stream.Send(&workerpb.WorkerResponse{ExecOfferId: offer.id})
	ctx, cancel := context.WithTimeout(ctx, taskexec.OpeningTimeout)
	defer cancel()
	select {
	case stream := <-answers:
		return stream, nil
	case <-ctx.Done():
	}
	if _, isUnanswered := d.execRelays.offers.LoadAndDelete(offer); !isUnanswered {
		return <-answers, nil
	}
	return nil, fmt.Errorf("the task's worker has opened no stream within %s: it may run release 0.4.0, have too many sessions, "+
		"or lack a direct path to this manager", taskexec.OpeningTimeout)
}

// monitorExecAccess returns when key has lost its access to the task, or ctx has ended.
func (d *Dispatcher) monitorExecAccess(ctx context.Context, key certificate.PublicKey, taskID uint64) error {
	for {
		err := wait.Sleep(ctx, execCheckInterval)
		if err == nil {
			_, _, err = d.config.States.GetLatest().State.FindExecTask(key, &api.TaskReference{Id: taskID})
		}
		if err != nil {
			return err
		}
	}
}
