package synthetic

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
)

// Worker is one synthetic worker. It is safe for concurrent use.
type Worker struct {
	fleet       *Fleet
	index       int
	key         certificate.PublicKey
	description *workerpb.AgentDescription

	mutex     sync.Mutex
	isStopped bool
	isCutOff  [certificate.ManagerCount]bool
	streams   [certificate.ManagerCount]*stream

	heartbeatTimer    *time.Timer
	heartbeatInterval time.Duration
	// confirmedAt and readAt hold when the newest heartbeat and read with a response were sent.
	confirmedAt, readAt managerTimes
	// hasRead is set when three managers have responded to a read, and cleared when the lease lapses.
	hasRead bool

	// changeCounter and height are those of the newest verified assignment. unapplied is that assignment, until the worker has acted on it.
	changeCounter, height uint64
	unapplied             *workerpb.Assignment
	hasAssignment         bool
	taskTable
}

// managerTimes holds a time for each manager index.
type managerTimes [certificate.ManagerCount]time.Time

func (t *managerTimes) isRecent(index int, now time.Time) bool {
	return now.Sub(t[index]) < streampb.LeaseDuration
}

func (t *managerTimes) hasRecentQuorum(now time.Time) bool {
	recentCount := 0
	for index := range t {
		if t.isRecent(index, now) {
			recentCount++
		}
	}
	return recentCount >= certificate.Quorum
}

// sentHeartbeat is a heartbeat that has no reply yet.
type sentHeartbeat struct {
	number uint64
	sentAt time.Time
	isRead bool
}

func (w *Worker) record(event history.WorkerEvent) {
	event.Worker = w.index
	w.fleet.config.Record(event)
}

func (w *Worker) start() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.heartbeatInterval = streampb.HeartbeatInterval
	w.heartbeatTimer = time.AfterFunc(rand.N(streampb.HeartbeatInterval), w.sendHeartbeats)
}

func (w *Worker) stop() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isStopped = true
	w.heartbeatTimer.Stop()
	w.record(history.WorkerEvent{Listing: &history.Listing{Tasks: w.listRunningTasks()}})
}

func (w *Worker) hasLease(now time.Time) bool { return w.hasRead && w.confirmedAt.hasRecentQuorum(now) }

func (w *Worker) sendFirstRequest(s *stream) {
	now := time.Now()
	s.isOpen = true
	s.send(&workerpb.WorkerRequest{
		Heartbeat: w.createHeartbeat(s, true, now), Status: w.createCompleteStatus(), SupportsDeltasAndProbes: true, Agent: w.description,
	})
	if !w.hasLease(now) && w.heartbeatInterval > minRetryInterval {
		w.setHeartbeatInterval(minRetryInterval)
	}
}

func (w *Worker) sendToAll(request *workerpb.WorkerRequest) {
	for _, s := range w.streams {
		if s != nil && s.isOpen {
			s.send(request)
		}
	}
}

func (w *Worker) setHeartbeatInterval(interval time.Duration) {
	w.heartbeatInterval = interval
	w.heartbeatTimer.Reset(interval*9/10 + rand.N(interval/5))
}

func (w *Worker) sendHeartbeats() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isStopped {
		return
	}
	now := time.Now()
	hasLease := w.hasLease(now)
	for index, s := range w.streams {
		if s != nil && s.isOpen {
			lacksAssignment := s.claimedCounter > w.changeCounter
			heartbeat := w.createHeartbeat(s, lacksAssignment || !hasLease && now.Sub(w.readAt[index]) >= streampb.LeaseDuration/2, now)
			heartbeat.AcceptsPush = lacksAssignment && hasLease
			s.send(&workerpb.WorkerRequest{Heartbeat: heartbeat})
		}
	}
	if hasLease {
		w.heartbeatInterval = streampb.HeartbeatInterval
	}
	w.setHeartbeatInterval(min(2*w.heartbeatInterval, streampb.HeartbeatInterval))
}

