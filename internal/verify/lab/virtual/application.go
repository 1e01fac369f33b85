package virtual

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/manager/pool"
	"github.com/quorate/quorate/internal/manager/witness"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/verify/lab/adversary"
	"github.com/quorate/quorate/internal/wire/roundtrip"
	"github.com/quorate/quorate/internal/wire/validity"
)

// commandCounts holds a number of commands for each session. As the replicated state, it counts the executed ones.
type commandCounts [operatorCount + 1]int32

type blockExecution = consensus.Execution[*commandCounts, struct{}]

// application is a manager's pool and state machine. In a payload, a command is its operator's index followed by its
// padding. In gossip, it is that index and its sequence number.
type application struct {
	// The Core does not call the methods for snapshots and epochs.
	consensus.Application[*commandCounts, struct{}]
	*cluster
	index int
	// received counts the commands that have arrived without a gap.
	received, committed commandCounts
	// pendingSessions has a bit for each session with received commands that are not committed.
	pendingSessions uint64
	// executionTime is the cost of the executions that the manager has not yet waited for.
	executionTime time.Duration
	// backlogCost, if not 0, is the time for which each block works on a backlog that never ends.
	backlogCost time.Duration
}

const (
	forwardedCommandBytes = 5
	// paddingMarker and a number of status updates start a payload that has a padded report of the faulty manager.
	paddingMarker      = 254
	paddingHeaderBytes = 3
)

func (a *application) addCommand(operator int, added *command) {
	added.holders |= consensus.SelectPeer(a.index)
	for count := &a.received[operator]; int(*count) < len(a.sessions[operator]) && a.sessions[operator][*count].holders.Contains(a.index); {
		*count++
		a.pendingSessions |= 1 << operator
	}
}

func (a *application) iteratePendingSessions(yield func(operator int) bool) {
	for remaining := a.pendingSessions; remaining != 0 && yield(bits.TrailingZeros64(remaining)); {
		remaining &= remaining - 1
	}
}

func (a *application) GetRoundTrips(*commandCounts) roundtrip.Matrix { return a.certifiedRoundTrips }

// getBulkBudget returns the room for bulk commands in a child of parent. The faulty manager ignores that limit.
func (a *application) getBulkBudget(parent *commandCounts) int {
	if a.managers[a.index].filter != nil {
		return validity.MaxPayloadBytes
	}
	budget := pool.BulkWindowBytes
	for sequence := a.committed[operatorCount]; sequence < parent[operatorCount]; sequence++ {
		budget -= a.sessions[operatorCount][sequence].size
	}
	return budget
}

func (a *application) HasWork(parent *commandCounts) bool {
	for operator := range a.iteratePendingSessions {
		if a.received[operator] > parent[operator] && (!a.sessions[operator][parent[operator]].isBulk() || a.getBulkBudget(parent) > 0) {
			return true
		}
	}
	return a.backlogCost > 0
}

func (a *application) BuildPayload(parent *commandCounts) (payload []byte) {
	if filter := a.managers[a.index].filter; filter != nil {
		if statusUpdateCount := filter.TakePaddingStatusUpdates(a.GetTime()); statusUpdateCount > 0 {
			payload = append(binary.BigEndian.AppendUint16([]byte{paddingMarker}, uint16(statusUpdateCount)), make([]byte, statusUpdateCount*adversary.PaddingStatusUpdateBytes)...)
		}
	}
	bulkBudget := a.getBulkBudget(parent)
	for operator := range a.iteratePendingSessions {
		for sequence := parent[operator]; sequence < a.received[operator]; sequence++ {
			next := a.sessions[operator][sequence]
			if len(payload)+1+next.size > validity.MaxPayloadBytes || next.isBulk() && bulkBudget <= 0 {
				break
			}
			payload, bulkBudget = append(append(payload, byte(operator)), make([]byte, next.size)...), bulkBudget-next.size
		}
	}
	return payload
}

