package guard

import (
	"testing"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// This file explores every interleaving of heartbeat replies against the real guard, in ticks of 2 s. At tick 0,
// managers 0 and 1 and the faulty manager certify assignment 2, which never reaches the worker. Manager 2 never learns
// of it.

const (
	modelTick     = 2 * time.Second
	lastModelTick = 5
	// lastStaleTick is the last tick at which an honest signer can respond without knowing its vote's outcome.
	lastStaleTick     = 1
	honestSignerCount = 2
)

type guardModelState struct {
	guard Guard
	tick  int
}

func getTickTime(tick int) time.Time { return time.Unix(1e9, 0).Add(time.Duration(tick) * modelTick) }

// listSuccessors returns the next tick, and every reply to a heartbeat that was sent at this tick or an earlier one.
func (s guardModelState) listSuccessors() (successors []guardModelState) {
	if s.tick < lastModelTick {
		successors = append(successors, guardModelState{s.guard, s.tick + 1})
	}
	for index := range certificate.ManagerCount {
		for sentTick := range s.tick + 1 {
			for counter := uint64(1); counter <= 2; counter++ {
				isSigner := index < honestSignerCount
				// Naming assignment 2 never helps the faulty manager, and the lagging manager cannot.
				if counter == 1 && isSigner && sentTick > lastStaleTick || counter == 2 && !isSigner {
					continue
				}
				next := s
				reply := &workerpb.HeartbeatReply{Epoch: s.guard.managers.Epoch(), ChangeCounter: counter}
				next.guard.RecordHeartbeatReply(index, reply, getTickTime(sentTick), getTickTime(s.tick))
				successors = append(successors, next)
			}
		}
	}
	return successors
}

func TestNoInterleavingAuthorizesAnAssignmentUpdateEightSecondsAfterItsSuccessor(t *testing.T) {
	initial := guardModelState{guard: Guard{managers: linktest.NewEpoch(t).Trust.Current(), assignment: &workerpb.Assignment{ChangeCounter: 1}}}
	for index := range certificate.ManagerCount {
		initial.guard.RecordHeartbeatReply(index, &workerpb.HeartbeatReply{Epoch: initial.guard.managers.Epoch(), ChangeCounter: 1}, getTickTime(0), getTickTime(0))
	}
	initial.guard.hasRead = true

	lastActionTick, lastLeaseTick := -1, -1
	visited := map[guardModelState]bool{initial: true}
	for queue := []guardModelState{initial}; len(queue) > 0; queue = queue[1:] {
		current := queue[0]
		if _, err := current.guard.AuthorizeAction(getTickTime(current.tick)); err == nil {
			lastActionTick = max(lastActionTick, current.tick)
		}
		if current.guard.CheckLease(getTickTime(current.tick)) == nil {
			lastLeaseTick = max(lastLeaseTick, current.tick)
		}
		for _, next := range current.listSuccessors() {
			if !visited[next] {
				visited[next], queue = true, append(queue, next)
			}
		}
	}
	t.Logf("%d states", len(visited))
	if age := time.Duration(lastActionTick) * modelTick; age != 8*time.Second-modelTick {
		t.Errorf("the superseded assignment is last authorized after %v, expected the last tick before 8 s", age)
	}
	if lastLeaseTick != lastModelTick {
		t.Errorf("the lease ends at tick %d, expected it to last to tick %d, so that it alone is no bound", lastLeaseTick, lastModelTick)
	}
}
