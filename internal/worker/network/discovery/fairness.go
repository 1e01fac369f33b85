package discovery

import (
	"cmp"
	"slices"

	"github.com/samber/lo"

	"github.com/quorate/quorate/internal/wire/directory"
)

// OrderFairly returns selections in an order that alternates between the branches of their scopes' prefix tree. A worker
// does not know tenants, but the networks of each start with its prefix. So however many they are, they count as one
// branch against those of others. orderBranches, unless nil, permutes the branches of a node. Otherwise the names of a scope keep their order.
func OrderFairly(selections []directory.Selection, orderBranches func([][]directory.Selection)) []directory.Selection {
	sorted := slices.Clone(selections)
	slices.SortStableFunc(sorted, func(a, b directory.Selection) int { return cmp.Compare(a.Scope, b.Scope) })
	return interleaveBranches(sorted, 0, orderBranches)
}

// interleaveBranches is OrderFairly for sorted selections whose scopes share their first depth bytes.
func interleaveBranches(sorted []directory.Selection, depth int, orderBranches func([][]directory.Selection)) []directory.Selection {
	if len(sorted) < 2 {
		return sorted
	}
	first, last := sorted[0].Scope, sorted[len(sorted)-1].Scope
	for depth < len(first) && first[depth] == last[depth] {
		depth++
	}
	var branches [][]directory.Selection
	if first == last {
		branches = lo.Chunk(sorted, 1)
	} else {
		branches = lo.PartitionBy(sorted, func(s directory.Selection) string { return s.Scope[depth:min(depth+1, len(s.Scope))] })
	}
	for index, branch := range branches {
		branches[index] = interleaveBranches(branch, depth, orderBranches)
	}
	if orderBranches != nil {
		orderBranches(branches)
	}
	return lo.Interleave(branches...)
}
