// Package ledger is a small application for tests and benchmarks of the replication layer. Its state is a hash chain
// of numbered commands, which must apply in order.
package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/roundtrip"
	"github.com/quorate/quorate/internal/wire/validity"
)

// A payload is a list of commands: number (8) | flag that the body is the next manager set (1) | size (4) | body.
const commandHeaderSize = 13

// Command is one entry of the ledger.
type Command struct {
	// Number starts at 1 and has no gaps.
	Number uint64
	Body   []byte
	// NextManagers ends the epoch if it names the next one.
	NextManagers *api.ManagerSet
}

// State is the immutable state after a block.
type State struct {
	// Applied is the number of the last applied command.
	Applied uint64
	Hash    certificate.Hash
}

// Execution is the outcome of executing a block. A ledger has no effects.
type Execution = consensus.Execution[*State, struct{}]

type pendingCommand struct {
	encoded []byte
	arrival time.Time
}

// Ledger implements consensus.Application. Its exported fields are set before the first use.
type Ledger struct {
	// IsLevel3 and IsLevel4 select the rules of that feature level.
	IsLevel3, IsLevel4 bool
	// RoundTrips substitutes for the certified round trips. It must not change while the Ledger is in use.
	RoundTrips roundtrip.Matrix

	// SnapshotPadding is the number of filler bytes in a snapshot.
	SnapshotPadding int
	// ReplayWeight is that of every block.
	ReplayWeight uint64
	// LacksGenesis makes GetGenesisState fail.
	LacksGenesis bool
	// OnCommit is called after each Commit and Install. It is optional.
	OnCommit func(state *State)

	mutex     sync.Mutex
	pool      map[uint64]pendingCommand
	committed *State
	isFaulty  bool
}

// Submit adds command to the pool.
func (l *Ledger) Submit(arrival time.Time, command Command) {
	body, flag := command.Body, byte(0)
	if command.NextManagers != nil {
		body, flag = api.Encode(command.NextManagers), 1
	}
	encoded := append(binary.BigEndian.AppendUint64(make([]byte, 0, commandHeaderSize+len(body)), command.Number), flag)
	encoded = append(binary.BigEndian.AppendUint32(encoded, uint32(len(body))), body...)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pool == nil {
		l.pool = map[uint64]pendingCommand{}
	}
	if _, isKnown := l.pool[command.Number]; !isKnown && (l.committed == nil || command.Number > l.committed.Applied) {
		l.pool[command.Number] = pendingCommand{encoded, arrival}
	}
}

// GetCommitted returns the committed state.
func (l *Ledger) GetCommitted() State {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.committed == nil {
		return State{}
	}
	return *l.committed
}

// CorruptExecution makes every execution until the next Install give a wrong hash.
func (l *Ledger) CorruptExecution() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isFaulty = true
}

// BuildPayload implements consensus.Application.
func (l *Ledger) BuildPayload(parent *State) []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var payload []byte
	for number := parent.Applied + 1; ; number++ {
		command, found := l.pool[number]
		if !found || len(payload)+len(command.encoded) > validity.MaxPayloadBytes {
			return payload
		}
		payload = append(payload, command.encoded...)
	}
}

// HasWork implements consensus.Application.
func (l *Ledger) HasWork(parent *State) bool {
	_, _, found := l.ForwardWork(parent, 0, time.Time{})
	return found
}

// ForwardWork implements consensus.Application. It forwards nothing, because every command is submitted to all ledgers.
func (l *Ledger) ForwardWork(parent *State, _ uint64, _ time.Time) (gossip []byte, oldest time.Time, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	command, found := l.pool[parent.Applied+1]
	return nil, command.arrival, found
}

// GetRoundTrips implements consensus.Application.
func (l *Ledger) GetRoundTrips(*State) roundtrip.Matrix { return l.RoundTrips }

// IsBelowLevel4 implements consensus.Application.
func (l *Ledger) IsBelowLevel4(*State) bool { return l.IsLevel3 }

