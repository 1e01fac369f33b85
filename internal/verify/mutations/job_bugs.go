package main

// jobBugs remove the rules that keep a job from running twice, or from succeeding without its work.
var jobBugs = []plantedBug{
	{
		name: "a job forgets the replicas that a scale-down removes", file: "internal/state/orchestrator/job_scaling.go",
		original:    "if len(s.RemovedReplicas) == 0 {",
		replacement: "if true {",
		test:        "internal/state/orchestrator TestRandomScalesAndUpdatesRepeatNoReplica",
	},
	{
		name: "a job's replica from a backup runs again", file: "internal/state/store/job_replicas.go",
		original:    "return !isRestored && (",
		replacement: "return (",
		test:        "internal/state/orchestrator TestRotationDoesNotRetryARestoredReplica",
	},
	{
		name: "a job's run continues with a new task spec", file: "internal/state/orchestrator/job_runs.go",
		original:    "case hasNewWork:",
		replacement: "case false:",
		test:        "internal/state/orchestrator TestRunWhoseTasksACommandStopsIsNoSuccess",
	},
	{
		name: "a job's scheduled run ignores the current constraints", file: "internal/state/store/revision.go",
		original:    "st.deriveRunRevision(next)",
		replacement: "",
		test:        "internal/state/orchestrator TestScheduledRunObeysAnAddedConstraint",
	},
}
