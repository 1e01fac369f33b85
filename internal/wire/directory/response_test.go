package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestTaskOwnerGoesOnlyToAWorkerThatNeedsIt(t *testing.T) {
	findOwner := func(query Query) (_ Query, found bool) {
		_, found = ParseTaskName(query.Name)
		query.Name = "web"
		return query, found
	}
	listOwners := func(acceptsOwners bool, scope string, names ...string) []outdatedQuery {
		request := &workerpb.DirectoryRequest{AcceptsTaskOwners: acceptsOwners}
		for _, name := range names {
			request.Queries = append(request.Queries, &workerpb.DirectoryQuery{Scope: scope, Name: name, BaseHeight: 5})
		}
		responder := Responder{WorkerKey: certificate.PublicKey{1}, Networks: map[string]bool{"own": true}, FindTaskOwner: findOwner}
		return responder.listMissingTaskOwners(request)
	}
	expected := Query{Selection: Selection{Scope: "own", Name: "web"}, WorkerKey: certificate.PublicKey{1}}
	require.Equal(t, []outdatedQuery{{Query: expected}}, listOwners(true, "own", "task-1", "task-2", "db"))
	require.Empty(t, listOwners(true, "own", "web", "task-1"), "the worker queries the owner itself")
	require.Empty(t, listOwners(true, "other", "task-1"), "the worker has no task on the network")
	require.Empty(t, listOwners(false, "own", "task-1"), "a worker of release 0.3.0")
}