// IsBelowLevel5 implements consensus.Application.
func (l *Ledger) IsBelowLevel5(*State) bool { return l.IsLevel3 || l.IsLevel4 }

// Execute implements consensus.Application. A command out of order has no effect, except on the hash.
func (l *Ledger) Execute(parent *State, managers *certificate.Managers, height uint64, payload []byte) (Execution, error) {
	state := *parent
	state.Hash = certificate.HashTagged("quorate/test-ledger/v1", state.Hash[:], binary.BigEndian.AppendUint64(nil, height), payload)
	var nextManagers *api.ManagerSet
	for len(payload) > 0 {
		if len(payload) < commandHeaderSize || len(payload)-commandHeaderSize < int(binary.BigEndian.Uint32(payload[9:])) {
			return Execution{}, errors.New("the payload ends inside a command")
		}
		end := commandHeaderSize + int(binary.BigEndian.Uint32(payload[9:]))
		if binary.BigEndian.Uint64(payload) == state.Applied+1 && nextManagers == nil {
			if state.Applied++; payload[8] == 1 {
				nextManagers = decodeNextManagers(managers, payload[commandHeaderSize:end])
			}
		}
		payload = payload[end:]
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isFaulty {
		state.Hash[0]++
	}
	return Execution{State: &state, StateHash: state.Hash, NextManagers: nextManagers, ReplayWeight: l.ReplayWeight}, nil
}

func decodeNextManagers(current *certificate.Managers, encoded []byte) *api.ManagerSet {
	set := &api.ManagerSet{}
	if set.UnmarshalVT(encoded) != nil || set.Epoch != current.Epoch()+1 {
		return nil
	}
	return set
}

// EnterEpoch implements consensus.Application.
func (*Ledger) EnterEpoch(final *State, _ *certificate.Managers) *State {
	return final
}

// Commit implements consensus.Application.
func (l *Ledger) Commit(blocks []consensus.Committed[*State, struct{}]) {
	l.storeCommitted(blocks[len(blocks)-1].Execution.State, false)
}

// Install implements consensus.Application.
func (l *Ledger) Install(state *State, _ *api.CommitCertificate, _ certificate.Checkpoint) {
	l.storeCommitted(state, true)
}

func (l *Ledger) storeCommitted(state *State, isJump bool) {
	l.mutex.Lock()
	if isJump {
		l.isFaulty = false
	} else {
		for number := l.committed.Applied + 1; number <= state.Applied; number++ {
			delete(l.pool, number)
		}
	}
	l.committed = state
	l.mutex.Unlock()
	if l.OnCommit != nil {
		l.OnCommit(state)
	}
}

// GetGenesisState implements consensus.Application.
func (l *Ledger) GetGenesisState() (*State, error) {
	if l.LacksGenesis {
		return nil, errors.New("this ledger has no genesis state")
	}
	return &State{}, nil
}

// WriteSnapshot implements consensus.Application.
func (l *Ledger) WriteSnapshot(state *State, w io.Writer) error {
	if err := binary.Write(w, binary.BigEndian, state); err != nil {
		return err
	}
	_, err := w.Write(buildPadding(state, l.SnapshotPadding))
	return err
}

// ReadSnapshot implements consensus.Application.
func (l *Ledger) ReadSnapshot(r io.Reader, _ certificate.Hash) (Execution, error) {
	state := &State{}
	if err := binary.Read(r, binary.BigEndian, state); err != nil {
		return Execution{}, err
	}
	padding, err := io.ReadAll(r)
	if err == nil && !bytes.Equal(padding, buildPadding(state, l.SnapshotPadding)) {
		err = fmt.Errorf("the %d bytes of snapshot padding are wrong", len(padding))
	}
	return Execution{State: state, StateHash: state.Hash}, err
}

// buildPadding returns bytes that do not compress, so that a transfer takes the time that its size implies.
func buildPadding(state *State, size int) []byte {
	padding := make([]byte, size)
	_, _ = rand.NewChaCha8(state.Hash).Read(padding) // It never fails.
	return padding
}
