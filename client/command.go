package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// Status classifies an Outcome.
type Status string

// The statuses.
const (
	// StatusApplied means that the command is saved and has taken effect in the cluster state.
	StatusApplied Status = "applied"
	// StatusRejected means that the cluster executed the command and changed nothing.
	StatusRejected Status = "rejected"
	// StatusRefused means that the command was sent to nobody, and will never apply.
	StatusRefused Status = "refused"
	// StatusUnknown means that the command was sent and has no result yet.
	StatusUnknown Status = "unknown"
	// StatusProposed means that ExecuteOrPropose has stored the operations as a proposal, and they have not applied.
	StatusProposed Status = "proposed"
)

// Outcome is what became of a command.
type Outcome struct {
	Status Status
	// CommandID is zero for a refused command. LookUpOutcome resolves an unknown outcome by it.
	CommandID certificate.Hash
	// Result is set for an applied or rejected command.
	Result *api.Result
	// Receipt proves Result offline. It is nil after a lookup, such as LookUpOutcome, or if managers of release 0.4.0 no longer held it.
	// Receipts of one block share their Checkpoint, which must not be modified.
	Receipt *api.Receipt
	// Err is nil only for an applied command. Otherwise it is a *RejectedError or a *ProposedError, or matches ErrRefused or ErrUnknown.
	Err error
	// ResolvedAt is when the client reached the outcome, on the local clock.
	ResolvedAt time.Time
}

func newRefusedOutcome(cause error) Outcome {
	return Outcome{Status: StatusRefused, Err: wrapRefusal(cause), ResolvedAt: time.Now()}
}

func newUnknownOutcome(id certificate.Hash, cause error) Outcome {
	err := fmt.Errorf("%w: command %s has no receipt: %w", ErrUnknown, id, cause)
	return Outcome{Status: StatusUnknown, CommandID: id, Err: err, ResolvedAt: time.Now()}
}

func newExecutedOutcome(id certificate.Hash, result *api.Result, receipt *api.Receipt) Outcome {
	outcome := Outcome{Status: StatusApplied, CommandID: id, Result: result, Receipt: receipt, ResolvedAt: time.Now()}
	if result.Code != api.ResultCode_RESULT_CODE_APPLIED {
		outcome.Status, outcome.Err = StatusRejected, &RejectedError{Code: result.Code, Message: result.Message, PreconditionFailed: result.PreconditionFailed}
	}
	return outcome
}

// Pending is a submitted command.
type Pending struct {
	client *Client
	// content has only the operations, the preconditions, and timeOfSigning if the command states its time.
	content     *api.Command
	submittedAt time.Time
	// done is closed after outcome has its final value.
	done    chan struct{}
	outcome Outcome

	// id is zero until the command has a sequence number. From then on it can no longer be refused.
	id   certificate.Hash
	size int
	// epoch is the client's epoch when the command got its sequence number. No earlier set can have executed it.
	epoch uint64
	// signed is set from the first send until the command is resolved.
	signed *api.SignedCommand
	// executedClaims has bit i set if manager i has said that the command was executed, since the last lookup.
	// earlierClaims holds the claims before that.
	executedClaims, earlierClaims uint8
}

// Submit queues a command whose operations apply atomically, and returns at once. Commands apply in the order of the
// calls. The caller must not modify operations until the command is done.
func (c *Client) Submit(operations ...*api.Operation) *Pending { return c.SubmitIf(nil, operations...) }

// SubmitIf is Submit for operations that the caller has derived from a read. The command is rejected, with
// RejectedError.PreconditionFailed, if an object of preconditions has changed since. Unless preconditions is nil, it needs
// feature level 4.
func (c *Client) SubmitIf(preconditions *api.Preconditions, operations ...*api.Operation) *Pending {
	content := &api.Command{Operations: operations, Preconditions: preconditions}
	if slices.ContainsFunc(operations, hasSchedule) {
		content.SignedAtMs = timeOfSigning
	}
	return c.queueCommand(content, checkContent(content))
}

