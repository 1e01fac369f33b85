package byzantine

import (
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// epoch is what the faulty manager has learned, from the key directory and the manager's traffic, about one epoch.
type epoch struct {
	number uint64
	trust  *certificate.Trust
	// signer is that of the newest epoch in which the manager was a member, or nil. A retired faulty manager keeps its keys.
	signer *consensus.Signer

	mutex sync.Mutex
	view  uint64
	// commit is the newest certificate that the manager has sent in a ping.
	commit *api.CommitCertificate
	peers  [certificate.ManagerCount]peer
}

type peer struct {
	// stream is the one on which the manager last sent to the peer.
	stream   *stream
	votingAt time.Time
}

func loadEpoch(keyDirectory string, previous *epoch) (*epoch, error) {
	store, err := keystore.Open(keyDirectory)
	if err != nil {
		return nil, err
	}
	trust, err := store.LoadTrust()
	if err != nil {
		return nil, err
	}
	loaded := &epoch{number: trust.Current().Epoch(), trust: trust}
	if index, keys, found := store.FindKeys(trust.Current().Set()); found {
		loaded.signer = consensus.NewSigner(trust.Current(), index, keys.Signing)
	} else if previous != nil {
		loaded.signer = previous.signer
	}
	return loaded, nil
}

// findPeer returns the index of the other end of s, if both ends are members and message is not of another
// epoch. Gossip names none.
func (e *epoch) findPeer(s *stream, message *peerpb.PeerMessage) (int, bool) {
	if e.signer == nil || message.Epoch != 0 && message.Epoch != e.signer.Managers.Epoch() {
		return 0, false
	}
	return e.signer.Managers.FindIndex(s.PeerKey())
}

func (e *epoch) recordSent(s *stream, to int, message *peerpb.PeerMessage) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.peers[to].stream = s
	e.view = max(e.view, message.Justification.GetView(), message.Ping.GetView(), message.Block.GetJustification().GetView())
	if len(message.Vote.GetCheckpoint()) > 0 {
		e.view = max(e.view, message.Vote.View)
	}
	if commit := message.Ping.GetCommit(); commit != nil {
		e.commit = commit
	}
}

func (e *epoch) recordPing(from int, ping *peerpb.Ping) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	sender := &e.peers[from]
	if sender.votingAt = (time.Time{}); ping.Voting {
		sender.votingAt = time.Now()
	}
}

func (e *epoch) getView() uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.view
}

func (e *epoch) getCommit() *api.CommitCertificate {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.commit
}

func (e *epoch) getPeer(index int) peer {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.peers[index]
}

// listPeers returns the indexes of the other three managers, in the order in which they lead after the faulty manager.
func (e *epoch) listPeers() (indexes [certificate.ManagerCount - 1]int) {
	for offset := range indexes {
		indexes[offset] = (e.signer.Index + 1 + offset) % certificate.ManagerCount
	}
	return indexes
}

// getPeerOffset returns the position of manager index in listPeers.
func (e *epoch) getPeerOffset(index int) int {
	return (index - e.signer.Index - 1 + certificate.ManagerCount) % certificate.ManagerCount
}

func (e *epoch) isOwnView(view uint64) bool { return forge.IsOwnView(e.signer, view) }

// areAllPeersVoting reports whether the cluster can commit without the faulty manager.
func (e *epoch) areAllPeersVoting() bool {
	for _, index := range e.listPeers() {
		if time.Since(e.getPeer(index).votingAt) > peerAbsenceTimeout {
			return false
		}
	}
	return true
}

// sendToPeer sends message on the real stream to manager index, and returns the number of messages sent.
func (e *epoch) sendToPeer(index int, message *peerpb.PeerMessage) int {
	target := e.getPeer(index).stream
	if target == nil {
		return 0
	}
	message.Epoch = e.signer.Managers.Epoch()
	target.Stream.Send(message)
	return 1
}
