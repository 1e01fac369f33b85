// Package query reads services, tasks and workers: pages for operators, and single values for the manager and the rest
// of the state machine. It never writes, and callers must not modify the messages that it returns.
package query

import (
	"github.com/quorate/quorate/internal/state/scheduler"
	"github.com/quorate/quorate/internal/state/store"
)

// Reader reads one version of the store. Outside a block it is safe for concurrent use.
type Reader struct {
	store *store.Store
	// scheduler explains why tasks are pending.
	scheduler scheduler.Scheduler
	// shares is nil without WithShares.
	shares *NetworkShares
}

// NewReader returns a reader of st.
func NewReader(st *store.Store) *Reader {
	return &Reader{store: st, scheduler: scheduler.NewReadOnly(st)}
}
