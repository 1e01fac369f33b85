package manager

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/state"
)

func (m *Manager) serveRead(ctx context.Context, key certificate.PublicKey, request *api.ReadRequest) (*api.ReadReply, error) {
	query := &api.Query{}
	if err := query.UnmarshalVT(request.Query); err != nil {
		return nil, fmt.Errorf("query: %w", err)
	}
	var committed *committedState
	var source *state.State
	var err error
	reply, height := &api.ReadReply{}, request.PinnedHeight
	if height == 0 {
		committed, err = m.waitForRead(ctx)
	} else if source, err = m.history.waitForQuerySource(ctx, query, height); err == nil && request.WaitForChange {
		if committed = m.waitForChange(ctx, key, query, source, height); committed == nil {
			return reply, nil
		}
	}
	if err != nil {
		return nil, err
	}
	if committed != nil {
		source, height, reply.Certificate = committed.state, committed.checkpoint.Height, committed.certificate
	}
	result, encoded, err := m.runQuery(ctx, key, query, source)
	if err != nil {
		return nil, err
	}
	if len(result.NextPageToken) > 0 {
		m.history.pinForQuery(query, height, source)
	}
	digest := sha256.Sum256(encoded)
	reply.Digest = digest[:]
	if !request.DigestOnly {
		reply.Result = encoded
	}
	return reply, nil
}

func (m *Manager) runQuery(ctx context.Context, key certificate.PublicKey, query *api.Query, source *state.State) (*api.QueryResult, []byte, error) {
	slots := m.querySlots
	if state.ReadsArchive(query) {
		slots = m.archiveQuerySlots
	}
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-ctx.Done():
		return nil, nil, fmt.Errorf("wait for a query slot: %w", ctx.Err())
	}
	m.metrics.reads.Inc()
	result, err := source.QueryArchive(m.archive, key, query)
	if err != nil {
		return nil, nil, err
	}
	return result, api.Encode(result), nil
}

// hashAllPages returns a digest of the result of query, or nil if ctx ends or a segment is missing. A query with a
// limit has only one page.
func (m *Manager) hashAllPages(ctx context.Context, key certificate.PublicKey, query *api.Query, source *state.State) []byte {
	hasher := sha256.New()
	for query = query.CloneVT(); ; {
		result, encoded, err := m.runQuery(ctx, key, query, source)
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
func (m *Manager) waitForChange(ctx context.Context, key certificate.PublicKey, query *api.Query, known *state.State, height uint64) *committedState {
	ctx, cancel := context.WithTimeout(ctx, api.ChangeWaitTimeout)
	defer cancel()
	m.changeWaitCount.Add(1)
	defer m.changeWaitCount.Add(-1)
	knownDigest := m.hashAllPages(ctx, key, query, known)
	for {
		latest, err := m.history.waitUntil(ctx, func(latest *committedState) bool { return latest.checkpoint.Height > height && latest.canServeReads() })
		if err != nil {
			return nil
		}
		startedAt := time.Now()
		if digest := m.hashAllPages(ctx, key, query, latest.state); ctx.Err() == nil && !bytes.Equal(digest, knownDigest) {
			return latest
		}
		height = latest.checkpoint.Height
		pause := max(changeCheckFactor*time.Since(startedAt), time.Duration(m.changeWaitCount.Load())*minChangeCheckInterval)
		if wait.Sleep(ctx, pause) != nil {
			return nil
		}
	}
}
