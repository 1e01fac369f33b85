package worker

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// sentHeartbeat is a heartbeat that has no reply yet.
type sentHeartbeat struct {
	number uint64
	sentAt time.Time
	read   bool
	// followsFinalStatus is set if Agent.finalStatusSentAt was.
	followsFinalStatus bool
}

func (a *Agent) createHeartbeat(s *managerStream, read bool, now time.Time) *workerpb.Heartbeat {
	s.sendDeferredRequests()
	receiver := &a.peers[s.index]
	receiver.lastHeartbeatNumber++
	number := receiver.lastHeartbeatNumber
	s.heartbeats[number%heartbeatWindow] = sentHeartbeat{
		number: number, sentAt: now, read: read, followsFinalStatus: !a.finalStatusSentAt.IsZero(),
	}
	if s.waitingSince.IsZero() {
		s.waitingSince = now
	}
	delay := min(max(s.replyDelay, now.Sub(s.waitingSince)), maxReportedReplyDelay)
	heartbeat := &workerpb.Heartbeat{Number: number, Read: read, ReplyDelayMs: uint32(delay.Milliseconds())}
	if lacksEngine := a.launcher.traits.LacksEngine; lacksEngine != nil {
		heartbeat.LacksEngine = lacksEngine.Load()
	}
	// The end of a switch follows the acknowledgement, so it is read first.
	if switcher, isSwitcher := a.config.Driver.(driver.TunnelSwitcher); isSwitcher {
		heartbeat.IsSwitchingTunnel = switcher.IsSwitchingTunnel()
	}
	if getAppliedTunnel := a.launcher.traits.GetAppliedTunnel; getAppliedTunnel != nil {
		heartbeat.AppliedTunnel = getAppliedTunnel()
	}
	heartbeat.Problem, heartbeat.HasUnreadyRun = a.launcher.traits.GetProblem(), a.hasUnreadyRuns()
	heartbeat.UnreadyTaskIds = statepb.LimitUnreadyTasks(a.listUnreadyTasks())
	heartbeat.UnresponsiveManagers, heartbeat.IsForwarded = a.guard.GetUnresponsiveManagers(now), link.IsForwarded(s.stream)
	return heartbeat
}

// createPeriodicHeartbeat is createHeartbeat for all but the first heartbeat of a stream.
func (a *Agent) createPeriodicHeartbeat(s *managerStream, hasLease bool, now time.Time) *workerpb.Heartbeat {
	// Only the manager that claims a newer assignment is asked for it, so a false claim costs the others nothing.
	lacksAssignment := s.claimedCounter > a.guard.GetAssignment().GetChangeCounter()
	heartbeat := a.createHeartbeat(s, lacksAssignment || a.guard.NeedsRead(s.index, now), now)
	heartbeat.AcceptsPush = lacksAssignment && hasLease
	return heartbeat
}

// sendPoll sends poll on s. Polls reach each manager as often as heartbeats do, so one message carries both if s accepts that.
// The next heartbeat on s does not depend on the next poll: it follows within maxHeartbeatGap in any case.
func (a *Agent) sendPoll(s *managerStream, poll *workerpb.DirectoryRequest) {
	request := &workerpb.WorkerRequest{Directory: poll}
	if !s.acceptsPollsWithHeartbeats.Load() || poll.SizeVT() > maxCombinedPollBytes {
		s.stream.Send(request)
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if now := time.Now(); a.streams[s.index] == s && now.Sub(s.polledHeartbeatAt) >= streampb.HeartbeatInterval/2 {
		request.Heartbeat, s.polledHeartbeatAt = a.createPeriodicHeartbeat(s, a.guard.CheckLease(now) == nil, now), now
		if s.heartbeatTimer == nil {
			s.heartbeatTimer = time.AfterFunc(maxHeartbeatGap, func() { a.sendOverdueHeartbeat(s) })
		} else {
			s.heartbeatTimer.Reset(maxHeartbeatGap)
		}
	}
	s.stream.Send(request)
}

// sendOverdueHeartbeat sends the heartbeat that no poll has carried in time. Unless the path is congested, it returns s to the
// agent's timer, which costs a further heartbeat.
func (a *Agent) sendOverdueHeartbeat(s *managerStream) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if now := time.Now(); a.streams[s.index] == s && now.Sub(s.polledHeartbeatAt) >= maxHeartbeatGap {
		if s.polledHeartbeatAt = (time.Time{}); a.isCongested(s, now) {
			s.polledHeartbeatAt = now
			s.heartbeatTimer.Reset(maxHeartbeatGap)
		}
		s.stream.Send(&workerpb.WorkerRequest{Heartbeat: a.createPeriodicHeartbeat(s, a.guard.CheckLease(now) == nil, now)})
	}
}

