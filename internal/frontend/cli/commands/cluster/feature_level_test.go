package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRaiseFromLevel1MustSkipTheLevelsThatLoseCompletions(t *testing.T) {
	require.ErrorContains(t, checkRaise(1, 2), "quorate feature-level 4")
	require.ErrorContains(t, checkRaise(1, 3), "quorate feature-level 4")
	require.NoError(t, checkRaise(1, 4))
	require.NoError(t, checkRaise(2, 3))
}
