package oracle

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each seed has shown a bug at level 6. A change of the generator needs new ones, which the planted bugs of these rules reveal.
func TestWorkloadsThatHaveShownBugs(t *testing.T) {
	for name, seed := range map[string]uint64{
		"update of a task on a draining worker":               5985,
		"update and scale-up beside a drain":                  11131,
		"drain beside a replica that has just got room":       21958,
		"task restart beside a lost task that is stopping":    581,
		"activation of a worker after a run's start deadline": 15878,
		"task restart beside a replica in a restart delay":    104147,
		"restore of a job that the old cluster has stopped":   106035,
		"rollback over a revision whose run succeeds later":   112432,
		"canary release after a suspended rollback":           177012,
		"rollback of a suspended rotation":                    156014,
		"global slot that only the canaries' spec admits":     151713,
	} {
		require.Nil(t, GenerateHistory(seed, WithWorkloads).Run(NewStatistics()), name)
	}
}

func TestSecondTasksOfStartFirstUpdatesStayWithinTheQuota(t *testing.T) {
	require.Nil(t, GenerateHistory(29055, WithWorkloads).Run(NewStatistics()))
}
