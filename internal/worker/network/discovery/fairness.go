package discovery

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/internal/wire/directory"
)

// OrderFairly returns selections in an order that alternates between the branches of their scopes' prefix tree. A worker
// does not know tenants, but the networks of each start with its prefix. So however many they are, they count as one
// branch against those of others. The guests of one network are of many tenants, so the tree continues with their names.
// orderBranches, unless nil, permutes the branches of a node. Otherwise the names of any other scope keep their order.
func OrderFairly(selections []directory.Selection, orderBranches func([][]directory.Selection)) []directory.Selection {
	sorted := slices.Clone(selections)
	slices.SortStableFunc(sorted, func(a, b directory.Selection) int {
		return cmp.Or(cmp.Compare(a.Scope, b.Scope), cmp.Compare(getGuestName(a), getGuestName(b)))
	})
	interleaveBranches(sorted, make([]directory.Selection, 0, len(sorted)), orderBranches)
	return sorted
}

// getGuestName returns "" outside a scope of guests.
func getGuestName(selection directory.Selection) string {
	if _, isGuestScope := directory.ParseScope(selection.Scope); isGuestScope {
		return selection.Name
	}
	return ""
}

// interleaveBranches is OrderFairly for sorted selections, in place. buffer is empty, and has their capacity.
func interleaveBranches(sorted, buffer []directory.Selection, orderBranches func([][]directory.Selection)) {
	if len(sorted) < 2 {
		return
	}
	getKey := func(selection directory.Selection) string { return selection.Scope }
	if sorted[0].Scope == sorted[len(sorted)-1].Scope {
		getKey = getGuestName
	}
	first, last, depth := getKey(sorted[0]), getKey(sorted[len(sorted)-1]), 0
	for depth < len(first) && first[depth] == last[depth] {
		depth++
	}
	// Only the first key can end at depth.
	isSameBranch := func(a, b string) bool { return first != last && (a == b || len(a) > depth && a[depth] == b[depth]) }
	branches := make([][]directory.Selection, 0, min(len(sorted), 16))
	for start, end := 0, 1; start < len(sorted); end++ {
		if end == len(sorted) || !isSameBranch(getKey(sorted[start]), getKey(sorted[end])) {
			interleaveBranches(sorted[start:end], buffer, orderBranches)
			branches, start = append(branches, sorted[start:end]), end
		}
	}
	if orderBranches != nil {
		orderBranches(branches)
	}
	for index := 0; len(branches) > 0; index++ {
		for _, branch := range branches {
			buffer = append(buffer, branch[index])
		}
		branches = slices.DeleteFunc(branches, func(branch []directory.Selection) bool { return len(branch) == index+1 })
	}
	copy(sorted, buffer)
}
