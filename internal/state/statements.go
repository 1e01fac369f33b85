package state

import "github.com/quorate/quorate/api"

// WorkerStatement is a statement whose signature by worker WorkerIndex the caller has verified.
type WorkerStatement struct {
	WorkerIndex uint32
	Body        *api.WorkerStatement
}

// GetStatementSequence returns the sequence number of the newest applied statement of a worker, or 0.
func (s *State) GetStatementSequence(workerIndex uint32) uint64 {
	newest, _ := s.witnesses.statements.Get(workerIndex)
	return newest.GetSequence()
}

// applyStatements records when each worker was last heard, and applies its facts about its own tasks.
func (s *State) applyStatements(statements []WorkerStatement) {
	for _, statement := range statements {
		if statement.Body.Sequence <= s.GetStatementSequence(statement.WorkerIndex) {
			continue
		}
		s.witnesses.statements.Set(statement.WorkerIndex, &api.Reporter{Sequence: statement.Body.Sequence, ReportedAtMs: s.header.TimeMs})
		for _, fact := range statement.Body.Facts {
			if progress, found := s.fleet.GetTaskProgress(fact.GetTaskId()); found && progress.WorkerIndex == statement.WorkerIndex {
				s.fleet.ApplyFact(fact)
			}
		}
	}
}
