# TASK-151: a schedule that began just after an outage ran an instant that had passed

Found by the final check of the promises, on real processes. No release has the bug. The managers were down across an instant, and `job resume`, `service create --schedule` or
`service restore` was sent after it, as they returned. The job ran at once, although runs that were due during a suspension must never start.

**Cause.** The first instant was the first after the cluster time. In 5 of 8 outages the command's block had no new reports, and so the time of the outage's start. A faulty leader can force that.

**Options.** The state machine alone could hold a new schedule until three managers have reported a later height. It cannot tell a command just before an outage from one just after it, so it
would drop a run that must start. Only the signer knows which it was.

**Fix.** A command that states or resumes a schedule has `signed_at_ms`, from the managers' clocks as the client sees them, and the schedule begins after that. Earlier levels reject the field,
so `Client.RollbackService` first reads whether the service has a schedule.

The first fix let the deadline count for a command without the field. The tester showed that a rollback then omitted every instant of the next minute, without any outage.

**What remains.** Lifetimes that begin at a command, such as a tombstone's 24 hours, begin at the cluster time. A command is not executed if that lags by more than the hour that its session may have, less the
session's lifetime, so they are at most 50 minutes shorter for the CLI.

**Test.** `TestScheduleHasNoInstantBeforeTheCommandThatBeginsIt`, `TestOnlyACommandWithAScheduleStatesItsTime` and `TestRollbackOfAScheduledJobStatesItsTime`.
