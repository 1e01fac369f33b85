package state

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Below level 5, the survivors offer the keys of a cancelled set again.
func TestHandoverNeedsLevel5(t *testing.T) {
	c := newClusterAtLevel(t, 4)
	c.stageReplacement(3, "m4")
	_, err := c.state.GetHandover()
	require.ErrorContains(t, err, "recovery key")
}
