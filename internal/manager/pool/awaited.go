package pool

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// Each follower forwards a pending command to the leader of each view. On a slow link, the copies of a large command would
// make that view fail too, so the leader is sent only its ID, and reports if the client has not delivered the command.

// OmitLeaderCopies splits the commands that ForwardToLeader has returned for view into those that its leader needs, and the
// IDs of the others.
func (p *Pool) OmitLeaderCopies(view uint64, commands []*api.SignedCommand) (copies []*api.SignedCommand, ids [][]byte) {
	for _, signed := range commands {
		if IsLarge(signed) {
			if id := certificate.HashCommand(signed.Command); p.omitLeaderCopy(peerpb.GetLeader(view), id) {
				ids = append(ids, id[:])
				continue
			}
		}
		copies = append(copies, signed)
	}
	return copies, ids
}

func (p *Pool) omitLeaderCopy(leader int, id certificate.Hash) (isOmitted bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pending := p.largeEntries[id]
	if pending == nil || pending.large.needsCopy[leader] {
		return false
	}
	pending.leaderCopy.isOmitted = true
	return true
}

// cancelOmittedCopy makes ForwardToLeader return the command with id again, if peer was sent only that ID. The leader's time
// then restarts, but only once for each command.
func (p *Pool) cancelOmittedCopy(peer int, id certificate.Hash) {
	pending := p.largeEntries[id]
	if pending == nil || !pending.leaderCopy.isOmitted || peerpb.GetLeader(pending.leaderCopy.view) != peer {
		return
	}
	pending.leaderCopy, pending.large.needsCopy[peer] = leaderCopy{}, true
	p.backlogs[pending.command.Signer].sessions[pending.command.Session].timedFrom = time.Now()
}

// FindAwaited returns the pending large commands with ids, and the IDs that the pool lacks.
func (p *Pool) FindAwaited(ids []certificate.Hash) (commands []*state.Command, missing [][]byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, id := range ids {
		if pending := p.largeEntries[id]; pending != nil {
			commands = append(commands, pending.command)
		} else {
			missing = append(missing, id[:])
		}
	}
	return commands, missing
}
