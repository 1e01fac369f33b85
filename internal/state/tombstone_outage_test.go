package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/state/orchestrator"
)

// ageTombstones advances cluster time by durationMs. Its jump does not directly follow the last removal.
func (c *cluster) ageTombstones(durationMs int64) {
	c.advanceTime(orchestrator.MinManagerOutageMs)
	c.jumpTime(durationMs - orchestrator.MinManagerOutageMs)
}

func TestTombstoneOfTheFirstBlockAfterAnOutageLasts24Hours(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildDeploy("earlier", 0), buildDeploy("web", 0))
	c.applyOperations(buildRemoveService("earlier"))
	c.advanceTime(10_000)
	c.clockMs += hourMs / 2
	c.applyOperations(buildRemoveService("web"))
	c.jumpTime(0)
	c.ageTombstones(24*hourMs - 1000)
	require.Equal(t, []string{"web"}, c.listTombstoneNames("root", removedServices))
	c.advanceTime(1000)
	require.Empty(t, c.listTombstoneNames("root", removedServices))
}

func TestOutageAfterARemovalExtendsItsTombstoneByAtMostAnHour(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildDeploy("web", 0), buildRemoveService("web"))
	c.jumpTime(25*hourMs - 1000)
	require.Equal(t, []string{"web"}, c.listTombstoneNames("root", removedServices))
	c.advanceTime(1000)
	require.Empty(t, c.listTombstoneNames("root", removedServices))
}
