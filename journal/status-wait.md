# Waiting for the workers' status after an outage or a pause

**Problem.** The first block after an outage or a pause reconciled on the status from before it ([TASK-180](bugs/task-180-finished-run-misjudged.md),
[TASK-181](bugs/task-181-resume-stops-live-task.md)). Evictions and preemption had a grace period of their own, and nothing else had one.

**Decision.** One [status wait](../docs/internals/status-wait.md) in the state. The options below were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When does it end? | Three managers state that their status is complete, or 20 s pass. | A fixed 13 s delays every resume that long. Any three reports are too few: restarted managers report before a worker has reconnected. |
| What is complete? | A heartbeat of each up worker after the wait began, and a drained queue. | A recent heartbeat would save up to 2 s, but a manager that was stopped by a signal reads old heartbeats from its sockets first. |
| What waits? | The turns that stop or judge on status. | Suspending all reconciliation is simpler, but one dead worker would then delay every restart and scale-up by 10 s after each stall of 5 s. |
| Who begins it? | A jump of cluster time or of the quorum's report time, or the resume. | One manager's clock jump comes a block earlier, but a faulty manager could repeat it forever. |
| Where do postponed services go? | They poll with their timer every 250 ms. | In the backlog they would count as work, and leaders would propose empty blocks. A set of their own is one more structure in the snapshot. |

**Cost.** Jobs, updates, scale-downs and drains resume about 2.5 s after an outage or a pause, and about 11 s after it if a worker has died meanwhile. A run with a start
deadline of 10 s can be skipped for that reason. Outside a wait, a block pays one more computation of the quorum's report time, and a turn one comparison. No benchmark was run.
