package directory

import (
	"fmt"
	"iter"
	"slices"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/workerpb"
)

// fakeFleet holds the networks of each worker. The name "web" owns every task.
type fakeFleet [][]string

func (f fakeFleet) ListWorkerNetworks(workerIndex uint32) iter.Seq[string] {
	return slices.Values(f[workerIndex])
}

func (fakeFleet) FindTaskOwner(query Query) (_ Query, found bool) {
	_, found = ParseTaskName(query.Name)
	query.Name = "web"
	return query, found
}

// listProvenSelections verifies the response of sampleDirectory to request, which must have no base heights. Worker 0 is
// on network "a", and worker 1 on "b".
func listProvenSelections(t *testing.T, workerIndex uint32, request *workerpb.DirectoryRequest) (selections []Selection) {
	t.Helper()
	response := NewResponse(Source{Root: sampleDirectory, Fleet: fakeFleet{{"a"}, {"b"}}, WorkerIndex: workerIndex}, request)
	defer response.Release()
	for _, proof := range response.BuildProofs() {
		selections = append(selections, Selection{proof.Scope, proof.Name})
		_, err := Query{Selection: Selection{proof.Scope, proof.Name}}.Verify(sampleDirectory.GetHash(), proof.Nodes, nil)
		require.NoError(t, err)
	}
	require.Equal(t, len(selections) == 0, response.IsEmpty())
	return selections
}

func TestTaskOwnerGoesOnlyToAWorkerThatNeedsIt(t *testing.T) {
	listNames := func(acceptsOwners bool, scope string, names ...string) []string {
		request := &workerpb.DirectoryRequest{AcceptsTaskOwners: acceptsOwners}
		for _, name := range names {
			request.Queries = append(request.Queries, &workerpb.DirectoryQuery{Scope: scope, Name: name})
		}
		return lo.Map(listProvenSelections(t, 0, request), func(selection Selection, _ int) string { return selection.Name })
	}
	require.Equal(t, []string{"web", "task-1", "task-2", "db"}, listNames(true, "a", "task-1", "task-2", "db"))
	require.Equal(t, []string{"task-1", "web"}, listNames(true, "a", "task-1", "web"), "the worker queries the owner itself")
	require.Empty(t, listNames(true, "b", "task-1"), "the worker has no task on the network")
	require.Equal(t, []string{"task-1"}, listNames(false, "a", "task-1"), "a worker of release 0.3.0")
}

func TestResponseHasOnlyTheOutdatedCopiesOfTheWorkersOwnNetworks(t *testing.T) {
	request := &workerpb.DirectoryRequest{Queries: []*workerpb.DirectoryQuery{{Scope: "a"}, {Scope: "b"}, {Scope: RoutesScope}}}
	// The responses reuse one another's memory.
	for range 10 {
		require.Equal(t, []Selection{{Scope: "a"}, {Scope: RoutesScope}}, listProvenSelections(t, 0, request))
		require.Equal(t, []Selection{{Scope: "b"}, {Scope: RoutesScope}}, listProvenSelections(t, 1, request))
	}
	for _, query := range request.Queries {
		selection := Selection{Scope: query.Scope}
		query.Digest = selection.ComputeDigest(selection.FindContent(sampleDirectory))
	}
	require.Empty(t, listProvenSelections(t, 0, request))
}

func TestSmallProofsStopAtTheirLimit(t *testing.T) {
	const maxBytes = 1000
	root := buildDirectory(lo.Times(1000, func(index int) entry { return entry{RoutesScope, fmt.Sprint(index), "1", "1"} })...)
	response := NewResponse(Source{Root: root}, &workerpb.DirectoryRequest{Queries: []*workerpb.DirectoryQuery{{Scope: RoutesScope}}})
	defer response.Release()
	proofs, isSmall := response.BuildSmallProofs(maxBytes)
	require.False(t, isSmall)
	require.Empty(t, proofs)
	require.Less(t, len(response.buffer), maxBytes+100, "the prover has continued beyond the limit")
	require.Equal(t, Query{Selection: Selection{Scope: RoutesScope}}.Prove(root, 0), response.BuildProofs()[0].Nodes)
}
