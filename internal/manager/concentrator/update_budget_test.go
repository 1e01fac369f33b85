package concentrator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// modelMachine has 12,500 workers that each poll every 2 s, and whose updates would take updateShare of its CPU time.
type modelMachine struct {
	budget                    *updateBudget
	now                       time.Time
	idleSeconds, totalSeconds float64
	droppedCounts             [12_500]int32
	pollCount                 int
}

// runFor returns the shares of the idle time and of the served polls, and the most consecutive polls of one worker without an update.
func (m *modelMachine) runFor(duration time.Duration, otherShare, updateShare float64) (idleShare, servedShare float64, maxDroppedCount int32) {
	const pollInterval, stepPollCount, updateBytes = 2 * time.Second / time.Duration(len(m.droppedCounts)), 125, 4 << 10
	stepCount := int(duration / pollInterval / stepPollCount)
	for range stepCount {
		served := 0.0
		for range stepPollCount {
			droppedCount := &m.droppedCounts[m.pollCount%len(m.droppedCounts)]
			m.pollCount, m.now = m.pollCount+1, m.now.Add(pollInterval)
			if *droppedCount++; m.budget.admitPoll(*droppedCount-1, m.now) {
				m.budget.chargeUpdate(updateBytes)
				*droppedCount, served = 0, served+1.0/stepPollCount
			}
		}
		idle := max(1-otherShare-served*updateShare, 0)
		m.idleSeconds, m.totalSeconds = m.idleSeconds+idle, m.totalSeconds+1
		idleShare, servedShare = idleShare+idle/float64(stepCount), servedShare+served/float64(stepCount)
		maxDroppedCount = max(maxDroppedCount, slices.Max(m.droppedCounts[:]))
	}
	return idleShare, servedShare, maxDroppedCount
}

func TestUpdatesLeaveTheMachineIdleTimeAndUseTheRest(t *testing.T) {
	m := &modelMachine{now: time.Unix(0, 0), totalSeconds: 1}
	m.budget = newUpdateBudget(func() (float64, float64) { return m.idleSeconds, m.totalSeconds })
	idleShare, _, _ := m.runFor(time.Second, 0.6, 0.5)
	require.Greater(t, idleShare, minIdleShare, "in the first second of a burst")

	idleShare, servedShare, maxDroppedCount := m.runFor(20*time.Second, 0.6, 0.5)
	require.InDelta(t, minIdleShare, idleShare, 0.03)
	require.InDelta(t, 0.5, servedShare, 0.06)
	require.LessOrEqual(t, maxDroppedCount, int32(2))

	_, servedShare, _ = m.runFor(10*time.Second, 1, 0.5)
	require.InDelta(t, 0.23, servedShare, 0.05, "on a machine that other work saturates")

	m.runFor(time.Second, 0.2, 0.5)
	_, servedShare, _ = m.runFor(5*time.Second, 0.2, 0.5)
	require.InDelta(t, 1, servedShare, 1e-6, "one second after the overload")
}

func TestUpdatesAreNotLimitedWithoutCPUTimes(t *testing.T) {
	m := &modelMachine{now: time.Unix(0, 0), budget: newUpdateBudget(func() (float64, float64) { return 0, 0 })}
	m.runFor(time.Second, 0, 0)
	_, servedShare, _ := m.runFor(2*time.Second, 0, 0)
	require.InDelta(t, 1, servedShare, 1e-6)
}
