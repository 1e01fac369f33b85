package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/taskexec"
)

const (
	// An exec grant lasts 60 s, so a session survives the loss of one renewal.
	execRenewalInterval = 20 * time.Second
	execRetryInterval   = time.Second
	// execGrantTimeout bounds the commit of a grant, and execConnectTimeout one attempt to reach the worker through one manager.
	execGrantTimeout   = 30 * time.Second
	execConnectTimeout = taskexec.OpeningTimeout + 2*time.Second
)

// execAccess is an exec grant with its renewals, and the sessions that use it.
type execAccess struct {
	client *Client
	key    *certificate.PrivateKey
	// task is as the caller has named it, and relayIndexes holds the managers that may relay.
	task         *api.TaskReference
	relayIndexes []int
	// ctx ends the sessions. Its cause may be the rejection of the grant or of a renewal.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// granted is closed once grant and receipt are set.
	granted chan struct{}
	grant   *api.ExecGrant

	mutex sync.Mutex
	// receipt is that of the newest grant.
	receipt  *api.Receipt
	sessions map[*taskexec.Client]struct{}
	// lastRelayIndex is the manager of the last session, or -1.
	lastRelayIndex int
}

// requestExecAccess starts to commit the grant, and to renew it until ctx ends or the caller cancels the access. It owns request.
func (c *Client) requestExecAccess(ctx context.Context, request *api.GrantExecAccess, relayName string) (*execAccess, error) {
	relayIndexes, err := c.selectRelays(relayName)
	if err != nil {
		return nil, err
	}
	a := &execAccess{
		client: c, key: certificate.GenerateKey(), task: request.Task, relayIndexes: relayIndexes,
		granted: make(chan struct{}), sessions: map[*taskexec.Client]struct{}{}, lastRelayIndex: -1,
	}
	publicKey := a.key.Public()
	request.ClientKey = publicKey[:]
	a.ctx, a.cancel = context.WithCancelCause(ctx)
	go func() {
		defer context.AfterFunc(c.ctx, func() { a.cancel(ErrClosed) })()
		a.cancel(a.maintainGrant(request))
	}()
	return a, nil
}

// maintainGrant returns why the access has ended.
func (a *execAccess) maintainGrant(request *api.GrantExecAccess) error {
	outcome := a.commitGrant(request)
	if outcome.Err != nil {
		return outcome.Err
	}
	a.grant, a.receipt = outcome.Result.ExecGrant, outcome.Receipt
	close(a.granted)
	renewal := a.grant.Access.CloneVT()
	renewal.IsRenewal = true
	for delay, renewedAt := execRenewalInterval, time.Now(); ; {
		if err := wait.Sleep(a.ctx, delay); err != nil {
			return err
		}
		outcome := a.commitGrant(renewal)
		code := GetResultCode(outcome.Err)
		isTemporary := outcome.Status != StatusRejected && !errors.Is(outcome.Err, ErrUnknownKey) ||
			code == api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED || code == api.ResultCode_RESULT_CODE_EXPIRED
		switch {
		case outcome.Err == nil:
			a.distributeRenewal(outcome.Receipt)
			delay, renewedAt = execRenewalInterval, time.Now()
		case isTemporary && time.Since(renewedAt) < 3*execRenewalInterval:
			delay = execRetryInterval
		default:
			return fmt.Errorf("renew the exec grant: %w", outcome.Err)
		}
	}
}

func (a *execAccess) commitGrant(request *api.GrantExecAccess) Outcome {
	ctx, cancel := context.WithTimeout(a.ctx, execGrantTimeout)
	defer cancel()
	for range maxAttempts {
		outcome := a.client.Execute(ctx, &api.Operation{Kind: &api.Operation_GrantExecAccess{GrantExecAccess: request}})
		// An outcome that was resolved by a read has no receipt to show to a worker.
		if outcome.Err != nil || outcome.Receipt.GetCheckpoint() != nil {
			return outcome
		}
	}
	return Outcome{Status: StatusUnknown, Err: fmt.Errorf("no receipt for the exec grant in %d attempts", maxAttempts)}
}

func (a *execAccess) distributeRenewal(receipt *api.Receipt) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.receipt = receipt
	for session := range a.sessions {
		session.Renew(receipt)
	}
}

func (a *execAccess) waitForGrant(ctx context.Context) error {
	select {
	case <-a.granted:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
