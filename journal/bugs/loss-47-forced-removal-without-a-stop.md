# LOSS-47: `node rm --force` of a worker that cannot stop its tasks started a second writer

**Found by** an independent tester of volumes (a model), in 2 of 2 runs of each trigger.

**How it showed.** The worker's engine was stopped with live-restore, or its agent had ended 3 s earlier. About 20 s after the forced removal, the
replacement wrote the shared volume beside the old container.

**Cause.** A worker that counted as up got only a timed fence, which assumed that its agent would stop the task. Checking its condition at the removal
would not suffice, because the agent or the engine can also fail afterwards.

**Fix,** from feature level 4. Every forced removal sets an indefinite fence. Managers read the statuses of a removed worker, and report `has_stopped` once it
has acted on its final assignment and has no process. Two such reports start the timed wait. The agent exits only when three managers have its last status,
or after 30 s.

A first version let `node rm` without `--force` end that fence at once. The random volume histories then found two writers, because the old task was still
stopping. For a worker that was up, that command now starts the timed wait too.

**Tests.** `TestForcedRemovalOfAnUpWorkerWaitsForItsConfirmation`, `TestFenceOfARemovedWorkerEndsWhenTwoManagersReportItsStop` and
`TestRemovedAgentExitsOnceThreeManagersHaveItsLastStatus`.

**Cost.** One field in a report. The replacement starts later by the time that the stop takes. If the confirmation is lost, as when the managers restart just
then, the pending task asks for a second `node rm`.

**Limits.** The wait that a join under the same name starts is still only timed.
