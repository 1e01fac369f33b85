// Package volumemove carries out a worker's part in the moves with data that its certified assignment names. The source connects to
// the target over TLS, and each accepts only the worker key of its own order. Package volumecopy has the protocol of a connection.
// See docs/internals/volume-moves.md.
package volumemove

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/worker/volumecopy"
	"github.com/quorate/quorate/internal/worker/volumestore"
)

// Config configures a Mover.
type Config struct {
	Key *certificate.PrivateKey
	// Port is where the worker listens while it is the target of a move. For 0, or if the port is taken, the system chooses one.
	Port   uint16
	Logger *slog.Logger
	// OnChange is called, without a lock of the Mover, when the result of ListUpdates may have changed.
	OnChange func()
}

// Mover runs the moves of one worker. Without moves it has no goroutine, no timer and no socket.
type Mover struct {
	config     Config
	background sync.WaitGroup
	// stallTimeout is the timeout of each stallGuard.
	stallTimeout time.Duration
	// passSlots has an element for each pass that runs beside tasks.
	passSlots chan struct{}
	// cleanupMutex serializes the removals of incomplete copies.
	cleanupMutex sync.Mutex

	// mutex guards the fields below, and the mutable ones of each move.
	mutex sync.Mutex
	store *volumestore.Store
	moves map[uint64]*move
	// receivers has the newest connection for each new copy, until that has stopped writing.
	receivers map[uint64]*receiver
	listener  *listener
}

// move is this worker's side of one order.
type move struct {
	// ctx ends when the order leaves the assignment.
	ctx      context.Context
	cancel   context.CancelFunc
	store    *volumestore.Store
	isTarget bool
	// markerMutex is held while a new copy gets its marker.
	markerMutex sync.Mutex

	order *statepb.MoveOrder
	// orderChanged is closed and replaced at each change of order.
	orderChanged chan struct{}
	update       *statepb.MoveUpdate
}

// New returns a mover without moves.
func New(config Config) *Mover {
	return &Mover{
		config: config, stallTimeout: defaultStallTimeout, passSlots: make(chan struct{}, maxConcurrentPasses),
		moves: map[uint64]*move{}, receivers: map[uint64]*receiver{},
	}
}

// HasOrders reports whether SetOrders would change nothing.
func (m *Mover) HasOrders(store *volumestore.Store, orders []*statepb.MoveOrder) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return store == m.store && len(orders) == len(m.moves) && !slices.ContainsFunc(orders, func(order *statepb.MoveOrder) bool {
		return m.moves[order.Id] == nil || !m.moves[order.Id].order.EqualVT(order)
	})
}

// SetOrders runs the moves of orders on store, which is nil only without orders. It ends all others, which write no marker once it
// has returned, and deletes their incomplete copies from store. Calls must not overlap.
func (m *Mover) SetOrders(store *volumestore.Store, orders []*statepb.MoveOrder) {
	m.mutex.Lock()
	var ended []*move
	for id, known := range m.moves {
		if store != m.store || !slices.ContainsFunc(orders, func(order *statepb.MoveOrder) bool { return order.Id == id }) {
			known.cancel()
			delete(m.moves, id)
			ended = append(ended, known)
		}
	}
	needsCleanup := store != nil && (store != m.store || len(ended) > 0)
	m.store = store
	for _, order := range orders {
		m.recordOrder(order)
	}
	m.updateListener()
	m.mutex.Unlock()
	for _, known := range ended {
		known.markerMutex.Lock()
		known.markerMutex.Unlock() //nolint:staticcheck // It only waits for a write that has begun.
	}
	if needsCleanup {
		m.background.Go(func() { m.removeIncompleteCopies(store) })
	}
}

func (m *Mover) recordOrder(order *statepb.MoveOrder) {
	if known := m.moves[order.Id]; known != nil {
		if !known.order.EqualVT(order) {
			close(known.orderChanged)
			known.order, known.orderChanged = order, make(chan struct{})
		}
		return
	}
	key := m.config.Key.Public()
	added := &move{
		store: m.store, isTarget: bytes.Equal(order.TargetWorkerKey, key[:]),
		order: order, orderChanged: make(chan struct{}), update: &statepb.MoveUpdate{MoveId: order.Id},
	}
	added.ctx, added.cancel = context.WithCancel(context.Background())
	if m.moves[order.Id] = added; added.isTarget {
		m.background.Go(func() { m.checkCompletion(added) })
	} else {
		m.background.Go(func() { m.sendMove(added) })
	}
}

// Close ends all moves, keeps their data, and waits for their goroutines.
func (m *Mover) Close() {
	m.SetOrders(nil, nil)
	m.background.Wait()
}

// ListUpdates returns a copy of what the worker states about each move, by ID. The caller must limit the texts.
func (m *Mover) ListUpdates() (updates []*statepb.MoveUpdate) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(m.moves)) {
		updates = append(updates, m.moves[id].update.CloneVT())
	}
	return updates
}

// getOrder also returns a channel that is closed when the order changes.
func (m *Mover) getOrder(mv *move) (*statepb.MoveOrder, <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return mv.order, mv.orderChanged
}

// waitForOrder returns the first order of mv for which isExpected holds, or the error of ctx.
func (m *Mover) waitForOrder(ctx context.Context, mv *move, isExpected func(*statepb.MoveOrder) bool) (*statepb.MoveOrder, error) {
	for {
		order, changed := m.getOrder(mv)
		if isExpected(order) {
			return order, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func isFinishing(order *statepb.MoveOrder) bool {
	return order.Phase == api.MovePhase_MOVE_PHASE_FINISHING
}

func (m *Mover) editUpdate(mv *move, edit func(*statepb.MoveUpdate)) {
	m.mutex.Lock()
	edit(mv.update)
	m.mutex.Unlock()
	m.config.OnChange()
}

// isTransient reports whether another connection may succeed after err.
func isTransient(err error) bool {
	return errors.Is(err, volumecopy.ErrConnection) || errors.Is(err, volumestore.ErrUnavailable) || errors.Is(err, volumestore.ErrUndetermined) ||
		errors.Is(err, context.Canceled)
}

// failMove asks the cluster to cancel mv. Managers confirm only equal updates, so the first failure stays.
func (m *Mover) failMove(mv *move, err error) {
	if mv.ctx.Err() != nil {
		return
	}
	m.config.Logger.Error("cannot move a volume", "error", err)
	m.editUpdate(mv, func(update *statepb.MoveUpdate) {
		if update.Failure == "" {
			update.Failure = err.Error()
		}
	})
	mv.cancel()
}

// removeIncompleteCopies deletes from store those that no order names.
func (m *Mover) removeIncompleteCopies(store *volumestore.Store) {
	m.cleanupMutex.Lock()
	defer m.cleanupMutex.Unlock()
	if err := store.RemoveIncoming(func(copyID uint64) bool {
		m.mutex.Lock()
		isNeeded, last := m.store != store, m.receivers[copyID]
		for _, known := range m.moves {
			isNeeded = isNeeded || findCopy(known.order, copyID) != nil
		}
		m.mutex.Unlock()
		if !isNeeded && last != nil {
			<-last.stopped
		}
		return isNeeded
	}); err != nil {
		m.config.Logger.Warn("cannot delete the incomplete copy of a cancelled move", "error", err)
	}
}

// findCopy returns the transfer of order that has the new copy with copyID, or nil.
func findCopy(order *statepb.MoveOrder, copyID uint64) *statepb.MovedCopy {
	for _, moved := range order.Copies {
		if moved.GetMarker().GetCopyId() == copyID {
			return moved
		}
	}
	return nil
}
