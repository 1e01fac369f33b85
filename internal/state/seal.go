package state

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/history"
	"github.com/quorate/quorate/internal/state/orchestrator"
	"github.com/quorate/quorate/internal/state/parallel"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// Only decisions depend on each other. Sealing is the rest of a block: storing results and events, encoding and
// hashing. It runs as jobs on other processors, in part while the fleet is still being reconciled.

// Estimates of the time that sealing takes, by which it is divided among processors. They affect no result.
const (
	commandSealCostUs = 6
	taskChangesPerUs  = 2
)

// hashedTable is the part of table.Table that does not depend on its type parameters.
type hashedTable interface {
	Flush(hasher io.Writer)
	WriteSnapshot(writer *table.Writer)
}

// listTables returns the tables outside the fleet in the order of the state hash and of snapshots.
func (s *State) listTables() []hashedTable {
	tables := []hashedTable{
		&s.retiredKeys, &s.operators.byName, &s.joinTokens.byName, &s.sessions.sessions, &s.sessions.results,
		&s.secrets, &s.payloads,
		&s.witnesses.reporters, &s.witnesses.timeSamples, &s.witnesses.suspects, &s.witnesses.claims,
		&s.events[eventClassRoutine], &s.events[eventClassWorkload], &s.events[eventClassAccess],
		&s.grants, &s.cancellations, &s.proposals, &s.byteUsages,
		&s.witnesses.volumeClaims, &s.logReaders, &s.tombstones.rows, &s.tombstones.payloads, &s.networkShares,
	}
	return tables[:len(tables)-s.getFormat().missingTableCount]
}

// sealBuffers is the memory that sealing reuses from earlier blocks.
type sealBuffers struct {
	// hasher batches the many small writes of a block for SHA-256.
	hasher bufio.Writer
	// tableWrites is computed before the bytes that precede it in the hash.
	tableWrites bytes.Buffer
}

var sealBufferPool = sync.Pool{New: func() any { return new(sealBuffers) }}

// finishBlock runs the fleet's reconciliation, completes effects, and sets the state hash: SHA-256 of a tag, the parent's
// hash, the fleet's writes, the header, the membership if it changed, and the writes to each table.
// addHistoryToHash then completes it.
func (s *State) finishBlock(parentHash certificate.Hash, membershipChanged, timeAdvanced bool, effects *Effects) {
	hasher, buffers := sha256.New(), sealBufferPool.Get().(*sealBuffers)
	buffered, tableWrites := &buffers.hasher, &buffers.tableWrites
	buffered.Reset(hasher)
	// A hash never fails to write.
	_, _ = buffered.Write(append(append(buffered.AvailableBuffer(), "quorate/state/v1\x00"...), parentHash[:]...))

	// The fleet adds only workload events, so the tables before theirs are finished while it reconciles.
	var jobs parallel.Group
	defer jobs.Cancel()
	tables := s.listTables()
	earlyCount := slices.Index(tables, hashedTable(&s.events[eventClassWorkload]))
	commandCostUs := len(effects.Results) * commandSealCostUs
	storeCommandEvents := sync.OnceFunc(s.getRules().storeEvents)
	jobs.Add(commandCostUs, func() {
		storeCommandEvents()
		s.getSessions().finishSessions(timeAdvanced, effects)
		flushTables(tables[:earlyCount], tableWrites)
	})
	jobs.Add(len(effects.Results), effects.encodeResults)
	fleetEffects := s.orchestrator.EndBlock(&jobs, buffered)
	effects.ChangedWorkers, effects.TaskChanges = fleetEffects.ChangedWorkers, fleetEffects.TaskChanges
	jobs.Add(len(effects.TaskChanges)/taskChangesPerUs, func() {
		storeCommandEvents()
		s.getRules().storeFleetEvents(fleetEffects)
	})
	jobs.Wait()

	var membership *statepb.Membership
	if membershipChanged {
		membership = s.membership
	}
	for _, message := range [...]api.Message{s.header, membership} {
		prefix := binary.AppendUvarint(buffered.AvailableBuffer(), uint64(message.SizeVT()))
		_, _ = buffered.Write(api.AppendEncoded(prefix, message))
	}
	_, _ = tableWrites.WriteTo(buffered)
	flushTables(tables[earlyCount:], buffered)
	effects.SealedSegments = s.getRules().sealHistory(buffered)
	_ = buffered.Flush()
	// This is not deferred: after a panic, tableWrites may hold bytes that would enter the hash of another block.
	sealBufferPool.Put(buffers)
	hasher.Sum(s.hash[:0])
	s.getRules().addHistoryToHash()
}

// sealHistory writes the changes of the event history to hasher, and returns the segments that the block has filled.
func (s currentRules) sealHistory(hasher *bufio.Writer) []*history.Segment {
	return s.history.EndBlock(hasher)
}

// addHistoryToHash combines the hash of the block's writes with the heads of the event streams.
func (s currentRules) addHistoryToHash() {
	s.writesHash = s.hash
	s.hash = certificate.HashState(s.describeHistory())
}

func flushTables(tables []hashedTable, hasher io.Writer) {
	for _, rows := range tables {
		rows.Flush(hasher)
	}
}

// finishSessions stores the results of the block, and deletes those that have expired or exceed their signer's share.
func (c sessionController) finishSessions(timeAdvanced bool, effects *Effects) {
	c.sessions.applyResultWrites()
	sessionRows := 2 * len(effects.Results)
	if timeAdvanced {
		sessionRows += sessionSweepRows
	}
	c.sessions.sweepExpired(c.header.TimeMs, sessionRows)
	if !c.IsLevel1() {
		effects.EvictedResults = c.sessions.evictResults()
	}
	c.sessions.applyIndexWrites()
}

// encodeResults derives EncodedResults and ResultsTree from Results.
func (e *Effects) encodeResults() {
	if len(e.Results) == 0 {
		return
	}
	e.EncodedResults = make([][]byte, len(e.Results))
	for index, result := range e.Results {
		e.EncodedResults[index] = api.Encode(result)
	}
	e.ResultsTree = certificate.NewMerkleTree(e.EncodedResults)
}

func (s currentRules) storeFleetEvents(effects orchestrator.Effects) {
	for _, effect := range effects.Events {
		if event := (&api.Event{Action: effect.Action, Target: effect.Target, Message: effect.Message}); isServiceEvent(event) {
			s.getRules().storeEvents()
			s.getRules().writeServiceEvent(eventClassWorkload, effect.Owner, event)
		} else if effect.ReportingWorker != "" && !s.IsBelowLevel6() {
			s.getRules().storeEvents()
			s.getRules().writeServiceEvent(eventClassWorkload, workerOwnerPrefix+effect.ReportingWorker, event)
		} else {
			s.appendEvent(eventClassWorkload, event)
		}
	}
	s.getRules().storeEvents()
	s.getRules().writeTaskEvents(effects.TaskChanges)
}
