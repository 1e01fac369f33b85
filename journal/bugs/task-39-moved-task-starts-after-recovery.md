# TASK-39: a job ran twice after its worker's disk was frozen

**Found by:** an independent tester of containers (a model).

**How it showed:** A job's unstarted tasks moved away from a process worker with a frozen disk. After the thaw, that worker ran them too.

**Cause:** Any write that blocks for 10 s makes the managers move the tasks, but a start checked its assignment again only if its own write had taken that long.

**Fix:** While a driver reports that condition, and for 4 s afterwards, a start returns its task to the agent, and `Prepare` waits. The docker driver does the
same before it releases a gate.

**Test:** `TestNoTaskStartsWhileTheManagersMayMoveItForABlockedDisk`.

**Cost and limits:** The first start after a recovery waits 4 s. No check can stop a start that blocks while it creates the process. TASK-43 covers containers without a gate.
