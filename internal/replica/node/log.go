package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

const logFormatVersion = 2

// blockLocation locates the record of a final block.
type blockLocation struct {
	height   uint64
	position storage.Position
	// size is that of the block's encoding.
	size int
	// commit locates the block's certificate. It is zero if the log has only that of a descendant.
	commit storage.Position
}

func (l blockLocation) isCertified() bool { return l.commit != storage.Position{} }

// queuedBatch is consecutive final blocks with the certificate of the last, before they are written.
type queuedBatch struct {
	blocks    []*peerpb.Block
	locations []blockLocation
	commit    *peerpb.CommitRecord
	size      int
}

// syncTicket names a job of the log, counting from 1.
type syncTicket uint64

// logJob is one background job of the log. It does its work in the order of the fields.
type logJob struct {
	mustRotate bool
	batches    []*queuedBatch
	evidence   []*api.Evidence
	mustSync   bool
	// firstSegment is the oldest segment to keep, or 0.
	firstSegment uint64
}

// blockLog is the log of final blocks, with an index. It is written in the background, and synced only before a
// signature, the journal or a snapshot relies on it.
type blockLog struct {
	records *storage.Log
	// final is a gapless part of the chain that ends at the last written block. Its elements never change, so
	// background jobs may read a subslice.
	final []blockLocation
	// retainedBytes is the size of the part of final that is kept without a pin.
	retainedBytes uint64
	// last is the position of the newest block, written or not.
	last Position

	// next is the job that starts at writeAt, which is zero if it has nothing to do.
	next                    logJob
	writeAt                 time.Time
	queuedBytes             int
	startedJob, finishedJob syncTicket
	jobStartedAt            time.Time

	firstSegment uint64
	segmentBytes int
}

// immediately is a time in the past that is not zero.
var immediately = time.Unix(0, 0)

// appendCommits queues the blocks of one certificate, except those that the log has, and returns their size. Small
// neighbors share the newest certificate, which saves its bytes and its verification in catch-up.
func (l *blockLog) appendCommits(now time.Time, commits []consensus.OpaqueCommitted) (size int) {
	commits = commits[countLeading(commits, func(committed consensus.OpaqueCommitted) bool {
		return l.last.Reaches(getPosition(&committed.Checkpoint))
	}):]
	if len(commits) == 0 {
		return 0
	}
	certified, batches := &commits[len(commits)-1], l.next.batches
	if count := len(batches); count == 0 || l.last.Epoch != certified.Checkpoint.Epoch || l.last.Height+1 != commits[0].Checkpoint.Height ||
		len(batches[count-1].blocks)+len(commits) > maxMergedBlocks || batches[count-1].size >= maxMergedBytes {
		l.next.batches = append(l.next.batches, &queuedBatch{commit: &peerpb.CommitRecord{FormatVersion: logFormatVersion}})
	}
	batch := l.next.batches[len(l.next.batches)-1]
	for index := range commits {
		// The copy of the hash keeps the batch from retaining the states in commits.
		committed, hash := &commits[index], commits[index].Checkpoint.BlockHash
		block := &peerpb.Block{Header: committed.Block.Header, Payload: committed.Block.Payload}
		location := blockLocation{height: committed.Checkpoint.Height, size: block.SizeVT()}
		batch.blocks, batch.locations = append(batch.blocks, block), append(batch.locations, location)
		batch.commit.BlockHashes, size = append(batch.commit.BlockHashes, hash[:]), size+location.size
	}
	batch.commit.Certificate, l.last = certified.Proof.Certificate, getPosition(&certified.Checkpoint)
	batch.size, l.queuedBytes, l.segmentBytes = batch.size+size, l.queuedBytes+size, l.segmentBytes+size
	if l.queuedBytes >= logWriteBytes {
		l.writeAt = immediately
	} else if l.writeAt.IsZero() {
		l.writeAt = now.Add(logWriteDelay)
	}
	return size
}

// countLeading returns the length of the longest prefix of elements that all satisfy predicate.
func countLeading[T any](elements []T, predicate func(T) bool) int {
	count := 0
	for count < len(elements) && predicate(elements[count]) {
		count++
	}
	return count
}

func (l *blockLog) appendEvidence(evidence ...*api.Evidence) {
	l.next.evidence = append(l.next.evidence, evidence...)
	l.requestSync()
}

// requestSync returns the ticket of a job that makes everything appended so far durable.
func (l *blockLog) requestSync() syncTicket {
	l.next.mustSync, l.writeAt = true, immediately
	return l.startedJob + 1
}

func (l *blockLog) hasSynced(ticket syncTicket) bool { return l.finishedJob >= ticket }

