package docker

import (
	"testing"
	"time"

	"github.com/moby/moby/api/types/container"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestMemoryExcludesTheInactiveCacheUnderBothVersionsOfControlGroups(t *testing.T) {
	for _, counters := range []map[string]uint64{{"inactive_file": 30}, {"inactive_file": 5, "total_inactive_file": 30}} {
		stats := &container.StatsResponse{Read: time.Unix(1, 0), MemoryStats: container.MemoryStats{Usage: 100, Stats: counters}}
		require.EqualValues(t, 70, convertStats(stats).MemoryBytes)
	}
	require.Nil(t, convertStats(&container.StatsResponse{}), "the engine returns an empty sample of an exited container")
}

func TestEveryLogDriverRotatesItsFiles(t *testing.T) {
	small := []*api.Label{{Key: "max-size", Value: "1m"}}
	require.Equal(t, "local", convertLogging(nil).Type)
	require.Equal(t, engineLogFileSize, convertLogging(nil).Config["max-size"])
	require.Equal(t, container.LogConfig{Type: "json-file", Config: map[string]string{"max-size": "1m", "max-file": engineLogFileCount, "compress": "false"}},
		convertLogging(&api.Logging{Options: small}))
	require.Equal(t, map[string]string{"cache-max-size": engineLogFileSize, "cache-max-file": engineLogFileCount, "cache-compress": "false", "cache-disabled": "false"},
		convertLogging(&api.Logging{Driver: "gelf"}).Config)
}
