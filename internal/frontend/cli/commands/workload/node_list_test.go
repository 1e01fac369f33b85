package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestNodeListWarnsOnlyWhileAManagerIsAbsent(t *testing.T) {
	cluster := &api.ClusterInfo{TimeMs: 100_000, Managers: &api.ManagerSet{}}
	for _, name := range []string{"north", "east", "south", "west"} {
		cluster.Managers.Managers = append(cluster.Managers.Managers, &api.Manager{Name: name})
		cluster.Reporters = append(cluster.Reporters, &api.ReporterInfo{ReportedAtMs: cluster.TimeMs - absentManagerAgeMs})
	}
	require.Empty(t, describeUncheckedLeases(cluster))
	cluster.Reporters[2].ReportedAtMs--
	require.Contains(t, describeUncheckedLeases(cluster), `manager "south" is not reporting`)
}