func (l *blockLog) isIdle() bool { return l.startedJob == l.finishedJob && l.writeAt.IsZero() }

func (l *blockLog) takeJob(journal *signingJournal) *logJob {
	job := l.next
	for _, batch := range job.batches {
		if journal.managerName != "" {
			batch.commit.JournalSequence, batch.commit.ManagerName = journal.syncedSequence, journal.managerName
		}
	}
	l.next, l.writeAt, l.queuedBytes = logJob{}, time.Time{}, 0
	l.startedJob++
	return &job
}

// writeLog starts the next job when it is due, unless one is in progress.
func (n *Node) writeLog() {
	log := &n.log
	if log.startedJob != log.finishedJob || log.writeAt.IsZero() || n.failure != nil || !n.isDue(log.writeAt) {
		return
	}
	job := log.takeJob(&n.journal)
	log.jobStartedAt = n.now
	n.runInBackground(func() func() {
		err := job.writeRecords(log.records)
		return func() {
			if n.stopOnError(err) {
				return
			}
			log.finishedJob++
			for _, batch := range job.batches {
				log.indexFinal(batch.locations)
			}
		}
	})
}

// writeRecords does the job, and completes the locations of its batches.
func (j *logJob) writeRecords(records *storage.Log) (err error) {
	if j.mustRotate {
		err = records.Rotate()
	}
	var buffer []byte
	appendRecord := func(record *peerpb.LogRecord) (position storage.Position) {
		if err == nil {
			buffer = api.AppendEncoded(buffer[:0], record)
			position, err = records.Append(buffer)
		}
		return position
	}
	for _, batch := range j.batches {
		for index, block := range batch.blocks {
			batch.locations[index].position = appendRecord(&peerpb.LogRecord{Block: block})
		}
		batch.locations[len(batch.blocks)-1].commit = appendRecord(&peerpb.LogRecord{Commit: batch.commit})
	}
	for _, evidence := range j.evidence {
		appendRecord(&peerpb.LogRecord{Evidence: evidence})
	}
	if err == nil && j.mustSync {
		err = records.RemoveBefore(storage.Position{Segment: j.firstSegment})
	}
	return err
}

// indexFinal adds the blocks of one certificate to l.final, which restarts after a gap.
func (l *blockLog) indexFinal(locations []blockLocation) {
	if len(l.final) > 0 && locations[0].height > l.final[len(l.final)-1].height+1 {
		l.final, l.retainedBytes = nil, 0
	}
	l.retainedBytes += sumSizes(locations)
	l.final = append(l.final, locations...)
}

// listFinalAbove returns the indexed blocks above height.
func (l *blockLog) listFinalAbove(height uint64) []blockLocation {
	index, _ := slices.BinarySearchFunc(l.final, height, func(location blockLocation, height uint64) int {
		return cmp.Or(cmp.Compare(location.height, height), -1)
	})
	return l.final[index:]
}

func sumSizes(locations []blockLocation) (size uint64) {
	for _, location := range locations {
		size += uint64(location.size)
	}
	return size
}

// compactLog starts a new segment once the log has grown enough, and removes the segments that hold only blocks up to
// height. It keeps all the blocks of one certificate together, and always the newest certificate.
func (n *Node) compactLog(height uint64) {
	log := &n.log
	if log.segmentBytes >= n.config.Tuning.SegmentBytes {
		log.next.mustRotate, log.segmentBytes = true, 0
	}
	removedCount := len(log.final) - max(len(log.listFinalAbove(height)), 1)
	for removedCount > 0 && !log.final[removedCount-1].isCertified() {
		removedCount--
	}
	if removedCount < 0 {
		return
	}
	log.final = slices.Clone(log.final[removedCount:])
	oldest := slices.MinFunc(log.final, func(first, second blockLocation) int { return first.position.Compare(second.position) })
	if oldest.position.Segment > log.firstSegment {
		log.firstSegment, log.next.firstSegment = oldest.position.Segment, oldest.position.Segment
		log.appendEvidence(n.evidence...)
	}
}

// readRecord is safe beside the other methods.
func (l *blockLog) readRecord(position storage.Position) (*peerpb.LogRecord, error) {
	encoded, err := l.records.Read(position)
	if err != nil {
		return nil, err
	}
	return decodeLogRecord(encoded)
}

func decodeLogRecord(encoded []byte) (*peerpb.LogRecord, error) {
	record := &peerpb.LogRecord{}
	if err := record.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("log record: %w", err)
	}
	if record.Commit != nil && record.Commit.FormatVersion != logFormatVersion {
		return nil, fmt.Errorf("the log has format version %d, expected at most %d", record.Commit.FormatVersion, logFormatVersion)
	}
	convertVersion1Commit(record)
	return record, nil
}
