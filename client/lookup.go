package client

import (
	"context"
	"errors"
	"math/bits"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

var (
	errSessionExpired  = errors.New("its session has expired, so it can no longer apply, and the cluster keeps no result of it")
	errResultDiscarded = errors.New("it has executed, and the cluster has discarded its result: its events show whether it applied")
)

// recordExecutedClaims notes that manager index holds no receipts of the executed commands ids. Only a second claim
// causes a read. It requires mutex.
func (c *Client) recordExecutedClaims(index int, ids [][]byte) {
	for _, id := range ids[:min(len(ids), api.MaxUnacknowledgedCommands)] {
		if len(id) != len(certificate.Hash{}) {
			continue
		}
		if pending := c.outbox.inFlight[certificate.Hash(id)]; pending != nil {
			if pending.executedClaims |= 1 << index; pending.isWitnessedAsExecuted() {
				c.lookupSignal.Notify()
			}
		}
	}
}

func (p *Pending) isWitnessedAsExecuted() bool {
	return bits.OnesCount8(p.executedClaims) >= certificate.Witnesses
}

// runLookups resolves, through verified reads, the commands for which no receipt will come.
func (c *Client) runLookups() {
	for {
		select {
		case <-c.lookupSignal:
		case <-c.ctx.Done():
			return
		}
		var group errgroup.Group
		group.SetLimit(maxConcurrentLookups)
		for _, pending := range c.takeWitnessedCommands() {
			group.Go(func() error {
				c.lookUpResult(pending)
				return nil
			})
		}
		_ = group.Wait() // No lookup returns an error: after a failed one, the next resend renews the claims.
		c.abandonExpiredSession()
	}
}

func (c *Client) takeWitnessedCommands() (witnessed []*Pending) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, pending := range c.outbox.window {
		if !pending.isResolved() && pending.isWitnessedAsExecuted() {
			pending.executedClaims, pending.earlierClaims = 0, pending.earlierClaims|pending.executedClaims
			witnessed = append(witnessed, pending)
		}
	}
	return witnessed
}

func (c *Client) lookUpResult(pending *Pending) {
	select {
	case <-pending.done:
		return
	default:
	}
	var outcome Outcome
	switch result, err := c.GetCommandResult(c.ctx, pending.id); {
	case err == nil:
		receipt, err := c.certifyResult(c.ctx, result)
		if err != nil {
			return
		}
		outcome = newExecutedOutcome(pending.id, result, receipt)
	case GetResultCode(err) == api.ResultCode_RESULT_CODE_NOT_FOUND && bits.OnesCount8(pending.earlierClaims) >= certificate.Quorum:
		// A quorum had executed the command before this read began, so no result will ever come.
		outcome = newUnknownOutcome(pending.id, errResultDiscarded)
	default:
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.resolveSent(pending, outcome)
}

// LookUpOutcome returns the outcome of the command id, which any client may have sent, from GetCommandResult and
// InterpretResult. It has no receipt. If the read fails or finds no result, the outcome stays unknown.
func (c *Client) LookUpOutcome(ctx context.Context, id certificate.Hash) Outcome {
	result, err := c.GetCommandResult(ctx, id)
	if err != nil {
		return newFailedLookup(id, err)
	}
	return c.InterpretResult(ctx, id, result)
}

func newFailedLookup(id certificate.Hash, cause error) Outcome {
	// The read's refusal or rejection is not the command's, so it is not wrapped.
	return newUnknownOutcome(id, errors.New("the lookup was "+cause.Error()))
}

// CancelCommand makes sure that the command id, which another client has sent, does not apply after this call has
// applied. It is rejected as a conflict if the cluster still holds that command's result, and the command applied. Unless
// the client is an administrator, it affects only a command of the same key. It never affects another administrator's vote
// on a proposal.
func (c *Client) CancelCommand(ctx context.Context, id certificate.Hash) Outcome {
	return c.Execute(ctx, &api.Operation{Kind: &api.Operation_CancelCommand{CancelCommand: &api.CancelCommand{CommandId: id[:]}}})
}

// abandonExpiredSession gives up the commands in flight once certified cluster time has passed their session's expiry.
// The managers' clocks do not suffice: cluster time stands still during an outage, so the commands could still apply,
// and after those of the next session.
func (c *Client) abandonExpiredSession() {
	c.mutex.Lock()
	granted, ready := c.epoch.getGrant(time.Now())
	expiresAtMs, inFlightCount := c.outbox.sessionExpiresAtMs, len(c.outbox.inFlight)
	c.mutex.Unlock()
	if !ready || inFlightCount == 0 || granted.clockMs <= expiresAtMs {
		return
	}
	cluster, err := c.GetCluster(c.ctx)
	if err != nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cluster.TimeMs > c.outbox.sessionExpiresAtMs {
		c.abandonSession(errSessionExpired)
	}
}
