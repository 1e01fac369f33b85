package orchestrator

import "github.com/quorate/quorate/internal/state/store"

// level4BlockBudget replaces blockBudget below feature level 5.
var level4BlockBudget = func() budget {
	earlier := blockBudget
	earlier.foreground, earlier.busyBacklog, earlier.backlogQuantum = 1536*taskChangeCost, 256*taskChangeCost, 96*taskChangeCost
	return earlier
}()

func getBlockBudget(st *store.Store) *budget {
	if st.IsBelowLevel5() {
		return &level4BlockBudget
	}
	return &blockBudget
}
