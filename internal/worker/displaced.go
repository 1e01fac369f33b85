package worker

import (
	"context"
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
)

// A displaced agent may still run tasks that the assignment has. It keeps asking for that assignment, and stops each when it is omitted.
// It never takes the key back, because it may be the outdated clone of a machine.

// displacedAgentFeatureLevel is the first level at which all managers know AgentDescription.is_displaced.
const displacedAgentFeatureLevel = 5

// followAssignmentAsDisplaced returns when no task runs, or ctx ends.
func (a *Agent) followAssignmentAsDisplaced(parent context.Context) {
	ctx, cancel := context.WithCancel(parent)
	var streams sync.WaitGroup
	defer streams.Wait()
	defer cancel()
	a.mutex.Lock()
	trust := a.trust
	a.mutex.Unlock()
	streams.Go(func() {
		link.Maintain(ctx, link.Config{
			Network: a.config.Network, Channel: transport.ChannelWorker, Trust: trust, Serve: a.requestRefusal,
			GetKey: func() *certificate.PrivateKey { return a.config.Key },
			SaveTrust: func(trust *certificate.Trust) error {
				a.enterEpoch(ctx, trust)
				return nil
			},
		})
	})
	for wait.Sleep(ctx, displacedPollInterval) == nil {
		if a.stopReplacedTasks(ctx, time.Now()) == 0 {
			return
		}
	}
}

// requestRefusal stores the assignment that manager index sends with its refusal, and then waits for the next turn.
func (a *Agent) requestRefusal(ctx context.Context, _ *certificate.Managers, index int, stream transport.Stream) {
	requestedAt, response := time.Now(), &workerpb.WorkerResponse{}
	stream.Send(&workerpb.WorkerRequest{Agent: &workerpb.AgentDescription{InstanceId: a.description.InstanceId, IsDisplaced: true}})
	timeout := time.AfterFunc(displacedResponseTimeout, stream.Close)
	_, err := link.ReceiveBounded(stream, response)
	if timeout.Stop(); err == nil && response.AssignmentUpdate != nil {
		a.mutex.Lock()
		a.refusals[index] = guard.Refusal{Update: response.AssignmentUpdate, RequestedAt: requestedAt}
		a.mutex.Unlock()
	}
	stream.Close()
	_ = wait.Sleep(ctx, displacedPollInterval)
}

// retireDisplacedAgent stops the tasks of an agent whose streams have closed at endedAt, as far as the managers allow.
func (a *Agent) retireDisplacedAgent(ctx context.Context, endedAt time.Time) {
	remainingCount := a.stopReplacedTasks(ctx, endedAt)
	a.mutex.Lock()
	// The tasks that a copy on the same machine has adopted are the original's.
	mayFollow := !a.hasMoved && a.getFeatureLevel() >= displacedAgentFeatureLevel
	a.mutex.Unlock()
	switch {
	case remainingCount == 0:
	case mayFollow:
		a.config.Logger.Error("another agent has taken this worker's key; this one only stops its tasks when the cluster no longer assigns them. "+
			"If the other is a copy, stop it and restart this one", "task_count", remainingCount)
		a.followAssignmentAsDisplaced(ctx)
	default:
		a.config.Logger.Error("no certificate allows this agent to stop its tasks, so they keep running until this machine "+
			"joins under another name, or an agent with --stop-tasks-on-exit has run", "task_count", remainingCount)
	}
}
