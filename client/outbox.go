package client

import (
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/transport"
)

var errSessionUnfinished = errors.New("earlier commands of this client still have no result, and their session is too old for more")

// outbox holds the commands that are not done. The methods in this file require Client.mutex, except runSendLoop.
type outbox struct {
	// queue holds the commands that have no sequence number, in the order of submission.
	queue []*Pending

	// The current session. Its ID is nil before the first command.
	sessionID            []byte
	sessionExpiresAtMs   int64
	acknowledgedSequence uint64
	// window holds the commands with the sequence numbers after acknowledgedSequence. The first is unresolved.
	window []*Pending
	// inFlight holds the unresolved commands of window, by ID.
	inFlight      map[certificate.Hash]*Pending
	inFlightBytes int

	clock clockFilter

	// blockedSince is when the queue last stopped for a reason other than credits. It is zero while it moves.
	blockedSince time.Time
	// backlogDeadline is until when the commands that accumulated during such a stop may wait for credits.
	backlogDeadline time.Time
	// progressAt is when window last advanced or was resent.
	progressAt  time.Time
	resendDelay time.Duration
}

func (o *outbox) listUnresolved() []*api.SignedCommand {
	commands := make([]*api.SignedCommand, 0, len(o.inFlight))
	for _, pending := range o.window {
		if pending.signed != nil {
			commands = append(commands, pending.signed)
		}
	}
	return commands
}

// sendCommands sends commands in order. maxInFlightBytes keeps each message below api.MaxMessageBytes.
func (c *Client) sendCommands(stream transport.Stream, commands []*api.SignedCommand) {
	var unreachedManagers uint32
	for index, target := range c.epoch.connections {
		if target == nil {
			unreachedManagers |= 1 << index
		}
	}
	for len(commands) > 0 {
		count := min(len(commands), maxBatchCommands)
		stream.Send(&api.ClientRequest{Commands: commands[:count], UnreachedManagers: unreachedManagers})
		commands = commands[count:]
	}
}

func (c *Client) broadcastCommands(commands []*api.SignedCommand) {
	for _, target := range c.epoch.connections {
		if target != nil {
			c.sendCommands(target.stream, commands)
		}
	}
}

func (c *Client) wakeSendLoop() {
	if len(c.outbox.queue) > 0 {
		c.sendSignal.Notify()
	}
}

// runSendLoop is the only goroutine that gives commands sequence numbers, so they leave in order. A batch is
// whatever was submitted while it signed the previous one.
func (c *Client) runSendLoop() {
	timer := time.NewTimer(sendLoopInterval)
	for {
		select {
		case <-c.sendSignal:
		case <-timer.C:
		case <-c.ctx.Done():
			return
		}
		c.mutex.Lock()
		now := time.Now()
		c.resendStalled(now)
		batch, commands := c.takeBatch(now)
		scope := certificate.CommandScope(c.epoch.trust.ClusterID())
		if len(c.outbox.queue)+len(c.outbox.window) > 0 {
			timer.Reset(sendLoopInterval)
		}
		c.mutex.Unlock()
		if len(batch) == 0 {
			continue
		}

		for _, command := range commands {
			command.Signature = c.key.Sign(scope, command.Command)
		}

		c.mutex.Lock()
		for index, pending := range batch {
			if !pending.isResolved() {
				pending.signed = commands[index]
			}
		}
		c.broadcastCommands(commands)
		c.wakeSendLoop()
		pause := c.outbox.computeBatchingPause(len(batch), now)
		c.mutex.Unlock()
		time.Sleep(pause)
	}
}

// computeBatchingPause returns how long runSendLoop collects commands after a batch of batchSize. A manager
// verifies the signatures of one message together, at about half the cost. Only a client with many commands in flight
// pauses, and for a small part of their latency.
func (o *outbox) computeBatchingPause(batchSize int, now time.Time) time.Duration {
	if len(o.inFlight) < minBatchingCommands || batchSize == maxBatchCommands {
		return 0
	}
	return min(now.Sub(o.window[0].submittedAt)/batchingPauseDivisor, maxBatchingPause)
}

// takeBatch moves commands from the queue to the window, and returns them without signatures. It refuses the queued
// commands that may wait no longer.
func (c *Client) takeBatch(now time.Time) (batch []*Pending, commands []*api.SignedCommand) {
	o := &c.outbox
	if len(o.queue) == 0 {
		o.blockedSince, o.backlogDeadline = time.Time{}, time.Time{}
		return nil, nil
	}
	if !c.waitForCredits && !o.backlogDeadline.IsZero() {
		// Each stop renews backlogDeadline, but a command waits only for one stop and one backlog.
		maxWait := 2 * c.readyTimeout
		if count := o.countOverdue(now, maxWait); count > 0 {
			c.refuseQueued(count, fmt.Errorf("%w: the command has waited for credits for %s", ErrOverloaded, maxWait))
		}
	}
	granted, ready := c.epoch.getSendGrant(now)
	if !ready || !o.clock.acceptClock(granted.clockMs, now) || !c.prepareSession(granted.clockMs) {
		c.refuseOverdue(now, ready)
		return nil, nil
	}
	if !o.blockedSince.IsZero() {
		o.blockedSince, o.backlogDeadline = time.Time{}, now.Add(c.readyTimeout)
	}
	for len(o.queue) > 0 && len(batch) < maxBatchCommands {
		if len(o.inFlight) >= granted.credits || len(o.window) >= api.MaxUnacknowledgedCommands || o.inFlightBytes >= maxInFlightBytes {
			if !c.waitForCredits && !now.Before(o.backlogDeadline) {
				c.refuseQueued(len(o.queue), fmt.Errorf("%w: %d commands of %d bytes have no result yet, and the managers grant %d credits",
					ErrOverloaded, len(o.inFlight), o.inFlightBytes, granted.credits))
			}
			break
		}
		pending := o.queue[0]
		o.queue[0], o.queue = nil, o.queue[1:]
		batch, commands = append(batch, pending), append(commands, c.sequenceCommand(pending, granted.clockMs, now))
	}
	if len(o.queue) == 0 {
		o.backlogDeadline = time.Time{}
	}
	return batch, commands
}

