package corebench

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/roundtrip"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// stream summarizes the payloads of one origin, in order. A lost, repeated, reordered or changed payload changes it.
type stream struct {
	Count    uint64
	Checksum uint32
}

func (s *stream) addPayloads(payloads []byte) {
	s.Count += uint64(len(payloads) / payloadBytes)
	s.Checksum = crc32.Update(s.Checksum, checksumTable, payloads)
}

// state is the replicated state. Chain covers the blocks that are not empty.
type state struct {
	Chain   certificate.Hash
	Streams [certificate.ManagerCount]stream
}

type execution = consensus.Execution[state, struct{}]

// batch holds consecutive payloads of one origin.
type batch struct {
	firstSequence uint64
	payloads      []byte
	arrival       time.Time
}

// application orders payloads and hashes them. It does not filter duplicates, so that the final check detects them.
type application struct {
	// committedSignal receives a value after each commit.
	committedSignal wait.Signal
	notifyWork      func()

	mutex     sync.Mutex
	pool      [certificate.ManagerCount][]batch
	committed state
	// blockCount counts the committed blocks.
	blockCount uint64
}

// addBatch takes payloads that start with the origin and the sequence number, as a generator writes them.
func (a *application) addBatch(origin int, payloads []byte) {
	a.mutex.Lock()
	a.pool[origin] = append(a.pool[origin], batch{binary.BigEndian.Uint64(payloads[1:]), payloads, time.Now()})
	a.mutex.Unlock()
	a.notifyWork()
}

func (a *application) getCommitted() (committed state, blockCount uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.committed, a.blockCount
}

// listPending returns the batches of origin that continue parent without a gap. The caller holds the mutex.
func (a *application) listPending(parent state, origin int) []batch {
	pool, next := a.pool[origin], parent.Streams[origin].Count
	start := slices.IndexFunc(pool, func(b batch) bool { return b.firstSequence == next })
	if start < 0 {
		return nil
	}
	end := start
	for ; end < len(pool) && pool[end].firstSequence == next; end++ {
		next += uint64(len(pool[end].payloads) / payloadBytes)
	}
	return pool[start:end]
}

func (a *application) BuildPayload(parent state) []byte {
	var parts [][]byte
	a.mutex.Lock()
	for origin := range a.pool {
		for _, pending := range a.listPending(parent, origin) {
			parts = append(parts, pending.payloads)
		}
	}
	a.mutex.Unlock()
	return slices.Concat(parts...)
}

func (a *application) ForwardWork(parent state, _ uint64, _ time.Time) (_ []byte, arrival time.Time, found bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for origin := range a.pool {
		if pending := a.listPending(parent, origin); len(pending) > 0 && (!found || pending[0].arrival.Before(arrival)) {
			arrival, found = pending[0].arrival, true
		}
	}
	return nil, arrival, found
}

func (a *application) GetRoundTrips(state) roundtrip.Matrix { return roundtrip.Matrix{} }

func (a *application) HasWork(parent state) bool {
	_, _, found := a.ForwardWork(parent, 0, time.Time{})
	return found
}

func (*application) Execute(parent state, _ *certificate.Managers, _ uint64, block []byte) (execution, error) {
	next := parent
	if len(block)%payloadBytes != 0 {
		return execution{}, fmt.Errorf("block size %d is not a multiple of %d", len(block), payloadBytes)
	}
	for payload := range slices.Chunk(block, payloadBytes) {
		if int(payload[0]) >= len(next.Streams) {
			return execution{}, fmt.Errorf("origin %d is not a replica index", payload[0])
		}
		next.Streams[payload[0]].addPayloads(payload)
	}
	if len(block) > 0 {
		hash := sha256.New()
		hash.Write(next.Chain[:])
		hash.Write(block)
		hash.Sum(next.Chain[:0])
	}
	return execution{State: next, StateHash: next.Chain}, nil
}

func (a *application) Commit(blocks []consensus.Committed[state, struct{}]) {
	a.setCommitted(blocks[len(blocks)-1].Execution.State, len(blocks))
}

func (a *application) Install(installed state, _ *api.CommitCertificate, _ certificate.Checkpoint) {
	a.setCommitted(installed, 0)
}

func (a *application) setCommitted(committed state, blockCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.committed = committed
	a.blockCount += uint64(blockCount)
	for origin, pool := range a.pool {
		a.pool[origin] = slices.DeleteFunc(pool, func(b batch) bool { return b.firstSequence < committed.Streams[origin].Count })
	}
	a.committedSignal.Notify()
}

func (*application) WriteSnapshot(written state, writer io.Writer) error {
	return binary.Write(writer, binary.BigEndian, written)
}

func (*application) ReadSnapshot(reader io.Reader, _ certificate.Hash) (execution, error) {
	var read state
	err := binary.Read(reader, binary.BigEndian, &read)
	return execution{State: read, StateHash: read.Chain}, err
}

func (a *application) ReceiveGossip(from int, gossip []byte) time.Duration {
	if len(gossip) > 0 && len(gossip)%payloadBytes == 0 {
		a.addBatch(from, gossip)
	}
	return 0
}

func (*application) EnterEpoch(reconfiguration state, _ *certificate.Managers) state {
	return reconfiguration
}
func (*application) GetGenesisState() (state, error)      { return state{}, nil }
func (*application) IsLearner(certificate.PublicKey) bool { return false }
func (*application) FindReplacedIndex(uint64) (int, bool) { return 0, false }
func (*application) StatusChanged()                       {}
