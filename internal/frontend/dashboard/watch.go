package dashboard

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/async/wait"
)

// reading is the newest outcome of a watch. The zero value means that the first read has not returned.
type reading struct {
	// result is nil if err is set, and in the watches that set claims, stats or logRows.
	result  *api.QueryResult
	claims  any
	stats   *[]client.TaskStats
	logRows []logRow
	height  uint64
	err     error
	// duration is that of the newest read that did not wait for a change.
	duration time.Duration
}

// watch is a goroutine whose readings all streams share. watchSet.mutex guards its fields.
type watch struct {
	latest reading
	// verifiedAt is the time of the newest reading without an error, or else of the start of the watch.
	verifiedAt time.Time
	// subscribers includes the streams that have ended within watchRetention.
	subscribers map[wait.Signal]struct{}
	cancel      context.CancelFunc
}

// watchSet holds the running watches by key.
type watchSet struct {
	ctx     context.Context
	mutex   sync.Mutex
	watches map[string]*watch
}

// producer publishes readings until ctx ends.
type producer func(ctx context.Context, publish func(reading))

var errTooManyWatches = fmt.Errorf("the open pages already watch %d queries, which is the limit", maxWatches)

// subscribe notifies changed of each reading of the watch with key, until ctx ends. A new watch runs produce.
// Each signal may subscribe to a key once.
func (s *watchSet) subscribe(ctx context.Context, key string, produce producer, changed wait.Signal) (*watch, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w := s.watches[key]
	if w == nil {
		if len(s.watches) >= maxWatches {
			return nil, errTooManyWatches
		}
		watchCtx, cancel := context.WithCancel(s.ctx)
		w = &watch{verifiedAt: time.Now(), subscribers: map[wait.Signal]struct{}{}, cancel: cancel}
		s.watches[key] = w
		go produce(watchCtx, func(latest reading) { s.publish(w, latest) })
	}
	w.subscribers[changed] = struct{}{}
	context.AfterFunc(ctx, func() {
		_ = wait.Sleep(s.ctx, watchRetention) // At shutdown the watch is released at once.
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(w.subscribers, changed)
		if len(w.subscribers) == 0 {
			w.cancel()
			delete(s.watches, key)
		}
	})
	return w, nil
}

func (s *watchSet) publish(w *watch, latest reading) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if w.latest = latest; latest.err == nil {
		w.verifiedAt = time.Now()
	}
	for subscriber := range w.subscribers {
		subscriber.Notify()
	}
}

func (s *watchSet) getLatest(w *watch) (latest reading, verifiedAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return w.latest, w.verifiedAt
}

// watchQuery waits for a change while the result of query is stable. After a change it pauses and reads again, because
// a wait that returns at once makes each manager run the query twice more than a read does.
func watchQuery(reader Reader, query *api.Query) producer {
	return func(ctx context.Context, publish func(reading)) {
		var previous reading
		for sinceHeight := uint64(0); ; {
			startedAt, next := time.Now(), reading{duration: previous.duration}
			next.result, next.height, next.err = reader.WaitForChange(ctx, query, sinceHeight)
			if ctx.Err() != nil {
				return
			}
			if sinceHeight == 0 && next.err == nil {
				next.duration = time.Since(startedAt)
			}
			publish(next)
			pause := min(max(minReadPause, readPauseFactor*next.duration), maxReadPause)
			switch {
			case next.height == 0, query.Kind == api.QueryKind_QUERY_KIND_CLUSTER:
				// A failed read has no height to wait from. The totals include the time, so each block changes them.
				sinceHeight, pause = 0, statusInterval
			case next.result.EqualVT(previous.result):
				// The wait has usually outlasted the pause.
				sinceHeight, pause = next.height, pause-time.Since(startedAt)
			default:
				sinceHeight = 0
			}
			if previous = next; wait.Sleep(ctx, pause) != nil {
				return
			}
		}
	}
}

// pollClaims polls, because a manager's claims are no part of the state that a watch covers.
func pollClaims(getClaims func(context.Context) any) producer {
	return func(ctx context.Context, publish func(reading)) {
		for {
			publish(reading{claims: getClaims(ctx)})
			if wait.Sleep(ctx, statusInterval) != nil {
				return
			}
		}
	}
}
