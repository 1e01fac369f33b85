package state

import "github.com/quorate/quorate/api"

// At feature level 5, no operation has a measured cost. Removals and the admission of volumes do not wait for the byte budget.

func (level5Rules) measureOperation(*operationDefinition[*api.Operation], *api.Operation) int {
	return 0
}

func (level5Rules) isMeasured(*api.Operation) bool { return false }

func (level5Rules) awaitsByteBudget(*Command) bool { return false }
