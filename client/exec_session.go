package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/taskexec"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// selectRelays returns the index of the manager with name, or all indexes if name is "".
func (c *Client) selectRelays(name string) (indexes []int, _ error) {
	var names []string
	for index, manager := range c.Trust().Current().Set().Managers {
		if names = append(names, manager.Name); name == "" || name == manager.Name {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return nil, fmt.Errorf("manager is %q, expected one of %q", name, names)
	}
	return indexes, nil
}

// runSession connects to the worker, and runs request. It sends the request once, because a command must not run twice.
func (a *execAccess) runSession(request *workerpb.ExecRequest, streams taskexec.Streams) (exitCode int, _ error) {
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	session, err := a.connectToWorker(ctx)
	if err != nil {
		return 0, err
	}
	a.mutex.Lock()
	request.Grant, a.sessions[session] = a.receipt, struct{}{}
	a.mutex.Unlock()
	defer func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		delete(a.sessions, session)
	}()
	return session.Run(a.grant, request, streams)
}

// connectToWorker uses the manager of the last session if that works, and otherwise the fastest one. The session ends with ctx.
func (a *execAccess) connectToWorker(ctx context.Context) (*taskexec.Client, error) {
	a.mutex.Lock()
	lastIndex := a.lastRelayIndex
	a.mutex.Unlock()
	if lastIndex >= 0 && len(a.relayIndexes) > 1 {
		if session, err := a.connectThrough(ctx, lastIndex, a.grant.Access.Task); err == nil {
			return session, nil
		}
	}
	attempts, cancelFunctions := make(chan attempt[*taskexec.Client], len(a.relayIndexes)), map[int]context.CancelFunc{}
	for _, index := range a.relayIndexes {
		attemptCtx, cancel := context.WithCancel(ctx)
		cancelFunctions[index] = cancel
		go func() {
			session, err := a.connectAroundCommit(attemptCtx, index)
			attempts <- attempt[*taskexec.Client]{index, session, err}
		}()
	}
	defer func() {
		for _, cancel := range cancelFunctions {
			cancel()
		}
	}()
	var problems []string
	for range a.relayIndexes {
		result := <-attempts
		if result.err == nil {
			delete(cancelFunctions, result.index)
			a.mutex.Lock()
			defer a.mutex.Unlock()
			a.lastRelayIndex = result.index
			return result.value, nil
		}
		problems = append(problems, fmt.Sprintf("%s: %v", describeManager(a.client.Trust().Current(), result.index), result.err))
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return nil, errors.New("no manager connected to the task's worker: " + strings.Join(problems, "; "))
}

// connectAroundCommit overlaps an attempt with the commit of the grant, which saves four round trips. That attempt can fail because
// the manager resolves the task in an earlier state, or because the commit takes too long, so a second one follows the grant.
func (a *execAccess) connectAroundCommit(ctx context.Context, index int) (*taskexec.Client, error) {
	select {
	case <-a.granted:
	default:
		if session, err := a.connectThrough(ctx, index, a.task); err == nil {
			return session, nil
		}
	}
	if err := a.waitForGrant(ctx); err != nil {
		return nil, err
	}
	return a.connectThrough(ctx, index, a.grant.Access.Task)
}

// connectThrough returns once the grant exists, and the other end of the session has proved the worker's key in it.
func (a *execAccess) connectThrough(ctx context.Context, index int, task *api.TaskReference) (_ *taskexec.Client, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer func() {
		if err != nil {
			cancel(err)
		}
	}()
	defer time.AfterFunc(execConnectTimeout, func() { cancel(fmt.Errorf("no session within %s", execConnectTimeout)) }).Stop()
	manager := a.client.Trust().Current().Set().Managers[index]
	tunnel, err := taskexec.DialTunnel(ctx, a.client.network, a.client.key, manager, &workerpb.ExecOpening{Task: task}, nil)
	if err != nil {
		return nil, err
	}
	session, err := taskexec.Connect(tunnel, a.key)
	if err == nil {
		err = a.waitForGrant(ctx)
	}
	if err != nil {
		return nil, err
	}
	return session, session.CheckPeer(a.grant)
}
