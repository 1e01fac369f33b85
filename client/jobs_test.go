package client

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyACommandWithAScheduleStatesItsTime(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial()
		expectStatus(t, c.ScaleService(t.Context(), "web", 1), StatusApplied)
		expectStatus(t, c.ResumeJob(t.Context(), "backup"), StatusApplied)
		f.update(func() {
			assert.Zero(t, f.executed[0].SignedAtMs, "a cluster below feature level 5 rejects the field")
			assert.Equal(t, f.executed[1].DeadlineAtMs-DefaultCommandLifetime.Milliseconds(), f.executed[1].SignedAtMs)
		})
	})
}

func TestRollbackOfAScheduledJobStatesItsTime(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial()
		expectStatus(t, c.RollbackService(t.Context(), "web", 0), StatusApplied)
		expectStatus(t, c.RollbackService(t.Context(), fakeScheduledJob, 0), StatusApplied)
		f.update(func() {
			assert.Zero(t, f.executed[0].SignedAtMs)
			assert.Equal(t, f.executed[1].DeadlineAtMs-DefaultCommandLifetime.Milliseconds(), f.executed[1].SignedAtMs)
		})
	})
}