// receiveHeartbeatReply returns the heartbeat that reply responds to. Each accepts one reply. reply may be nil.
func (a *Agent) receiveHeartbeatReply(s *managerStream, reply *workerpb.HeartbeatReply, now time.Time) (sentHeartbeat, bool) {
	slot := &s.heartbeats[reply.GetNumber()%heartbeatWindow]
	sent := *slot
	if sent.number == 0 || sent.number != reply.GetNumber() {
		return sentHeartbeat{}, false
	}
	*slot, a.dialErrors[s.index] = sentHeartbeat{}, nil
	s.replyDelay, s.waitingSince = now.Sub(sent.sentAt), time.Time{}
	if !sent.read {
		a.peers[s.index].recordReplyDelay(s.replyDelay, now)
	}
	if !a.isCongested(s, now) {
		s.sendDeferredRequests()
	}
	s.claimedCounter, s.clockMs, s.clockReceivedAt = reply.ChangeCounter, reply.ClockMs, now
	a.peers[s.index].featureLevel, a.peers[s.index].isOrchestrationPaused = reply.FeatureLevel, reply.IsOrchestrationPaused
	a.revocations.recordClaim(s.index, reply.RevokedAdministrators)
	a.guard.RecordHeartbeatReply(s.index, reply, sent.sentAt, now)
	if a.hasEndedRuns || !a.unreadyRunDeadline.IsZero() {
		a.requestReconcile()
	}
	if sent.followsFinalStatus {
		a.peers[s.index].hasFinalStatus = true
		a.exitAfterFinalStatus(now)
	}
	return sent, true
}

// getFeatureLevel returns the highest level that two managers, and so an honest one, have reported.
func (a *Agent) getFeatureLevel() uint32 {
	var levels [certificate.ManagerCount]uint32
	for index := range a.peers {
		levels[index] = a.peers[index].featureLevel
	}
	slices.Sort(levels[:])
	return levels[len(levels)-certificate.Witnesses]
}

// sendHeartbeats runs on the agent's timer, which also drives every retry.
func (a *Agent) sendHeartbeats() {
	a.mutex.Lock()
	if !a.running {
		a.mutex.Unlock()
		return
	}
	now := time.Now()
	leaseError := a.guard.CheckLease(now)
	if leaseError != nil {
		a.unreadyRunDeadline = time.Time{}
	}
	for _, s := range a.streams {
		if s == nil {
			continue
		}
		// In the steady state, a stream whose heartbeats travel with polls needs no other one. A congested one gets no other.
		isSteady := leaseError == nil && a.heartbeatInterval == streampb.HeartbeatInterval && a.finalStatusSentAt.IsZero()
		if s.polledHeartbeatAt.IsZero() || !isSteady && !a.isCongested(s, now) {
			s.stream.Send(&workerpb.WorkerRequest{Heartbeat: a.createPeriodicHeartbeat(s, leaseError == nil, now)})
		}
	}
	a.retryFetches(now)
	if a.hasEndedRuns {
		a.requestReconcile()
	}
	a.requestStoreCheck()
	a.exitAfterFinalStatus(now)

	readyError := a.checkReadyLocked(now)
	a.heartbeatInterval = min(2*a.heartbeatInterval, streampb.HeartbeatInterval)
	if readyError == nil && len(a.fetches) == 0 {
		a.heartbeatInterval = streampb.HeartbeatInterval
	}
	a.heartbeatTimer.Reset(addJitter(a.heartbeatInterval))
	hasChanged := a.wasAuthorized != (readyError == nil)
	if a.wasAuthorized = readyError == nil; a.wasAuthorized && a.hasMoved {
		a.hasMoved, a.mayBeCopy = false, false
		a.background.Go(a.saveLocation)
	}
	a.mutex.Unlock()

	if hasChanged && readyError == nil {
		a.config.Logger.Info("holding a lease")
	} else if hasChanged {
		a.config.Logger.Warn("lost the lease; running tasks are kept, and none starts or stops except for offline restarts", "error", readyError)
	}
}

// retrySoon brings the next heartbeat forward. A manager that is not ready drops requests without a response.
func (a *Agent) retrySoon() {
	if a.running && a.heartbeatInterval > minRetryInterval {
		a.heartbeatInterval = minRetryInterval
		a.heartbeatTimer.Reset(addJitter(minRetryInterval))
	}
}

// addJitter varies interval by up to 10%, so that workers that started together drift apart.
func addJitter(interval time.Duration) time.Duration { return interval*9/10 + rand.N(interval/5) }
