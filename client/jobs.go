package client

import (
	"bytes"
	"context"

	"github.com/quorate/quorate/api"
)

// These methods need feature level 5. Package schedules prepares the schedule of a job's spec.

// RunJob starts a run of a job, and does not wait for its end. FindRun identifies the run in later reads of the service.
func (c *Client) RunJob(ctx context.Context, name string) Outcome {
	return c.Execute(ctx, &api.Operation{Kind: &api.Operation_RunJob{RunJob: &api.RunJob{Name: name}}})
}

// FindRun returns the run that the RunJob command with result has started, or nil if job does not keep it.
func FindRun(job *api.ServiceInfo, result *api.Result) (found *api.JobRun) {
	for _, run := range job.GetJobStatus().GetRuns() {
		if len(run.CommandId) > 0 && bytes.Equal(run.CommandId, result.GetCommandId()) {
			found = run
		}
	}
	return found
}

// SuspendJob makes the schedule of a job start no run. An active run continues.
func (c *Client) SuspendJob(ctx context.Context, name string) Outcome {
	return c.Execute(ctx, &api.Operation{Kind: &api.Operation_SuspendJob{SuspendJob: &api.SuspendJob{Name: name}}})
}

// ResumeJob continues a suspended schedule at its next instant.
func (c *Client) ResumeJob(ctx context.Context, name string) Outcome {
	return c.Execute(ctx, &api.Operation{Kind: &api.Operation_ResumeJob{ResumeJob: &api.ResumeJob{Name: name}}})
}

// RestartTask replaces the task with taskID by another of the same revision, and does not wait for that to become ready.
func (c *Client) RestartTask(ctx context.Context, service string, taskID uint64) Outcome {
	return c.Execute(ctx, &api.Operation{Kind: &api.Operation_RestartTask{RestartTask: &api.RestartTask{Service: service, TaskId: taskID}}})
}

// timeOfSigning is the SignedAtMs of a queued command until it is signed.
const timeOfSigning = -1

// hasSchedule reports whether operation states or resumes a schedule. Such an operation needs feature level 5, so its command can
// have signed_at_ms, which earlier levels reject.
func hasSchedule(operation *api.Operation) bool {
	return operation.GetResumeJob() != nil || operation.GetDeployService().GetSpec().GetSchedule() != nil
}
