# When a replica of a job runs again

## The problem

Testers ran a job twice in six ways (TASK-184 to TASK-189), and saw success for killed work in three (TASK-190 to TASK-192). The rule "this job cannot run
again" had four copies, and a scale-down, a rollback and the stop of a global task consulted none.

## The decisions

The options were compared on paper, and only the chosen ones were built.

**One predicate.** `Store.CanRunAgain` takes a task, and `CanSlotRunAgain` a failed slot. A stored flag for final slots was the first plan. It is unnecessary,
because a slot keeps the ID of its last task, and that ID shows whether it precedes the restore. The derived rule also covers state that level 5 has written.

**Scaling.**

| Option | Result |
| --- | --- |
| A scale-down affects only the next run, as with a schedule. | Rejected. A scale to 0 would no longer stop a job, which several messages name as their remedy. |
| Finished slots stay beyond the replica count. | Rejected. Quotas, volume rules and the snapshot's checks assume that the slots follow the count, and a key could accumulate slots that no quota counts. |
| Only the number of completed replicas is kept. | Rejected. Tasks select their share of the work by their slot number. |
| The job remembers the outcome of each removed slot. | Chosen. A scale-down behaves as before, and a scale-up returns finished slots. |

The outcomes are run-length encoded in the service's record, which is hashed whole in each block that writes it. Their size is therefore limited to 1,024
entries. Beyond that the highest slots merge into one failed range, which can report a false failure, but no false success and no second run.

**Rollbacks.**

| Option | Result |
| --- | --- |
| A deploy rejects the failure action `rollback` for a job. | Rejected. Stack files share one `update_config` among all services. |
| The rollback restores the spec, and marks the slots as completed. | Rejected. It needs a history for each slot, and the job would show as complete after its newest version has failed. |
| The update pauses. | Chosen. The message names the command that runs the earlier revision. |

**The placement of a scheduled run.** About 30 places test whether a revision admits a worker. Instead of a second test in each, `SetConfig` derives the run's
revision with the current constraints appended. The raise to level 6 derives it for runs that are active then.
