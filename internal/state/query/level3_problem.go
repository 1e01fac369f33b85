package query

import "github.com/quorate/quorate/api"

// ReduceProblem returns problem, which may be nil, without the fields that no report may have at the state's feature level.
func (q *Reader) ReduceProblem(problem *api.WorkerProblem) *api.WorkerProblem {
	switch {
	case problem != nil && q.store.IsBelowLevel4():
		return &api.WorkerProblem{Scope: problem.Scope, Message: problem.Message}
	case problem.GetIsSuspected() && q.store.IsBelowLevel5():
		problem = problem.CloneVT()
		problem.IsSuspected = false
	}
	return problem
}
