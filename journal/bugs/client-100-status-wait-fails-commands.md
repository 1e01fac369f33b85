# CLIENT-100: commands exited with 6 during the status wait, and named a false cause

Found by an independent tester of rollouts and outages (a model), as a regression from the [status wait](../status-wait.md).

**How it showed.** `service scale new=1 old=0` failed after 5 s with "insufficient CPU", and the task ran after 10 s. An update of a global service failed with "no worker is eligible".

**Cause.** The CLI gives up on a goal that has been blocked for 5 s, and did not know of the wait, which lasts up to 20 s.

**Fix.** From level 6, `ServiceInfo.awaits_status` shows the wait. While it is set, the CLI takes no service, job or drain for blocked, and names the wait as the cause for a service or job.

**Test.** `TestNoGoalIsBlockedDuringAStatusWait`.

**Cost.** A command that is blocked for another reason fails only after the wait. A `--progress-timeout` that is shorter than the wait still ends the command.
