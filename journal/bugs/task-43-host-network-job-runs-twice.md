# TASK-43: a job on the host's network ran twice after containerd hung

**Found by:** an independent tester of workers (a model).

**How it showed:** A job's tasks moved away from a worker whose containerd was paused. When it continued, they ran there too: 4 replicas ran 6 times.

**Cause:** Since the second fix of TASK-36, a hung containerd makes the managers move unstarted tasks. A container without a gate runs as soon as the engine
completes a pending start, so the driver could not withdraw it.

**Fix:** Before a start without a gate, the driver checks containerd and the start hold. While such a start is pending, and for 10 s afterwards, it does not
begin to report a missing engine, so the task stays assigned.

**Test:** `TestUngatedStartIsNotSentToAHungRuntime` and `TestPendingUngatedStartDefersTheReportOfAMissingEngine`.

**Cost and limits:** One more request for each start without a gate. A hang that begins during such a start leaves the worker `ready` until the start
times out after 2 minutes.
