package worker

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/panics"
	"github.com/quorate/quorate/internal/wire/taskexec"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// What each manager can cause with offers of exec sessions. The rates exceed what an honest manager allows two keys.
const (
	maxExecSessions     = 64
	execOffersPerSecond = 50
	execBytesPerSecond  = 32 << 20
	execBurstBytes      = 1 << 20
)

// execSessions serves the operators that enter this worker's tasks. An offer is one manager's word, and causes only a connection
// to that manager. Package taskexec then verifies the operator's grant.
type execSessions struct {
	// ctx ends with Agent.Run, and with it every process of a session.
	ctx        context.Context
	server     *taskexec.Server
	allowances [certificate.ManagerCount]execAllowance
}

type execAllowance struct {
	sessions      *semaphore.Weighted
	offers, bytes *rate.Limiter
}

func (a *Agent) newExecSessions(ctx context.Context) *execSessions {
	runtime, isSupported := a.config.Driver.(taskexec.Runtime)
	if !isSupported {
		return nil
	}
	sessions := &execSessions{ctx: ctx, server: &taskexec.Server{Key: a.config.Key, Authority: execAuthority{a}, Runtime: runtime}}
	for index := range sessions.allowances {
		sessions.allowances[index] = execAllowance{
			sessions: semaphore.NewWeighted(maxExecSessions),
			offers:   rate.NewLimiter(execOffersPerSecond, maxExecSessions), bytes: rate.NewLimiter(execBytesPerSecond, execBurstBytes),
		}
	}
	return sessions
}

// acceptExecOffer never blocks, because heartbeat replies arrive on the same stream.
func (a *Agent) acceptExecOffer(index int, offerID uint64) {
	if a.execSessions == nil {
		return
	}
	allowance := &a.execSessions.allowances[index]
	if !allowance.offers.Allow() || !allowance.sessions.TryAcquire(1) {
		return
	}
	a.mutex.Lock()
	manager := a.getManager(index)
	a.mutex.Unlock()
	a.background.Go(func() {
		defer allowance.sessions.Release(1)
		err := panics.Call(func() error {
			tunnel, err := taskexec.DialTunnel(a.execSessions.ctx, a.config.Network, a.config.Key, manager, &workerpb.ExecOpening{OfferId: offerID},
				func(ctx context.Context, cost int) error { return waitForBudget(ctx, allowance.bytes, cost) })
			if err != nil {
				return err
			}
			return a.execSessions.server.Serve(tunnel)
		})
		a.config.Logger.Debug("exec stream ended", "manager", manager.Name, "error", err)
	})
}

// execAuthority implements taskexec.Authority.
type execAuthority struct{ *Agent }

func (a execAuthority) GetManagers() (*certificate.Managers, int64, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	nowMs, err := a.getMedianClock(time.Now())
	return a.guard.GetManagers(), nowMs, err
}

func (a execAuthority) CheckAccess(grant *api.ExecGrant) error {
	if a.isLogReaderRevoked(grant.OperatorKey) {
		return errors.New("the operator of the exec grant has lost its rights")
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	id := grant.Access.Task.GetId()
	// A cluster that was restored from a backup may have given the ID of a running task to another.
	if running := a.tasks[id]; running == nil || !isAssigned(a.guard.GetAssignment(), running.Identity) {
		return fmt.Errorf("task %d is no longer assigned to this worker", id)
	}
	return nil
}