func (w *Worker) createHeartbeat(s *stream, isRead bool, now time.Time) *workerpb.Heartbeat {
	s.lastHeartbeatNumber++
	s.heartbeats[s.lastHeartbeatNumber%heartbeatWindow] = sentHeartbeat{number: s.lastHeartbeatNumber, sentAt: now, isRead: isRead}
	if s.waitingSince.IsZero() {
		s.waitingSince = now
	}
	delay := max(s.replyDelay, now.Sub(s.waitingSince))
	heartbeat := &workerpb.Heartbeat{Number: s.lastHeartbeatNumber, Read: isRead, ReplyDelayMs: uint32(delay.Milliseconds())}
	for index := range w.confirmedAt {
		if !w.confirmedAt.isRecent(index, now) {
			heartbeat.UnresponsiveManagers |= 1 << index
		}
	}
	return heartbeat
}

func (w *Worker) receiveResponse(s *stream, response *workerpb.WorkerResponse) error {
	if response.IsDuplicateAgent {
		return errors.New("the manager refuses the worker as a duplicate")
	}
	if err := s.deltaBase.Expand(response, guard.MaxAssignmentBytes); err != nil {
		return err
	}
	if response.Probe != 0 {
		s.send(&workerpb.WorkerRequest{ProbeReply: response.Probe})
	}
	if response.AssignmentUpdate != nil {
		if err := w.acceptUpdate(response.AssignmentUpdate); err != nil {
			return err
		}
	}
	now := time.Now()
	w.receiveHeartbeatReply(s, response, now)
	if w.unapplied != nil && w.hasLease(now) {
		w.applyAssignment(w.unapplied)
		w.unapplied = nil
		w.record(history.WorkerEvent{OrderHeight: w.height})
	}
	return nil
}

func (w *Worker) receiveHeartbeatReply(s *stream, response *workerpb.WorkerResponse, now time.Time) {
	number := response.Heartbeat.GetNumber()
	sent := s.heartbeats[number%heartbeatWindow]
	if number == 0 || sent.number != number {
		return
	}
	s.heartbeats[number%heartbeatWindow] = sentHeartbeat{}
	s.replyDelay, s.waitingSince, s.claimedCounter = now.Sub(sent.sentAt), time.Time{}, response.Heartbeat.ChangeCounter
	w.hasRead = w.hasLease(now)
	if sent.sentAt.After(w.confirmedAt[s.managerIndex]) {
		w.confirmedAt[s.managerIndex] = sent.sentAt
	}
	if sent.isRead && response.AssignmentUpdate != nil {
		w.readAt[s.managerIndex] = sent.sentAt
	}
	if !w.hasRead && w.readAt.hasRecentQuorum(now) {
		w.hasRead = true
		w.record(history.WorkerEvent{HasGainedLease: true})
	}
}

// acceptUpdate keeps the assignment of update if that is newer than the worker's, and fails if it is then not certified.
func (w *Worker) acceptUpdate(update *workerpb.AssignmentUpdate) error {
	if w.hasAssignment && readChangeCounter(update.Assignment) <= w.changeCounter {
		return nil
	}
	checkpoint, err := w.fleet.verifyUpdate(update)
	if err != nil {
		return err
	}
	assignment := &workerpb.Assignment{}
	if err := assignment.UnmarshalVT(update.Assignment); err != nil {
		return err
	}
	if !bytes.Equal(assignment.WorkerKey, w.key[:]) {
		return errors.New("the assignment is another worker's")
	}
	w.hasAssignment, w.changeCounter, w.height, w.unapplied = true, assignment.ChangeCounter, checkpoint.Height, assignment
	return nil
}

// readChangeCounter returns the change counter of an encoded assignment, without decoding its tasks.
func readChangeCounter(encoded []byte) uint64 {
	const changeCounterField = 2
	for len(encoded) > 0 {
		number, _, size := protowire.ConsumeField(encoded)
		if size < 0 || number > changeCounterField {
			break
		}
		if number == changeCounterField {
			counter, _ := protowire.ConsumeVarint(encoded[protowire.SizeTag(number):])
			return counter
		}
		encoded = encoded[size:]
	}
	return 0
}
