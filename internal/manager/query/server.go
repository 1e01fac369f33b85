// Package query serves clients' reads and backups from a manager's committed states.
package query

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/manager/archive"
	"github.com/quorate/quorate/internal/manager/freshness"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/state"
)

// Config holds all that a Server uses of the rest of the manager.
type Config struct {
	States     *statestore.Store
	Freshness  *freshness.Monitor
	Archive    *archive.Archive
	BuiltPages prometheus.Counter
	// Throttling is optional.
	Throttling *fairshare.Monitor
}

// Server serves the reads and backups of all clients.
type Server struct {
	config Config
	// The queries that read the archive are slow, and have their own resources so that they delay no others.
	stateQueries, archiveQueries queryResources
	// commitChecks counts how often a read that waits for a change has woken up after a commit.
	commitChecks *fairshare.Rate[certificate.PublicKey]

	backupBytes *fairshare.Rate[certificate.PublicKey]
	// backupSlot admits one writer of a snapshot at a time.
	backupSlot *fairshare.Semaphore[certificate.PublicKey]
	// backups maps a certificate.PublicKey to its *backupStream.
	backups sync.Map
}

// queryResources holds what the queries of one kind share. A key builds one page at a time, because of pageBytes.Run.
type queryResources struct {
	slots     *fairshare.Semaphore[certificate.PublicKey]
	pageBytes *fairshare.Rate[certificate.PublicKey]
	pins      *pinTable
}

func newQueryResources(monitor *fairshare.Monitor, kind string, pinLimits fairshare.QuotaLimits) queryResources {
	return queryResources{
		slots:     fairshare.NewSemaphore[certificate.PublicKey](monitor.NewResource(kind+"_time"), maxConcurrentQueries),
		pageBytes: fairshare.NewRate[certificate.PublicKey](monitor.NewResource(kind+"_bytes"), responseByteLimits),
		pins:      newPinTable(monitor.NewResource(kind+"_pins"), pinLimits),
	}
}

// NewServer returns a Server, which the caller must close.
func NewServer(config Config) *Server {
	monitor := config.Throttling
	return &Server{
		config:         config,
		stateQueries:   newQueryResources(monitor, "query", statePinLimits),
		archiveQueries: newQueryResources(monitor, "history_query", historyPinLimits),
		commitChecks:   fairshare.NewRate[certificate.PublicKey](monitor.NewResource("commit_checks"), commitCheckLimits),
		backupBytes:    fairshare.NewRate[certificate.PublicKey](monitor.NewResource("backup_bytes"), responseByteLimits),
		backupSlot:     fairshare.NewSemaphore[certificate.PublicKey](monitor.NewResource("backup_time"), 1),
	}
}

// Prune releases the pins and the states of backups that have expired at now.
func (s *Server) Prune(now time.Time) {
	s.stateQueries.pins.removeExpired(now)
	s.archiveQueries.pins.removeExpired(now)
	s.closeIdleBackups(backupDuration)
}

func (s *Server) getResources(query *api.Query) *queryResources {
	if state.ReadsArchive(query) {
		return &s.archiveQueries
	}
	return &s.stateQueries
}

var errCommitsStalled = fmt.Errorf("manager has committed no block for %v", maxCommitAge)

// CheckQuorum returns why the manager serves no fresh read, or nil. Without a quorum the last state still holds every
// acknowledged command, but it no longer follows the workers, so a reader must not take it for the current one.
func (s *Server) CheckQuorum() error {
	if err := s.config.Freshness.CheckReady(); err != nil {
		return err
	}
	if !s.config.States.HasRecentCommit(maxCommitAge) {
		return errCommitsStalled
	}
	return nil
}

// ServeRead returns one page of query, the decoded request.Query, as the client with key may see it.
func (s *Server) ServeRead(
	ctx context.Context, key certificate.PublicKey, request *api.ReadRequest, query *api.Query,
) (*api.ReadReply, error) {
	var committed *statestore.Committed
	var source *state.State
	var err error
	reply, height := &api.ReadReply{}, request.PinnedHeight
	if height == 0 {
		if committed, err = s.config.Freshness.WaitForRead(ctx); err == nil {
			err = s.CheckQuorum()
		}
	} else {
		source, err = s.waitForSource(ctx, pinID{key, height}, query)
	}
	if err != nil {
		return nil, err
	}
	if height != 0 && request.WaitForChange {
		committed = s.waitForChange(ctx, key, query, source, height)
		if committed == nil {
			return reply, nil
		}
	}
	if committed != nil {
		source, height, reply.Certificate = committed.State, committed.Checkpoint.Height, committed.Certificate
	}
	built, err := s.buildPage(ctx, key, query, source, !request.DigestOnly)
	if err != nil {
		return nil, err
	}
	if len(built.nextToken) > 0 {
		s.pinSource(pinID{key, height}, query, source)
	}
	reply.Digest, reply.Result = built.digest[:], built.encoded
	return reply, nil
}