// queueCommand refuses the command if err is set.
func (c *Client) queueCommand(content *api.Command, err error) *Pending {
	pending := &Pending{client: c, content: content, submittedAt: time.Now(), done: make(chan struct{})}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.ctx.Err() != nil:
		pending.resolve(newRefusedOutcome(ErrClosed))
	case err != nil:
		pending.resolve(newRefusedOutcome(err))
	case len(c.outbox.queue) >= maxQueuedCommands:
		pending.resolve(newRefusedOutcome(fmt.Errorf("%w: %d commands wait to be sent", ErrOverloaded, maxQueuedCommands)))
	default:
		c.outbox.queue = append(c.outbox.queue, pending)
		c.wakeSendLoop()
	}
	return pending
}

// checkContent refuses what the managers would not decode. Such a command would never consume its sequence number,
// and so would block the session.
func checkContent(command *api.Command) error {
	switch size := command.SizeVT(); {
	case len(command.Operations) == 0:
		return errors.New("the command has no operations")
	case size > maxOperationBytes:
		return fmt.Errorf("%w: the operations have %d bytes, limit %d", ErrTooLarge, size, maxOperationBytes)
	case size > maxOperationFields:
		if err := api.CheckFieldCount(api.Encode(command), command, maxOperationFields); err != nil {
			return fmt.Errorf("%w: %w", ErrTooLarge, err)
		}
	}
	return nil
}

// Execute submits a command and waits for its outcome, as Pending.Wait does. It submits nothing if ctx has ended.
func (c *Client) Execute(ctx context.Context, operations ...*api.Operation) Outcome {
	return c.ExecuteIf(ctx, nil, operations...)
}

// ExecuteIf is Execute with the preconditions of SubmitIf.
func (c *Client) ExecuteIf(ctx context.Context, preconditions *api.Preconditions, operations ...*api.Operation) Outcome {
	if ctx.Err() != nil {
		return newRefusedOutcome(context.Cause(ctx))
	}
	return c.SubmitIf(preconditions, operations...).Wait(ctx)
}

// Done returns a channel that is closed when Wait has a final outcome to return.
func (p *Pending) Done() <-chan struct{} { return p.done }

// Wait returns the command's outcome. If ctx ends first, a command that has not been sent is withdrawn and refused.
// One that has been sent is reported as unknown; the client keeps resending it, and a later Wait may resolve it.
func (p *Pending) Wait(ctx context.Context) Outcome {
	select {
	case <-p.done:
		return p.outcome
	case <-ctx.Done():
	}
	c, cause := p.client, context.Cause(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if p.isResolved() {
		return p.outcome
	}
	if !p.id.IsZero() {
		if err := c.epoch.checkKeyLimit(); err != nil {
			// The command may still apply, so its error must not match a refusal.
			cause = fmt.Errorf("%s: %w", err.Error(), cause)
		}
		return newUnknownOutcome(p.id, cause)
	}
	if _, ready := c.epoch.getGrant(time.Now()); !ready {
		cause = joinCause(c.epoch.explainUnready(time.Now()), cause)
	}
	index := slices.Index(c.outbox.queue, p)
	c.outbox.queue = slices.Delete(c.outbox.queue, index, index+1)
	p.resolve(newRefusedOutcome(cause))
	return p.outcome
}

// isResolved requires Client.mutex.
func (p *Pending) isResolved() bool { return p.outcome.Status != "" }

// resolve requires Client.mutex.
func (p *Pending) resolve(outcome Outcome) {
	p.outcome, p.content, p.signed = outcome, nil, nil
	close(p.done)
}

// DryRun returns the error with which Execute would have ended, and changes nothing. It needs feature level 3.
func (c *Client) DryRun(ctx context.Context, operations ...*api.Operation) error {
	dryRun := &api.Operation{Kind: &api.Operation_DryRun{DryRun: &api.DryRun{}}}
	// The limits apply to the operations alone. They leave room for dryRun.
	refusal := cmp.Or(context.Cause(ctx), checkContent(&api.Command{Operations: operations}))
	switch outcome := c.queueCommand(&api.Command{Operations: append(slices.Clip(operations), dryRun)}, refusal).Wait(ctx); {
	case outcome.Result.GetCode() == api.ResultCode_RESULT_CODE_DRY_RUN:
		return nil
	case outcome.Status == StatusUnknown:
		// The command cannot apply, so its error must not match ErrUnknown.
		return fmt.Errorf("%w: the dry run has no result: %s", ErrRefused, outcome.Err.Error())
	default:
		return outcome.Err
	}
}
