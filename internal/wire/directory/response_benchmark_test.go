package directory

import (
	"fmt"
	"testing"

	"github.com/samber/lo"

	"github.com/quorate/quorate/internal/wire/workerpb"
)

// BenchmarkPoll measures both sides of the poll of a worker on 16 of 2,000 networks, half of which have changed. Its nodes
// stay in the processor's cache, unlike those of a running cluster.
func BenchmarkPoll(b *testing.B) {
	const networkCount, selectedCount, serviceCount, endpointCount = 2000, 16, 5, 50
	var entries []entry
	for network := range networkCount {
		for index := range lo.Ternary(network < selectedCount, serviceCount*endpointCount, 1) {
			entries = append(entries, entry{fmt.Sprint(network), fmt.Sprint(index % serviceCount), "1", EncodeID(uint64(index))})
		}
	}
	previous, request, copies := buildDirectory(entries...), &workerpb.DirectoryRequest{AcceptsTaskOwners: true}, map[string]*Node{}
	root := previous
	for network := range selectedCount {
		query := Query{Selection: Selection{Scope: fmt.Sprint(network)}}
		copies[query.Scope] = query.FindContent(lo.Must(query.Verify(previous.GetHash(), query.Prove(previous, 0), nil)))
		digest := query.ComputeDigest(query.FindContent(previous))
		request.Queries = append(request.Queries, &workerpb.DirectoryQuery{Scope: query.Scope, Digest: digest, BaseHeight: 1})
		if network%2 == 0 {
			root = setEntry(root, []string{query.Scope, "0", "1", "new"}, []byte("value"))
		}
	}
	root.Seal(2)
	source := Source{Root: root, Fleet: fakeFleet{lo.Keys(copies)}}
	b.Run("manager", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			response := NewResponse(source, request)
			response.BuildProofs()
			response.Release()
		}
	})
	b.Run("worker", func(b *testing.B) {
		proofs := NewResponse(source, request).BuildProofs()
		var buffer PathBuffer
		b.ReportAllocs()
		for b.Loop() {
			for _, proof := range proofs {
				lo.Must(Query{Selection: Selection{Scope: proof.Scope}}.VerifyInto(&buffer, root.GetHash(), proof.Nodes, copies[proof.Scope]))
			}
		}
	})
}
