package api

// JobsFeatureLevel is the first feature level with schedules, RunJob and RestartTask.
const JobsFeatureLevel = 5

// GetLastRun returns the newest run, or nil.
func (s *JobStatus) GetLastRun() *JobRun {
	if runs := s.GetRuns(); len(runs) > 0 {
		return runs[len(runs)-1]
	}
	return nil
}

// GetLastEndedRun returns the newest run that has an outcome, or nil.
func (s *JobStatus) GetLastEndedRun() *JobRun {
	if runs := s.GetRuns(); len(runs) > 1 && s.GetLastRun().IsActive() {
		return runs[len(runs)-2]
	}
	if s.GetLastRun().IsActive() {
		return nil
	}
	return s.GetLastRun()
}

// IsActive reports whether r, which may be nil, is waiting or running.
func (r *JobRun) IsActive() bool {
	return r.GetState() == JobRunState_JOB_RUN_STATE_WAITING || r.GetState() == JobRunState_JOB_RUN_STATE_RUNNING
}

// HasFailed reports whether r, which may be nil, has ended without success.
func (r *JobRun) HasFailed() bool { return r.GetState() > JobRunState_JOB_RUN_STATE_SUCCEEDED }
