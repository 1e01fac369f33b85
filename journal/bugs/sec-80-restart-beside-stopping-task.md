# SEC-80: a restart or a scale-up exceeded a quota beside a stopping task

**Found by** the [workload histories](../workload-histories.md), in one of 100,000.

**How it showed.** A service had a stopping task and an unready replica, and used all of its key's quota. `task restart` still started a second task, and a scale-up a further replica.

**Cause.** The check of a command lets an unready replica stand for a stopping task, because it may be waiting for that exit. The exact check follows when a task is placed. A restart assigns its task in the command, and
passed only the first. So did a scale-up on the path without a fork. The second check was also exact only for the service's own stopping tasks.

**Fix.** At level 6, `Store.AwaitsQuota` counts all stopping tasks under the prefix. A scale-up takes the short path only if those fit too, and a restart that starts first is rejected while new tasks would wait.

**Tests.** `TestRestartCountsAStoppingTaskBesideAnUnreadyReplica` and `TestScaleUpWaitsForAStoppingTaskBesideUnreadyReplicas`.

**Cost.** At the quota, such a restart has to be repeated after the exit, and new tasks also wait for the exits of another service's stop-first batch. A service record grows by 24 bytes in memory.
