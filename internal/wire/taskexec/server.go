package taskexec

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// Authority is what a worker has verified of its cluster.
type Authority interface {
	// GetManagers returns the current manager set and a time between the clocks of two honest managers. It fails without a lease.
	GetManagers() (_ *certificate.Managers, nowMs int64, _ error)
	// CheckAccess fails if the operator of grant has lost its rights, or if the worker's assignment lacks the task.
	CheckAccess(grant *api.ExecGrant) error
}

// Server is the worker's end of all sessions.
type Server struct {
	Key       *certificate.PrivateKey
	Authority Authority
	Runtime   Runtime

	mutex sync.Mutex
	// usedGrants holds the expiry of each grant that has started its process, by the hash of its result.
	usedGrants map[certificate.Hash]int64
}

// Serve runs the session in tunnel, and closes it. No process of the session is left when it returns.
func (s *Server) Serve(tunnel *Tunnel) error {
	defer tunnel.Close()
	timer := time.AfterFunc(requestTimeout, func() { tunnel.cancel(fmt.Errorf("no request within %s", requestTimeout)) })
	defer timer.Stop()
	c, err := secureTunnel(tunnel, s.Key, func(t *Tunnel, config *tls.Config) *tls.Conn { return tls.Server(t, config) })
	if err != nil {
		return err
	}
	request := &workerpb.ExecRequest{}
	if err := c.receiveMessage(request); err != nil {
		return err
	}
	timer.Stop()
	err = s.runSession(c, request)
	if err != nil {
		timer.Reset(refusalTimeout)
		// A stream that closes may drop what it has queued, so the operator closes first.
		if c.sendMessage(&workerpb.ExecOutput{Error: err.Error()}) == nil {
			<-tunnel.ctx.Done()
		}
	}
	return err
}

// runSession returns nil once the operator has been sent the exit code and has closed the tunnel.
func (s *Server) runSession(c *connection, request *workerpb.ExecRequest) error {
	grant, err := s.acceptGrant(request.Grant, c.peerKey)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(c.tunnel.ctx)
	defer cancel(nil)
	go func() { cancel(s.monitorGrant(ctx, c, grant)) }()
	process, err := s.startProcess(ctx, grant.Access, request)
	if err != nil {
		return err
	}
	// These goroutines can be blocked in the tunnel, whose end follows the return of this function.
	go func() { cancel(receiveInput(ctx, c, process)) }()
	exited := make(chan struct{})
	go func() {
		if err := sendOutput(ctx, c, process); err != nil {
			cancel(err)
		} else {
			close(exited)
		}
	}()
	<-ctx.Done()
	closeErr := process.Close()
	select {
	case <-exited:
		return nil
	default:
		return errors.Join(context.Cause(ctx), closeErr)
	}
}

