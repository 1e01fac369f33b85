package oracle

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/knownissue"
)

// Each seed has shown a bug at level 6. A change of the generator needs new ones, which the planted bugs of these rules reveal.
func TestWorkloadsThatHaveShownBugs(t *testing.T) {
	for name, seed := range map[string]uint64{
		"update of a task on a draining worker":                      5985,
		"update and scale-up beside a drain":                         11131,
		"drain beside a replica that has just got room":              21958,
		"task restart beside a lost task that is stopping":           581,
		"activation of a worker after a run's start deadline":        15878,
		"task restart beside a replica in a restart delay":           104147,
		"restore of a job that the old cluster has stopped":          106035,
		"rollback over a revision whose run succeeds later":          112432,
		"canary release after a suspended rollback":                  177012,
		"rollback of a suspended rotation":                           156014,
		"global slot that only the canaries' spec admits":            151713,
		"drain of a task that has become ready during a pause":       234289,
		"rollback to an earlier revision of the rotated release":     231572,
		"job that completes on an evicted worker during its update":  289137,
		"release while the previous update awaits an exit":           304350,
		"release that stops an unready task and fits nowhere":        316672,
		"hold of a process that hides the room of a pending replica": 379101,
		"rollback of a constraint during the hold":                   342257,
		"preemption while a superseding update awaits the quota":     487021,
	} {
		require.Nil(t, GenerateHistory(seed, WithWorkloads).Run(NewStatistics()), name)
	}
}

func TestSecondTasksOfStartFirstUpdatesStayWithinTheQuota(t *testing.T) {
	require.Nil(t, GenerateHistory(29055, WithWorkloads).Run(NewStatistics()))
}

func TestUpdateKeepsTheLastReadyTaskBesidePendingReplicas(t *testing.T) {
	var violations []*Violation
	for _, seed := range []uint64{535432, 600032} {
		if violation := GenerateHistory(seed, WithWorkloads).Run(NewStatistics()); violation != nil {
			require.Equal(t, LastReadyTaskStopped, violation.Kind, "%v", violation)
			violations = append(violations, violation)
		}
	}
	knownissue.ExpectFailure(t, "TASK-236", lo.Validate(len(violations) == 0, "%v", violations))
}