// prepareSession reports whether there is a session that takes new commands. Only sequence numbers order commands, so
// a new session starts only when the old one has none in flight. From half of its lifetime on, that happens at the
// first such moment. From three quarters on, new commands wait for it.
func (c *Client) prepareSession(clockMs int64) bool {
	o := &c.outbox
	remainingMs, lifetimeMs := o.sessionExpiresAtMs-clockMs, c.sessionLifetime.Milliseconds()
	if len(o.window) > 0 {
		return remainingMs > lifetimeMs/4
	}
	// The upper bound covers clocks that were set back: the cluster would hold the session to be in the future.
	if o.sessionID == nil || remainingMs <= lifetimeMs/2 || remainingMs > api.MaxSessionLifetime.Milliseconds() {
		o.sessionID, o.sessionExpiresAtMs, o.acknowledgedSequence = make([]byte, 16), clockMs+lifetimeMs, 0
		rand.Read(o.sessionID)
	}
	return true
}

// sequenceCommand gives pending the next sequence number of the session, and returns its command, not yet signed.
func (c *Client) sequenceCommand(pending *Pending, clockMs int64, now time.Time) *api.SignedCommand {
	o := &c.outbox
	if len(o.window) == 0 {
		o.progressAt, o.resendDelay = now, minResendDelay
	}
	o.window = append(o.window, pending)
	clusterID, signer := c.epoch.trust.ClusterID(), c.key.Public()
	encoded := api.Encode(&api.Command{
		ClusterId:            clusterID[:],
		SignerKey:            signer[:],
		SessionId:            o.sessionID,
		SessionExpiresAtMs:   o.sessionExpiresAtMs,
		Sequence:             o.acknowledgedSequence + uint64(len(o.window)),
		AcknowledgedSequence: o.acknowledgedSequence,
		DeadlineAtMs:         min(clockMs+c.commandLifetime.Milliseconds(), o.sessionExpiresAtMs),
		Operations:           pending.content.Operations,
		Preconditions:        pending.content.Preconditions,
		SignedAtMs:           lo.Ternary(pending.content.SignedAtMs == timeOfSigning, clockMs, 0),
	})
	pending.id, pending.size, pending.epoch = certificate.HashCommand(encoded), len(encoded), c.epoch.trust.Current().Epoch()
	o.inFlight[pending.id] = pending
	o.inFlightBytes += pending.size
	return &api.SignedCommand{Command: encoded}
}

// refuseOverdue refuses the commands that have waited for the ready timeout since the queue stopped.
func (c *Client) refuseOverdue(now time.Time, ready bool) {
	o := &c.outbox
	if o.blockedSince.IsZero() {
		o.blockedSince = now
	}
	if now.Sub(o.blockedSince) < c.readyTimeout {
		return
	}
	count := o.countOverdue(now, c.readyTimeout)
	switch {
	case ready && !o.clock.jumpedAt.IsZero():
		c.refuseQueued(count, errClockJumped)
	case ready:
		c.refuseQueued(count, errSessionUnfinished)
	case count > 0:
		c.refuseQueued(count, c.epoch.explainUnready(now))
	}
}

// countOverdue returns the number of queued commands that have waited for at least timeout.
func (o *outbox) countOverdue(now time.Time, timeout time.Duration) (count int) {
	for count < len(o.queue) && now.Sub(o.queue[count].submittedAt) >= timeout {
		count++
	}
	return count
}

// refuseQueued refuses the first count queued commands.
func (c *Client) refuseQueued(count int, cause error) {
	o, outcome := &c.outbox, newRefusedOutcome(cause)
	for _, pending := range o.queue[:count] {
		pending.resolve(outcome)
	}
	clear(o.queue[:count])
	o.queue = o.queue[count:]
}

// resendStalled resends the window if its first command has had no result for resendDelay, beyond the time that a slow
// link takes to upload it.
func (c *Client) resendStalled(now time.Time) {
	o := &c.outbox
	if len(o.window) == 0 || now.Sub(o.progressAt) < o.resendDelay+time.Duration(o.inFlightBytes)*time.Second/slowUploadBytesPerSecond {
		return
	}
	o.progressAt, o.resendDelay = now, min(2*o.resendDelay, maxResendDelay)
	c.broadcastCommands(o.listUnresolved())
	c.lookupSignal.Notify()
}

// resolveSent gives a command of the window its result, unless it has one.
func (c *Client) resolveSent(pending *Pending, outcome Outcome) {
	if pending.isResolved() {
		return
	}
	o := &c.outbox
	pending.resolve(outcome)
	delete(o.inFlight, pending.id)
	o.inFlightBytes -= pending.size
	for len(o.window) > 0 && o.window[0].isResolved() {
		o.window[0], o.window = nil, o.window[1:]
		o.acknowledgedSequence++
		o.progressAt, o.resendDelay = outcome.ResolvedAt, minResendDelay
	}
	c.wakeSendLoop()
}

// abandonSession ends the session, and its unresolved commands as unknown.
func (c *Client) abandonSession(cause error) {
	for _, pending := range c.outbox.inFlight {
		c.resolveSent(pending, newUnknownOutcome(pending.id, cause))
	}
	c.outbox.sessionID = nil
}
