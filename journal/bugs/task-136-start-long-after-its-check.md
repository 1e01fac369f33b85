# TASK-136: a task could start long after its removal

Found by the lab on separate machines, at ten times the fleet. One agents' machine lost half of its CPU time to the host, and 4 tasks started 8.4 to 9.9 s after their removal. The
limit is 8 s: the lease, plus the 2 s by which a manager that confirms it may lag.

**Cause.** The agent asked the guard, and then called `Start` on another goroutine. The process driver then synced its ledger, and the docker driver waited for its engine. Nothing bounded
that time, and the cancellation of a start needs an authorized assignment, which a stalled or disconnected agent lacks. The lab also took the start's time only after it had
acquired a mutex that all agents of the process share.

Heartbeat replies are not the cause. Each names the newest change counter, and counts from the time at which its heartbeat was sent, so replies that overtake an update authorize nothing.

That run's history cannot tell which of the two delays it had. Two runs on one machine, which stopped a process of 500 agents for 67% and 97% of the time, had no late start, and no
delay above 0.3 s between the check and the start.

**Fix.** Every driver calls `Task.MayStart` after its last wait, which asks the guard again. After a refusal nothing has run, and the agent admits the task again if it is still assigned. The lab
names the time since that call in a violation, and no longer excuses a late call after a pause.

**Test.** `TestDelayedStartIsAuthorizedAgain`, `TestUnauthorizedStartRunsNothingAndCanBeRepeated` and `TestGateIsReleasedOnlyAfterTheEngineHasConfirmedTheStart`.

**Cost.** One more acquisition of the agent's mutex for each start. A stall after that check still delays the start, and so does a slow engine if the container has no gate.
