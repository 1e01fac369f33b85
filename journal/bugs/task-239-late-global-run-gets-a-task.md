# TASK-239: a global run got its first task after its start deadline

**Found by** the [workload histories](../workload-histories.md), as a gap in the fix of TASK-182.

**How it showed.** A scheduled global run had no task because its workers were full. During an orchestration pause its start deadline passed, and a worker was activated. At the resumption that worker got a task.

**Cause.** A block reconciles changed workers before the turn of the job, which fails a late run. The first task then cleared the deadline.

**Fix.** A global job gains no slot while its run is past its start deadline.

**Test.** `TestWorkloadsThatHaveShownBugs`.
