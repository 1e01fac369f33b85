package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/internal/state/store"
	"github.com/stretchr/testify/require"
)

func TestSelectionOfRulesAllocatesNothing(t *testing.T) {
	for level := uint32(1); level <= newestFeatureLevel; level++ {
		o := New(store.New(level))
		require.Zero(t, testing.AllocsPerRun(10, o.selectRules), "feature level %d", level)
	}
}