var errInvalidPayload = errors.New("the payload has a command that no operator has sent")

func (a *application) Execute(parent *commandCounts, _ *certificate.Managers, _ uint64, payload []byte) (blockExecution, error) {
	executed := *parent
	a.executionTime += executionCost + a.backlogCost + time.Duration(len(payload))*executionCostPerByte
	execution := blockExecution{State: &executed, IsSaturated: a.backlogCost > 0}
	if len(payload) > 0 && payload[0] == paddingMarker {
		statusUpdateCount := int(binary.BigEndian.Uint16(payload[1:]))
		execution.AuthorCosts[a.Faulty] = witness.EstimateReportCost(statusUpdateCount*adversary.PaddingStatusUpdateBytes, statusUpdateCount)
		payload, a.executionTime = payload[paddingHeaderBytes+statusUpdateCount*adversary.PaddingStatusUpdateBytes:], a.executionTime+time.Duration(statusUpdateCount)*executionCostPerStatusUpdate
	}
	for len(payload) > 0 {
		operator := int(payload[0])
		if operator >= len(executed) || int(executed[operator]) == len(a.sessions[operator]) {
			return blockExecution{}, errInvalidPayload
		}
		included := a.sessions[operator][executed[operator]]
		if payload = payload[1+included.size:]; !included.holders.Contains(a.index) {
			a.addCommand(operator, included)
			a.executionTime += time.Duration(included.size) * verificationCostPerByte
		}
		executed[operator]++
		a.executionTime += a.Noise.CommandCost
	}
	return execution, nil
}

// ForwardWork forwards one command of each session, as the real pool does. Only the colluding client sends large ones,
// which are not timed here, to the faulty leader's advantage.
func (a *application) ForwardWork(parent *commandCounts, view uint64, _ time.Time) (gossip []byte, oldest time.Time, found bool) {
	for operator := range a.iteratePendingSessions {
		session, next := a.sessions[operator][:a.received[operator]], parent[operator]
		unsent := next
		for int(unsent) < len(session) && session[unsent].leaderCopies[a.index].view == view {
			unsent++
		}
		if int(unsent) < len(session) && !session[unsent].isBulk() {
			session[unsent].leaderCopies[a.index] = leaderCopy{view, a.Elapsed}
			gossip, unsent = binary.BigEndian.AppendUint32(append(gossip, byte(operator)), uint32(unsent)), unsent+1
		}
		if next < unsent {
			if sentAt := consensustest.StartTime.Add(session[next].leaderCopies[a.index].sentAt); !found || sentAt.Before(oldest) {
				oldest, found = sentAt, true
			}
		}
	}
	return gossip, oldest, found
}

func (a *application) visitForwardedCommands(gossip []byte, visit func(operator int, forwarded *command)) {
	for ; len(gossip) > 0; gossip = gossip[forwardedCommandBytes:] {
		visit(int(gossip[0]), a.sessions[gossip[0]][binary.BigEndian.Uint32(gossip[1:])])
	}
}

// commitState removes the commands of executed from the pool. If sendsCertificates, they take effect.
func (a *application) commitState(executed *commandCounts, sendsCertificates bool) {
	for operator := range a.iteratePendingSessions {
		if executed[operator] >= a.received[operator] {
			a.pendingSessions &^= 1 << operator
		}
	}
	for operator, session := range a.sessions {
		for _, final := range session[a.committed[operator]:executed[operator]] {
			for region, earliest := range final.deliveredAt {
				if at := a.Elapsed + a.drawHopDelay(a.index, region) + deliveryCost; sendsCertificates && (earliest == 0 || at < earliest) {
					final.deliveredAt[region] = at
				}
			}
		}
	}
	a.committed = *executed
}

func (a *application) IsBelowLevel4(*commandCounts) bool { return false }

func (a *application) IsBelowLevel5(*commandCounts) bool { return false }