// pinSource keeps no more of source than the later pages of query need.
func (s *Server) pinSource(id pinID, query *api.Query, source *state.State) {
	if state.ReadsArchive(query) {
		source = source.ReduceToHistory()
	}
	s.getResources(query).pins.pinState(id, source, time.Now())
}

// waitForSource returns a state at id.height that can serve query, once that height has committed. query may be nil.
func (s *Server) waitForSource(ctx context.Context, id pinID, query *api.Query) (*state.State, error) {
	if pinned := cmp.Or(s.getResources(query).pins.findState(id), s.stateQueries.pins.findState(id)); pinned != nil {
		return pinned, nil
	}
	return s.config.States.WaitForHeight(ctx, id.height)
}

// page is one result of a query.
type page struct {
	// encoded is nil unless the page is to be sent.
	encoded   []byte
	digest    [sha256.Size]byte
	nextToken []byte
}

var taskBuffers = sync.Pool{New: func() any { return new(state.EncodedTasks) }}

// buildPage runs query within the shares of key.
func (s *Server) buildPage(
	ctx context.Context, key certificate.PublicKey, query *api.Query, source *state.State, isSent bool,
) (built page, _ error) {
	var result *api.QueryResult
	var slotError, queryError error
	runQuery := func() {
		s.config.BuiltPages.Inc()
		tasks := taskBuffers.Get().(*state.EncodedTasks)
		defer taskBuffers.Put(tasks)
		defer tasks.Reset()
		result, queryError = source.QueryWithEncodedTasks(s.config.Archive, key, query, tasks)
		if queryError != nil {
			return
		}
		encoded, hasher := api.Encode(result), sha256.New()
		hasher.Write(encoded)
		hasher.Write(tasks.Bytes())
		built.digest, built.nextToken = [sha256.Size]byte(hasher.Sum(nil)), result.NextPageToken
		if isSent {
			built.encoded = bytes.Join([][]byte{encoded, tasks.Bytes()}, nil)
		}
	}
	resources := s.getResources(query)
	rateError := resources.pageBytes.Run(ctx, key, func() float64 {
		slotError = resources.slots.Run(ctx, key, runQuery)
		return float64(len(built.encoded))
	})
	if err := cmp.Or(rateError, slotError); err != nil {
		return page{}, fmt.Errorf("wait for a query slot: %w", err)
	}
	return built, queryError
}

// hashAllPages returns a digest of the result of query, or nil if ctx ends or a segment is missing. A query with a
// limit has only one page.
func (s *Server) hashAllPages(ctx context.Context, key certificate.PublicKey, query *api.Query, source *state.State) []byte {
	hasher := sha256.New()
	for query = query.CloneVT(); ; {
		built, err := s.buildPage(ctx, key, query, source, false)
		if err != nil {
			return nil
		}
		hasher.Write(built.digest[:])
		query.PageToken = built.nextToken
		if len(query.PageToken) == 0 || query.Limit > 0 {
			return hasher.Sum(nil)
		}
	}
}

// waitForChange returns a state after height in which query has another result than in known, or nil after
// api.ChangeWaitTimeout.
func (s *Server) waitForChange(ctx context.Context, key certificate.PublicKey, query *api.Query, known *state.State, height uint64) *statestore.Committed {
	ctx, cancel := context.WithTimeout(ctx, api.ChangeWaitTimeout)
	defer cancel()
	knownDigest := s.hashAllPages(ctx, key, query, known)
	for {
		latest, err := s.config.States.WaitUntil(ctx, func(latest *statestore.Committed) bool {
			return latest.Checkpoint.Height > height && latest.CanServeReads()
		})
		if err != nil {
			return nil
		}
		startedAt := time.Now()
		if digest := s.hashAllPages(ctx, key, query, latest.State); ctx.Err() == nil && !bytes.Equal(digest, knownDigest) {
			return latest
		}
		height = latest.Checkpoint.Height
		err = wait.Sleep(ctx, changeCheckFactor*time.Since(startedAt))
		if err == nil {
			err = s.commitChecks.ChargeAndWait(ctx, key, 1)
		}
		if err != nil {
			return nil
		}
	}
}
