// Package pool holds the commands that a manager has verified and that are not yet committed, and the receipts
// that their clients have not yet acknowledged.
package pool

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

// Subscriber is a client stream that waits for receipts.
type Subscriber interface {
	Send(message api.Message)
}

// ResultCounter is a Subscriber that learns how many of the commands that it has submitted first a block has applied and
// rejected.
type ResultCounter interface {
	CountResults(appliedCount, rejectedCount int)
}

type entry struct {
	command *state.Command
	// arrival restarts when a blocked command becomes executable, since no leader could include it before.
	arrival time.Time
	// isBlocked is set while the command is next in its session and the state does not yet accept it.
	isBlocked bool
	// isContested is set if a peer may be timing this manager for another command with the same sequence number.
	isContested bool
	subscribers []Subscriber
	leaderCopy  leaderCopy
	// quarantinedUntil is zero unless the command has panicked.
	quarantinedUntil time.Time
	// large is nil unless IsLarge holds for the command.
	large *largeCommand
	// peerTimestamp is the earliest one of another manager. stampedView is the last view whose leader was sent this manager's.
	peerTimestamp peerTimestamp
	stampedView   epochView
}

func (e *entry) subscribe(subscriber Subscriber) {
	if subscriber == nil || slices.Contains(e.subscribers, subscriber) {
		return
	}
	e.subscribers = append(e.subscribers[max(0, len(e.subscribers)+1-maxSubscribers):], subscriber)
}

// session holds at most one pending command for each sequence number.
type session struct {
	entries map[uint64]*entry
	// progressAt is when the session entered the pool or last committed a command.
	progressAt  time.Time
	forwardedAt time.Time
	// unsentSequence is where ForwardToLeader continues. timedFrom is the last restart of the leader's time.
	unsentSequence uint64
	timedFrom      time.Time
}

// backlog holds the pending commands of one signer.
type backlog struct {
	sessions     map[state.SessionKey]*session
	commandCount int
	byteCount    int
	largeBytes   int
	// lastTurn is the Pool's turnCount when a command of the signer was last sent to a leader.
	lastTurn uint64
	// limitedAt is the time of the last block that may have had no room for more of its commands, and servedAt that of the
	// last one with a large command of it, or when the backlog began.
	limitedAt, servedAt time.Time
	// releasedBytes is the part of largeBytes that each peer has released with MarkAwaited.
	releasedBytes [certificate.ManagerCount]int
}

// Pool is safe for concurrent use.
type Pool struct {
	mutex sync.Mutex
	// committed is the state that entries and receipts agree with.
	committed *state.State
	backlogs  map[certificate.PublicKey]*backlog
	entries   map[certificate.Hash]*entry
	byteCount int
	receipts  map[state.SessionKey]*sessionReceipts
	// progressAt is when the pool last stopped being empty or committed a command.
	progressAt time.Time
	// blockInterval is the moving average of the time from progressAt to the next block with a command.
	blockInterval time.Duration
	now           func() time.Time
	clockLeadMs   int64
	// admitCopy is the function of SetForwardingBudget.
	admitCopy func(*state.Command, time.Time) bool
	// turnCount is the number of commands that have been sent to leaders.
	turnCount uint64
	displaced displacementTimes

	largeEntries map[certificate.Hash]*entry
	announced    [certificate.ManagerCount]recentIDs[bool]
	timestamps   timestampState
	isBackingOff bool
}

// New returns an empty pool, which drops all commands until the first call of Install.
func New() *Pool {
	return &Pool{
		backlogs: map[certificate.PublicKey]*backlog{},
		entries:  map[certificate.Hash]*entry{},
		receipts: map[state.SessionKey]*sessionReceipts{},
		now:      func() time.Time { return time.Time{} },

		admitCopy:    func(*state.Command, time.Time) bool { return true },
		largeEntries: map[certificate.Hash]*entry{},
		timestamps:   timestampState{expiring: map[certificate.Hash]*entry{}},
	}
}

// Install replaces the committed state, after a start or a jump to a snapshot.
func (p *Pool) Install(committed *state.State) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.committed = committed
}

// Size returns the number of pending commands.
func (p *Pool) Size() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.entries)
}

// FindVerified returns, for each element of signed, the pending command with the same bytes and signature, or nil.
func (p *Pool) FindVerified(signed []*api.SignedCommand) []*state.Command {
	ids := make([]certificate.Hash, len(signed))
	for index, command := range signed {
		ids[index] = certificate.HashCommand(command.GetCommand())
	}
	commands := make([]*state.Command, len(signed))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, id := range ids {
		if known := p.entries[id]; known != nil && bytes.Equal(known.command.Signed.Signature, signed[index].GetSignature()) {
			commands[index] = known.command
		}
	}
	return commands
}

// Add stores verified commands, and returns those that were new. subscriber, which may be nil, gets their
// receipts: at once for commands that have already been executed.
func (p *Pool) Add(commands []*state.Command, subscriber Subscriber, now time.Time) (added []*state.Command) {
	return p.addCommands(commands, subscriber, now, false)
}

// AddForwarded is Add for commands from a peer, which may time this manager as the leader from them. A client must
// therefore not be able to keep them out with commands that it has sent only here.
func (p *Pool) AddForwarded(commands []*state.Command, now time.Time) (added []*state.Command) {
	return p.addCommands(commands, nil, now, true)
}