// acceptGrant returns the grant of receipt, if it lets clientKey begin a session now.
func (s *Server) acceptGrant(receipt *api.Receipt, clientKey certificate.PublicKey) (*api.ExecGrant, error) {
	managers, nowMs, err := s.Authority.GetManagers()
	if err != nil {
		return nil, err
	}
	grant, err := s.verifyGrant(receipt, managers, clientKey)
	if err != nil {
		return nil, err
	}
	if err := s.checkGrant(grant, nowMs); err != nil {
		return nil, err
	}
	if grant.Access.Port != 0 {
		return grant, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The median of the managers' clocks can go back a little.
	maps.DeleteFunc(s.usedGrants, func(_ certificate.Hash, expiresAtMs int64) bool {
		return expiresAtMs+usedGrantRetention.Milliseconds() < nowMs
	})
	id := certificate.HashTagged("quorate/exec-grant/v1", receipt.Result)
	if _, isUsed := s.usedGrants[id]; isUsed || grant.Access.IsRenewal {
		return nil, errors.New("the exec grant is a renewal, or has already started its process")
	}
	if s.usedGrants == nil {
		s.usedGrants = map[certificate.Hash]int64{}
	}
	s.usedGrants[id] = grant.ExpiresAtMs
	return grant, nil
}

// verifyGrant returns the grant of receipt, if managers have certified it for this worker and clientKey.
func (s *Server) verifyGrant(receipt *api.Receipt, managers *certificate.Managers, clientKey certificate.PublicKey) (*api.ExecGrant, error) {
	if receipt.GetResultCertificate() != nil {
		// Such a certificate would carry a grant into a later epoch.
		return nil, errors.New("the receipt of the exec grant has no checkpoint")
	}
	result, err := managers.VerifyReceipt(receipt)
	if err != nil {
		return nil, fmt.Errorf("exec grant: %w", err)
	}
	grant, workerKey := result.ExecGrant, s.Key.Public()
	switch {
	case result.Code != api.ResultCode_RESULT_CODE_APPLIED || grant.GetAccess() == nil:
		return nil, errors.New("the receipt has no exec grant")
	case !bytes.Equal(grant.WorkerKey, workerKey[:]):
		return nil, errors.New("the exec grant is for another worker")
	case !bytes.Equal(grant.Access.ClientKey, clientKey[:]):
		return nil, fmt.Errorf("the exec grant is for another client key than %s", clientKey)
	}
	return grant, nil
}

func (s *Server) checkGrant(grant *api.ExecGrant, nowMs int64) error {
	if nowMs >= grant.ExpiresAtMs {
		return fmt.Errorf("the exec grant expired %d ms ago", nowMs-grant.ExpiresAtMs)
	}
	return s.Authority.CheckAccess(grant)
}

// monitorGrant returns when the session has lost its authorization, or ctx has ended.
func (s *Server) monitorGrant(ctx context.Context, c *connection, grant *api.ExecGrant) error {
	for {
		if err := wait.Sleep(ctx, checkInterval); err != nil {
			return err
		}
		managers, nowMs, err := s.Authority.GetManagers()
		if err != nil {
			return err
		}
		// An invalid renewal may be of the previous epoch. It extends nothing, and the next one arrives in time.
		if receipt := c.tunnel.takeRenewal(); receipt != nil {
			if renewal, err := s.verifyGrant(receipt, managers, c.peerKey); err == nil && extendsGrant(renewal, grant) {
				grant = renewal
			}
		}
		if err := s.checkGrant(grant, nowMs); err != nil {
			return err
		}
	}
}

// extendsGrant reports whether renewal differs from grant only by its later expiry.
func extendsGrant(renewal, grant *api.ExecGrant) bool {
	expected := grant.CloneVT()
	expected.Access.IsRenewal, expected.ExpiresAtMs = true, renewal.ExpiresAtMs
	return renewal.ExpiresAtMs > grant.ExpiresAtMs && renewal.EqualVT(expected)
}

// startProcess takes the program, the user and the port from access, so that the event of the grant describes what runs.
func (s *Server) startProcess(ctx context.Context, access *api.GrantExecAccess, request *workerpb.ExecRequest) (Process, error) {
	if access.Port != 0 {
		connection, err := s.Runtime.DialLoopback(ctx, access.Task.GetId(), uint16(access.Port))
		if err != nil {
			return nil, err
		}
		return newPortConnection(connection), nil
	}
	return s.Runtime.StartProcess(ctx, access.Task.GetId(), Command{
		Arguments: append([]string{access.Program}, request.Arguments...), Environment: request.Environment,
		User: access.User, WorkingDirectory: request.WorkingDirectory, HasInput: request.HasInput, Terminal: request.Terminal,
	})
}

// receiveInput returns only when the connection fails.
func receiveInput(ctx context.Context, c *connection, process Process) error {
	for acceptsInput := true; ; {
		input := &workerpb.ExecInput{}
		if err := c.receiveMessage(input); err != nil {
			return err
		}
		// A process may exit without reading its input. Its exit code then decides.
		acceptsInput = acceptsInput && writeData(process, input.Data) == nil
		if input.IsEnd && acceptsInput {
			_, acceptsInput = process.CloseWrite(), false
		}
		if input.Resize != nil {
			process.Resize(ctx, input.Resize)
		}
	}
}

func sendOutput(ctx context.Context, c *connection, process Process) error {
	err := process.CopyOutput(
		dataWriter{c, func(data []byte) api.Message { return &workerpb.ExecOutput{Stdout: data} }},
		dataWriter{c, func(data []byte) api.Message { return &workerpb.ExecOutput{Stderr: data} }})
	if err == nil {
		// The output also ends when Close kills the process, and is then incomplete.
		err = context.Cause(ctx)
	}
	if err == nil {
		err = c.sendMessage(&workerpb.ExecOutput{IsEnd: true})
	}
	if err != nil {
		return err
	}
	exitCode, err := process.Wait(ctx)
	if err = errors.Join(err, context.Cause(ctx)); err != nil {
		return err
	}
	return c.sendMessage(&workerpb.ExecOutput{ExitCode: new(int32(exitCode))})
}
