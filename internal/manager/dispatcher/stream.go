package dispatcher

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/coroutine"
	"github.com/quorate/quorate/internal/wire/delta"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/trunk"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// sender is the manager's end of a worker's own connection, or of its stream on a trunk.
type sender interface {
	PeerKey() certificate.PublicKey
	Send(message api.Message)
	Close()
}

// workerStream is the stream of one worker, in one epoch.
type workerStream struct {
	stream sender
	// trunkStream is nil if the worker has its own connection.
	trunkStream *trunk.Stream
	index       uint32
	epoch       uint64
	relays      relayTable
	probes      confirmationProbes
	// endEpoch ends the stream after a reconfiguration.
	endEpoch func(*certificate.Trust)
	// instanceID is that of the workerpb.AgentDescription.
	instanceID uint64
	// predatesStores is the result of that function for the description.
	predatesStores bool
	// openedAt is set before the stream is registered. lastHeartbeatOffset is the time.Duration from then to its last heartbeat, or 0.
	openedAt            time.Time
	lastHeartbeatOffset atomic.Int64
	// firstHeartbeatNumber is set before the stream is registered.
	firstHeartbeatNumber uint64
	lastHeartbeatNumber  atomic.Uint64
	// These belong to the stream's session. See collectAssignmentCredit.
	creditedChangeCounter, creditedTaskID uint64

	// unreadDirectoryRequest waits for a builder, and directoryRequest for its turn at the rates.
	unreadDirectoryRequest, directoryRequest atomic.Pointer[workerpb.DirectoryRequest]
	// earlyRead is the read that waits for the next read wait, and queuedRead the one that has passed the read wait
	// and waits for the pacer.
	earlyRead, queuedRead atomic.Pointer[workerpb.Heartbeat]

	sendMutex sync.Mutex
	deltaBase delta.Base
	// sentSpecs is nil before the first assignment update.
	sentSpecs specSet
	// sentChangeCounter is that of the last assignment update, previousChangeCounter that of the assignment sent before
	// it, and acknowledgedChangeCounter the highest in the worker's statuses.
	sentChangeCounter, previousChangeCounter, acknowledgedChangeCounter uint64
	// startedChangeCounter is that of the last status that had has_started_all, and lastStartedTaskID is the highest in
	// the statuses.
	startedChangeCounter, lastStartedTaskID uint64
	// lastTaskID is the highest task ID that an assignment update has carried or that the worker has started.
	lastTaskID uint64
	// isPushHeld is set while a push waits for an acknowledgement.
	isPushHeld bool
	// isPushPaused is set while large assignment updates have exceeded the rate at which the worker reads them.
	isPushPaused bool
	// isFirstPushQueued is set while pushFirstAssignment runs.
	isFirstPushQueued bool
}

// errNewerStream ends a superseded stream, which must not overwrite the complete status of its successor.
var errNewerStream = errors.New("the worker has opened a newer stream")

// ServeWorker admits the worker of stream and handles its requests, until the stream ends. A manager with concentrators
// refers the worker to those instead.
func (d *Dispatcher) ServeWorker(ctx context.Context, stream *link.ServerStream) error {
	status := d.config.GetStatus()
	served := d.newSession(ctx, &workerStream{stream: stream, epoch: status.Trust.Current().Epoch(), endEpoch: stream.EndEpoch})
	defer served.close()
	err := stream.AcceptWith(status.Trust, func(hello *streampb.Hello, welcome *streampb.Welcome) error {
		if err := stream.BindKey(status.Trust.Current(), status.Keys.Signing, welcome); err != nil {
			return err
		}
		d.waitForSnapshot(ctx)
		if err := d.referToConcentrators(stream.PeerKey(), hello, welcome); err != nil {
			return err
		}
		return served.authorize()
	})
	if err != nil {
		return err
	}
	d.directStreamCount.Add(1)
	defer d.directStreamCount.Add(-1)
	receiver := newWorkerReceiver(served)
	handleRequest := func() { err = served.handleRequest() }
	for err == nil {
		err = stream.Receive(receiver)
		if err == nil && !served.isAdmitted {
			err = served.admit()
		}
		if err == nil {
			coroutine.RunJob(handleRequest)
		}
		if err == nil && served.chargeTime() {
			err = served.waitForShare()
		}
	}
	return err
}