func (p *Pool) addCommands(commands []*state.Command, subscriber Subscriber, now time.Time, isForwarded bool) (added []*state.Command) {
	var executed []*state.Command
	p.mutex.Lock()
	for _, command := range commands {
		if known := p.entries[command.ID]; known != nil {
			known.subscribe(subscriber)
			continue
		}
		if p.committed == nil {
			break
		}
		switch p.committed.Classify(command) {
		case state.Executed:
			executed = append(executed, command)
		case state.Executable, state.Future:
			isInserted := p.insert(command, subscriber, now, isForwarded)
			if isInserted {
				added = append(added, command)
			}
		case state.Dead:
		}
	}
	responses := p.buildRepeatedResponses(executed)
	p.mutex.Unlock()
	if subscriber != nil {
		for _, response := range responses {
			subscriber.Send(response)
		}
	}
	return added
}

func estimateMemory(command *state.Command) int {
	return api.EstimateMemory(len(command.Signed.Command), command.FieldCount)
}

func (p *Pool) insert(command *state.Command, subscriber Subscriber, now time.Time, isTimed bool) bool {
	isContested := isTimed && p.resolveConflict(command, now)
	size := estimateMemory(command)
	signer := p.backlogs[command.Signer]
	if signer == nil {
		signer = &backlog{sessions: map[state.SessionKey]*session{}, servedAt: now}
	}
	pending := signer.sessions[command.Session]
	if pending == nil {
		pending = &session{entries: map[uint64]*entry{}, progressAt: now}
	}
	if pending.entries[command.Body.Sequence] != nil || !p.hasCapacity(signer, command, pending) && (!isTimed || !p.hasForwardingReserve(signer, command, pending)) {
		return false
	}
	if len(p.entries) == 0 {
		p.progressAt = now
	}
	inserted := &entry{command: command, arrival: now, isContested: isContested}
	inserted.subscribe(subscriber)
	p.backlogs[command.Signer], signer.sessions[command.Session] = signer, pending
	p.entries[command.ID], pending.entries[command.Body.Sequence] = inserted, inserted
	pending.unsentSequence = min(pending.unsentSequence, command.Body.Sequence)
	signer.commandCount++
	signer.byteCount += size
	p.byteCount += size
	p.markIfLarge(inserted, signer, now)
	p.trackTimestamps(inserted)
	return true
}

// hasCapacity applies the pool's limits. They are doubled for the next command of a session that is already waiting:
// otherwise its successors could fill the pool and block it.
func (p *Pool) hasCapacity(signer *backlog, command *state.Command, pending *session) bool {
	size, isWaiting := estimateMemory(command), len(pending.entries) > 0
	signerBytes, totalBytes := signer.byteCount+size, p.byteCount+size
	switch {
	case !isWaiting && len(signer.sessions) >= maxSignerSessions:
		return false
	case signerBytes <= signerReserveBytes:
		return true
	case signer.commandCount < maxSignerCommands && signerBytes <= maxSignerBytes && len(p.entries) < maxCommands && totalBytes <= maxBytes:
		return true
	}
	return isWaiting && signerBytes <= 2*maxSignerBytes && totalBytes <= 2*maxBytes && p.committed.Classify(command) == state.Executable
}

// remove deletes the pending command with the session and sequence number of command, and returns it, or nil.
func (p *Pool) remove(command *state.Command, now time.Time) *entry {
	signer := p.backlogs[command.Signer]
	if signer == nil || signer.sessions[command.Session] == nil {
		return nil
	}
	pending := signer.sessions[command.Session]
	pending.progressAt = now
	removed := pending.entries[command.Body.Sequence]
	if removed == nil {
		return nil
	}
	size := estimateMemory(removed.command)
	delete(pending.entries, command.Body.Sequence)
	delete(p.entries, removed.command.ID)
	delete(p.timestamps.expiring, removed.command.ID)
	delete(p.timestamps.unsent, removed.command.ID)
	signer.commandCount--
	signer.byteCount -= size
	p.byteCount -= size
	p.unmarkIfLarge(removed, signer)
	if len(pending.entries) == 0 {
		delete(signer.sessions, command.Session)
	}
	if signer.commandCount == 0 {
		delete(p.backlogs, command.Signer)
	}
	return removed
}

// Sweep drops commands that can no longer produce a result, and the receipts of expired sessions.
func (p *Pool) Sweep(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var obsolete []*state.Command
	for _, signer := range p.backlogs {
		for key, pending := range signer.sessions {
			if now.Sub(pending.progressAt) < forwardDelay {
				continue
			}
			abandoned := now.Sub(pending.progressAt) > gapTimeout && p.findHead(p.committed, key, pending) == nil
			for _, waiting := range pending.entries {
				if class := p.committed.Classify(waiting.command); abandoned || class == state.Executed || class == state.Dead {
					obsolete = append(obsolete, waiting.command)
				}
			}
		}
	}
	for _, command := range obsolete {
		p.remove(command, now)
	}
	for key, receipts := range p.receipts {
		if receipts.expiresAtMs <= p.committed.TimeMs() {
			delete(p.receipts, key)
		}
	}
}

// GetCredits returns how many commands without a result each signer may have. Under overload it is the max-min
// fair share of creditBudget, so only the signers with the largest backlogs are refused.
func (p *Pool) GetCredits() int {
	p.mutex.Lock()
	counts := make([]int, 0, len(p.backlogs))
	for _, signer := range p.backlogs {
		counts = append(counts, signer.commandCount)
	}
	p.mutex.Unlock()
	slices.Sort(counts)
	remaining := creditBudget
	for index, count := range counts {
		if share := remaining / (len(counts) - index); count > share {
			return min(max(share, minCredits), maxCredits)
		}
		remaining -= count
	}
	return maxCredits
}
