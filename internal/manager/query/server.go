// Package query serves clients' reads and backups from a manager's committed states.
package query

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/manager/archive"
	"github.com/quorate/quorate/internal/manager/freshness"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/state"
)

// Config holds all that a Server uses of the rest of the manager.
type Config struct {
	States    *statestore.Store
	Freshness *freshness.Monitor
	Archive   *archive.Archive
	// DataDirectory holds the temporary file of a backup.
	DataDirectory string
	BuiltPages    prometheus.Counter
}

// Server serves the reads and backups of all clients.
type Server struct {
	config Config
	backup backupFile
	// querySlots is a semaphore of maxConcurrentQueries.
	querySlots chan struct{}
	// archiveQuerySlots is the same for the queries that read the archive, so that they delay no others.
	archiveQuerySlots chan struct{}
	// changeWaitCount is the number of reads that wait for a change.
	changeWaitCount atomic.Int64
}

// NewServer returns a Server, which the caller must close.
func NewServer(config Config) *Server {
	return &Server{
		config:            config,
		querySlots:        make(chan struct{}, maxConcurrentQueries),
		archiveQuerySlots: make(chan struct{}, maxConcurrentQueries),
	}
}

// ServeRead returns one page of the query of request, as the client with key may see it.
func (s *Server) ServeRead(ctx context.Context, key certificate.PublicKey, request *api.ReadRequest) (*api.ReadReply, error) {
	query := &api.Query{}
	if err := query.UnmarshalVT(request.Query); err != nil {
		return nil, fmt.Errorf("query: %w", err)
	}
	var committed *statestore.Committed
	var source *state.State
	var err error
	reply, height := &api.ReadReply{}, request.PinnedHeight
	if height == 0 {
		committed, err = s.config.Freshness.WaitForRead(ctx)
	} else if source, err = s.config.States.WaitForQuerySource(ctx, query, height); err == nil && request.WaitForChange {
		if committed = s.waitForChange(ctx, key, query, source, height); committed == nil {
			return reply, nil
		}
	}
	if err != nil {
		return nil, err
	}
	if committed != nil {
		source, height, reply.Certificate = committed.State, committed.Checkpoint.Height, committed.Certificate
	}
	result, encoded, err := s.runQuery(ctx, key, query, source)
	if err != nil {
		return nil, err
	}
	if len(result.NextPageToken) > 0 {
		s.config.States.PinForQuery(query, height, source)
	}
	digest := sha256.Sum256(encoded)
	reply.Digest = digest[:]
	if !request.DigestOnly {
		reply.Result = encoded
	}
	return reply, nil
}

func (s *Server) runQuery(ctx context.Context, key certificate.PublicKey, query *api.Query, source *state.State) (*api.QueryResult, []byte, error) {
	slots := s.querySlots
	if state.ReadsArchive(query) {
		slots = s.archiveQuerySlots
	}
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-ctx.Done():
		return nil, nil, fmt.Errorf("wait for a query slot: %w", ctx.Err())
	}
	s.config.BuiltPages.Inc()
	result, err := source.QueryArchive(s.config.Archive, key, query)
	if err != nil {
		return nil, nil, err
	}
	return result, api.Encode(result), nil
}

// hashAllPages returns a digest of the result of query, or nil if ctx ends or a segment is missing. A query with a
// limit has only one page.
func (s *Server) hashAllPages(ctx context.Context, key certificate.PublicKey, query *api.Query, source *state.State) []byte {
	hasher := sha256.New()
	for query = query.CloneVT(); ; {
		result, encoded, err := s.runQuery(ctx, key, query, source)
		if err != nil {
			return nil
		}
		hasher.Write(encoded)
		if query.PageToken = result.NextPageToken; len(query.PageToken) == 0 || query.Limit > 0 {
			return hasher.Sum(nil)
		}
	}
}

// waitForChange returns a state after height in which query has another result than in known, or nil after
// api.ChangeWaitTimeout.
func (s *Server) waitForChange(ctx context.Context, key certificate.PublicKey, query *api.Query, known *state.State, height uint64) *statestore.Committed {
	ctx, cancel := context.WithTimeout(ctx, api.ChangeWaitTimeout)
	defer cancel()
	s.changeWaitCount.Add(1)
	defer s.changeWaitCount.Add(-1)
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
		pause := max(changeCheckFactor*time.Since(startedAt), time.Duration(s.changeWaitCount.Load())*minChangeCheckInterval)
		if wait.Sleep(ctx, pause) != nil {
			return nil
		}
	}
}
