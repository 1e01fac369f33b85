package query

import "github.com/quorate/quorate/internal/state/store"

// readerRules lists the methods of Reader that feature level 1 replaces.
type readerRules interface {
	getStoppingCount(tasks store.TaskTally) uint32
	getUnresolvedFailure(s *store.Service) string
}

func (q *Reader) getRules() readerRules {
	if q.store.IsLevel1() {
		return level1Reader{}
	}
	return q
}

// level1Reader counts the stopping tasks on down workers too, and reports a failure until the next revision.
type level1Reader struct{}

func (level1Reader) getStoppingCount(tasks store.TaskTally) uint32 { return uint32(tasks.Stopping) }
func (level1Reader) getUnresolvedFailure(s *store.Service) string  { return s.LastFailure }
